#include "mount/page_watchdog.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>
#include <map>

#include "anchor/channel.h"
#include "base/error.h"
#include "base/socket_pair.h"
#include "net/boot_clock.h"

namespace ramvol {

struct PageWatchdog::SharedState {
  std::atomic<Time> expiry_time = kNever;
  std::atomic<std::size_t> next_file_index = 0;  // Of the child's workers.
};

namespace {

// A running mount has dropped the pages by then, and the lease lasts 300 ms longer.
constexpr Duration kWatchdogDelay = 150ms;
constexpr int kWatchdogPollIntervalMs = 100;
constexpr int kWorkerProgressTimeoutMs = 10;

using WatchedFiles = std::multimap<InodeId, FileDescriptor>;

Result<void> send_watchdog_message(int socket, InodeId inode_id, std::span<const int> descriptors) {
  return send_message(
      socket, {descriptors.empty() ? "remove" : "add", {{"inode_id", std::to_string(inode_id)}}},
      descriptors);
}

// A drop waits at a page that a paused mount has yet to read. Another worker then continues.
void drop_watched_pages(const WatchedFiles& files, std::atomic<std::size_t>& next_index) {
  std::vector<int> descriptors;
  for (const auto& [inode_id, file] : files) {
    descriptors.push_back(file.get());
  }
  next_index = 0;
  for (std::size_t previous_index = 0; next_index < descriptors.size();) {
    if (const std::size_t index = next_index;
        std::exchange(previous_index, index) == index && fork() == 0) {
      for (std::size_t own_index = 0; (own_index = next_index++) < descriptors.size();) {
        munmap(mmap(nullptr, kPageSize, PROT_NONE, MAP_PRIVATE, descriptors[own_index], 0),
               kPageSize);
      }
      _exit(0);
    }
    poll(nullptr, 0, kWorkerProgressTimeoutMs);
  }
}

// Survives the signals to the mount's process group, and keeps none of its files open.
void isolate_watchdog(int socket) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  std::signal(SIGCHLD, SIG_IGN);
  prctl(PR_SET_NAME, "ramvol-watchdog");
  setsid();
  std::ignore = chdir("/");
  dup2(socket, STDIN_FILENO);
  close_range(STDIN_FILENO + 1, UINT_MAX, 0);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

[[noreturn]] void run_watchdog(PageWatchdog::SharedState& state) {
  WatchedFiles files;
  Time handled_expiry_time = kNever;
  for (bool is_mount_alive = true; is_mount_alive;) {
    pollfd socket{STDIN_FILENO, POLLIN};
    if (poll(&socket, 1, files.empty() ? -1 : kWatchdogPollIntervalMs) > 0) {
      if (std::optional<ReceivedMessage> message = receive_message(socket.fd, 0); !message) {
        is_mount_alive = (socket.revents & POLLHUP) == 0;
      } else if (!message->descriptors.empty()) {
        files.emplace(message->get_number("inode_id"), std::move(message->descriptors.front()));
      } else if (message->type == "remove") {
        files.extract(message->get_number("inode_id"));
      }
    }
    const Time expiry_time = state.expiry_time;
    if (expiry_time != kNever &&
        (!is_mount_alive || (expiry_time != handled_expiry_time &&
                             read_boot_clock() >= expiry_time + kWatchdogDelay))) {
      handled_expiry_time = expiry_time;
      drop_watched_pages(files, state.next_file_index);
    }
  }
  _exit(0);
}

}  // namespace

Result<std::unique_ptr<PageWatchdog>> PageWatchdog::start() {
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    return make_system_error("map the memory of a reader's watchdog");
  }
  std::unique_ptr<PageWatchdog> self(new PageWatchdog);
  self->shared_state_ = new (memory) SharedState;
  self->socket_ = std::move(sockets->first);
  self->child_id_ = fork();
  if (self->child_id_ < 0) {
    return make_system_error("fork a reader's watchdog");
  }
  if (self->child_id_ == 0) {
    isolate_watchdog(sockets->second.get());
    run_watchdog(*self->shared_state_);
  }
  return self;
}

PageWatchdog::~PageWatchdog() {
  if (child_id_ > 0 && waitpid(child_id_, nullptr, WNOHANG) == 0) {
    kill(child_id_, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(child_id_, nullptr, 0));
  }
  munmap(shared_state_, sizeof(SharedState));
}

// A descriptor of the mount point's own mount would make an unmount fail.
void PageWatchdog::add_file(ProbePool& probes, InodeId inode_id, std::function<void()> callback) {
  const auto [entry, is_new] = files_.try_emplace(inode_id);
  entry->second.is_removed = false;
  if ((!is_new && entry->second.callbacks.empty()) || !probes.get_access().has_detached_mount()) {
    callback();
    return;
  }
  entry->second.callbacks.push_back(std::move(callback));
  if (!is_new) {
    return;
  }
  probes.submit_task(
      [inode_id, socket = socket_.get()](InodeProbe& probe) {
        return probe.use_open_file(inode_id, [&](int descriptor) {
          return send_watchdog_message(socket, inode_id, {&descriptor, 1}) ? 0 : EIO;
        });
      },
      [this, inode_id](int error) {
        File& file = files_.at(inode_id);
        file.is_sent = error == 0;
        const auto callbacks = std::exchange(file.callbacks, {});
        if (file.is_removed) {
          remove_file(inode_id);
        }
        for (const std::function<void()>& waiting_callback : callbacks) {
          waiting_callback();
        }
      });
}

void PageWatchdog::remove_file(InodeId inode_id) {
  const auto entry = files_.find(inode_id);
  if (entry == files_.end()) {
    return;
  }
  entry->second.is_removed = true;
  if (entry->second.callbacks.empty() && files_.extract(entry).mapped().is_sent) {
    unsent_removals_.push_back(inode_id);
  }
}

void PageWatchdog::set_expiry_time(Time time) { shared_state_->expiry_time = time; }

Time PageWatchdog::poll() {
  for (; !unsent_removals_.empty(); unsent_removals_.pop_front()) {
    // With a full socket, this reports neither POLLOUT nor the child's death.
    if (pollfd socket{socket_.get(), POLLOUT}; ::poll(&socket, 1, /*timeout=*/0) == 0) {
      return read_boot_clock() + 1ms * kWatchdogPollIntervalMs;
    }
    std::ignore = send_watchdog_message(socket_.get(), unsent_removals_.front(), {});
  }
  return kNever;
}

}  // namespace ramvol
