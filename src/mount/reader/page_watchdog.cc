#include "mount/reader/page_watchdog.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>
#include <map>

#include "base/error.h"
#include "base/socket_pair.h"
#include "net/boot_clock.h"
#include "os/message_channel.h"

namespace ramvol {

struct PageWatchdog::SharedState {
  std::atomic<Time> expiry_time = kNever;
};

namespace {

// A running mount has dropped the pages by then, and the lease lasts 300 ms longer.
constexpr Duration kWatchdogDelay = 150ms;
constexpr int kWatchdogPollIntervalMs = 100;
constexpr int kWorkerProgressTimeoutMs = 10;
constexpr int kMaxWatchdogSendCount = 5000;  // One attempt each millisecond.
// Two sockets, a received file, and the other end of a new socket.
constexpr std::size_t kWatchdogSpareDescriptorCount = 4;

using WatchedFiles = std::multimap<InodeId, FileDescriptor>;

Result<void> send_watchdog_message(int socket, InodeId inode_id, std::span<const int> descriptors) {
  return send_message(
      socket, {descriptors.empty() ? "remove" : "add", {{"inode_id", std::to_string(inode_id)}}},
      descriptors);
}

// Waits while the socket is full, or the user has too many descriptors in flight.
bool deliver_watchdog_message(int socket, InodeId inode_id, std::span<const int> descriptors) {
  for (int count = 1; !send_watchdog_message(socket, inode_id, descriptors); ++count) {
    if (pollfd peer{socket}; count == kMaxWatchdogSendCount || poll(&peer, 1, /*timeout=*/1) > 0) {
      return false;
    }
  }
  return true;
}

// Returns null after a failure.
template <typename Value>
Value* map_shared_value() {
  void* memory =
      mmap(nullptr, sizeof(Value), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  return memory == MAP_FAILED ? nullptr : new (memory) Value();
}

// A drop waits at a page that a paused mount has yet to read. Another worker then continues.
void drop_watched_pages(const WatchedFiles& files, std::atomic<std::size_t>& next_index) {
  std::vector<int> descriptors;
  for (const auto& [inode_id, file] : files) {
    descriptors.push_back(file.get());
  }
  next_index = 0;
  for (std::size_t previous_index = 0; next_index < descriptors.size();) {
    const std::size_t index = next_index;
    // At the process limit, this process is the only worker.
    if (const pid_t worker_id = std::exchange(previous_index, index) == index ? fork() : 1;
        worker_id <= 0) {
      for (std::size_t own_index = 0; (own_index = next_index++) < descriptors.size();) {
        munmap(mmap(nullptr, kPageSize, PROT_NONE, MAP_PRIVATE, descriptors[own_index], 0),
               kPageSize);
      }
      if (worker_id == 0) {
        _exit(0);
      }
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

// One process of the chain. It ends if its successor does, so the mount learns of every loss.
class WatchdogProcess {
 public:
  [[noreturn]] void watch_mount(const PageWatchdog::SharedState& state) {
    Time handled_expiry_time = kNever;
    for (bool is_running = true; is_running && next_file_index_ != nullptr;) {
      is_running = poll_sockets();
      if (!is_running) {
        successor_.reset();  // It then drops its pages concurrently.
        shutdown(STDIN_FILENO, SHUT_RDWR);
      }
      const Time expiry_time = state.expiry_time;
      if (expiry_time != kNever && !files_.empty() &&
          (!is_running || (expiry_time != handled_expiry_time &&
                           read_boot_clock() >= expiry_time + kWatchdogDelay))) {
        handled_expiry_time = expiry_time;
        drop_watched_pages(files_, *next_file_index_);
      }
    }
    _exit(0);
  }

 private:
  // These return false if the process must end.
  bool poll_sockets() {
    std::array<pollfd, 2> sockets = {{{STDIN_FILENO, POLLIN}, {successor_.get()}}};
    if (poll(sockets.data(), sockets.size(), files_.empty() ? -1 : kWatchdogPollIntervalMs) <= 0) {
      return true;
    }
    if (sockets[1].revents != 0) {
      return false;
    }
    std::optional<ReceivedMessage> message = receive_message(STDIN_FILENO, 0);
    if (!message) {
      return (sockets[0].revents & POLLHUP) == 0;
    }
    const InodeId inode_id = message->get_number("inode_id");
    if (message->type == "remove") {
      return files_.extract(inode_id) || deliver_watchdog_message(successor_.get(), inode_id, {});
    }
    return !message->descriptors.empty() &&
           add_file(inode_id, std::move(message->descriptors.front()));
  }

  bool add_file(InodeId inode_id, FileDescriptor file) {
    if (std::cmp_less(files_.size() + kWatchdogSpareDescriptorCount, getdtablesize())) {
      files_.emplace(inode_id, std::move(file));
      return true;
    }
    if (!successor_.is_valid()) {
      auto sockets = create_socket_pair();
      const pid_t child_id = sockets && !files_.empty() ? fork() : -1;
      if (child_id < 0) {
        return false;
      }
      if (child_id == 0) {
        dup2(sockets->second.get(), STDIN_FILENO);
        *this = WatchdogProcess();
        return true;
      }
      successor_ = std::move(sockets->first);
    }
    return deliver_watchdog_message(successor_.get(), inode_id, std::array{file.get()});
  }

  WatchedFiles files_;
  FileDescriptor successor_;  // Its process holds the files beyond RLIMIT_NOFILE.
  std::atomic<std::size_t>* next_file_index_ = map_shared_value<std::atomic<std::size_t>>();
};

}  // namespace

Result<std::unique_ptr<PageWatchdog>> PageWatchdog::start() {
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  auto* state = map_shared_value<SharedState>();
  if (state == nullptr) {
    return make_system_error("map the memory of a reader's watchdog");
  }
  std::unique_ptr<PageWatchdog> self(new PageWatchdog);
  self->shared_state_ = state;
  self->socket_ = std::move(sockets->first);
  self->child_id_ = fork();
  if (self->child_id_ < 0) {
    return make_system_error("fork a reader's watchdog");
  }
  if (self->child_id_ == 0) {
    isolate_watchdog(sockets->second.get());
    WatchdogProcess().watch_mount(*self->shared_state_);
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
void PageWatchdog::add_file(ProbePool& probes, InodeId inode_id, Completion callback) {
  const auto [entry, is_new] = files_.try_emplace(inode_id);
  entry->second.is_removed = false;
  if ((!is_new && entry->second.callbacks.empty()) || !probes.get_access().has_detached_mount()) {
    callback(/*may_cache=*/true);
    return;
  }
  entry->second.callbacks.push_back(std::move(callback));
  if (!is_new) {
    return;
  }
  probes.submit_task(
      [inode_id, socket = socket_.get()](InodeProbe& probe) {
        return probe.use_open_file(inode_id, [&](int descriptor) {
          return deliver_watchdog_message(socket, inode_id, {&descriptor, 1}) ? 0 : EPIPE;
        });
      },
      [this, inode_id](int error) {
        File& file = files_.at(inode_id);
        file.is_sent = error == 0;
        const auto callbacks = std::exchange(file.callbacks, {});
        if (file.is_removed || error == EPIPE) {
          remove_file(inode_id);
        }
        for (const Completion& waiting_callback : callbacks) {
          waiting_callback(/*may_cache=*/error != EPIPE);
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
