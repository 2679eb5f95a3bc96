#include "mount/reader/page_watchdog.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>
#include <ctime>
#include <map>

#include "base/error.h"
#include "base/socket_pair.h"
#include "base/thread_priority.h"
#include "mount/device_clone.h"
#include "net/boot_clock.h"
#include "os/message_channel.h"
#include "wire/reader_session.h"

namespace ramvol {

struct PageWatchdog::SharedState {
  std::atomic<Time> expiry_time = kNever;
  std::atomic<Time> size_expiry_time = kNever;
};

namespace {

// A running mount has dropped the pages by then, and the lease lasts 300 ms longer.
constexpr Duration kWatchdogDelay = 150ms;
// A running mount has raised the sizes by then, and the lease lasts 175 ms longer.
constexpr Duration kWatchdogRaiseDelay = 275ms;
// If the mount was killed with its cgroup or its descendants, so is the watchdog within this time.
constexpr Duration kGroupKillDuration = 100ms;
// A stopped watchdog continues by itself after at most this, which is less than a new lease lasts.
constexpr Duration kMaxWatchdogStopDuration = 1s;
constexpr int kWatchdogPollIntervalMs = 100;
// While no file is open. A new expiry is at least 100 ms ahead.
constexpr int kIdleWatchdogPollIntervalMs = 250;
constexpr int kWorkerProgressTimeoutMs = 10;
constexpr int kMaxWatchdogSendCount = 5000;  // One attempt each millisecond.
// Three sockets, the DeviceClone, a received file, and the other end of a new socket.
constexpr std::size_t kWatchdogSpareDescriptorCount = 6;

struct WatchedFile {
  FileDescriptor descriptor;
  std::size_t slot_index = 0;  // In the SharedFileTable.
};

using WatchedFiles = std::multimap<InodeId, WatchedFile>;

Result<void> send_watchdog_message(int socket, InodeId inode_id, std::span<const int> descriptors,
                                   std::size_t slot_index = 0) {
  return send_message(
      socket,
      {descriptors.empty() ? "remove" : "add",
       {{"inode_id", std::to_string(inode_id)}, {"slot_index", std::to_string(slot_index)}}},
      descriptors);
}

// Waits while the socket is full, or the user has too many descriptors in flight.
bool deliver_watchdog_message(int socket, InodeId inode_id, std::span<const int> descriptors,
                              std::size_t slot_index = 0) {
  for (int count = 1; !send_watchdog_message(socket, inode_id, descriptors, slot_index); ++count) {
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

// A drop waits at a page that a paused mount has yet to read. Another worker then continues. A
// process that can wait must not keep the connection open, so it resets `device`.
void drop_watched_pages(const WatchedFiles& files, SharedFileTable& table,
                        std::atomic<std::size_t>& next_index, std::optional<DeviceClone>& device) {
  std::vector<const WatchedFiles::value_type*> entries;
  for (const auto& entry : files) {
    entries.push_back(&entry);
  }
  next_index = 0;
  for (std::size_t previous_index = 0; next_index < entries.size();) {
    const std::size_t index = next_index;
    // At the process limit, this process is the only worker.
    if (const pid_t worker_id = std::exchange(previous_index, index) == index ? fork() : 1;
        worker_id <= 0) {
      raise_thread_priority();
      device.reset();
      for (std::size_t own_index = 0; (own_index = next_index++) < entries.size();) {
        const WatchedFile& file = entries[own_index]->second;
        table.drop_pages(file.slot_index, entries[own_index]->first, [&] {
          munmap(mmap(nullptr, kPageSize, PROT_NONE, MAP_PRIVATE, file.descriptor.get(), 0),
                 kPageSize);
        });
      }
      if (worker_id == 0) {
        _exit(0);
      }
    }
    poll(nullptr, 0, kWorkerProgressTimeoutMs);
  }
}

// The int of FIONREAD stays the same.
void raise_file_sizes(const PageWatchdog::SharedState& state, SharedFileTable& table,
                      const DeviceClone& device) {
  const Time expiry_time = state.size_expiry_time;
  table.raise_sizes([&](InodeId inode_id, std::uint64_t size) {
    return state.size_expiry_time.load() == expiry_time &&
           device.raise_size(inode_id, size + kMaxFileBytes);
  });
}

// Fails the requests of a mount that has ended, until `deadline` or until the peers of `socket`
// have closed it.
void fail_requests(const DeviceClone& device, int socket, Time deadline = kNever) {
  std::array<pollfd, 2> sources = {{{socket}, {device.get_descriptor(), POLLIN}}};
  while (sources[0].revents == 0 && read_boot_clock() < deadline && device.fail_queued_requests()) {
    poll(sources.data(), sources.size(), kWorkerProgressTimeoutMs);
  }
}

// Reaches also the files of which the watchdog has no descriptor. The worker can wait for a
// request, and only this process can end that wait. So it starts after kGroupKillDuration.
void expire_abandoned_files(const SharedFileTable& table, const DeviceClone& device) {
  fail_requests(device, /*socket=*/-1, read_boot_clock() + kGroupKillDuration);
  auto sockets = create_socket_pair();
  if (sockets && fork() == 0) {
    table.visit_files([&](InodeId inode_id, std::uint64_t size) {
      device.drop_pages({inode_id, 0, kMaxFileBytes});
      device.raise_size(inode_id, size + kMaxFileBytes);
    });
    _exit(0);
  }
  if (sockets) {
    sockets->second.reset();
    fail_requests(device, sockets->first.get());
  }
}

// Makes the kernel send SIGCONT to this process, so that a SIGSTOP of the mount's whole process
// tree does not keep the watchdog from acting. The child of a fork has no timers.
class ResumeTimer {
 public:
  void set_resume_time(Time time) {
    if (!timer_) {
      sigevent event{.sigev_signo = SIGCONT, .sigev_notify = SIGEV_SIGNAL};
      if (timer_create(CLOCK_BOOTTIME, &event, &timer_.emplace()) != 0) {
        _exit(1);  // The mount then caches no pages.
      }
    }
    const auto to_timespec = [](Duration duration) {
      return timespec{duration / 1s, duration % 1s / 1ns};
    };
    const itimerspec setting{.it_interval = to_timespec(kMaxWatchdogStopDuration),
                             .it_value = to_timespec(time.time_since_epoch())};
    timer_settime(*timer_, TIMER_ABSTIME, &setting, nullptr);
  }

 private:
  std::optional<timer_t> timer_;
};

// Survives the signals to the mount's process group, and keeps none of its files open.
void isolate_watchdog(int socket) {
  sigset_t signals;
  sigfillset(&signals);
  sigdelset(&signals, SIGCONT);  // A timer repeats only once its signal has been handled.
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  std::signal(SIGCONT, [](int /*signal_number*/) {});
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
  [[noreturn]] void watch_mount(const PageWatchdog::SharedState& state, SharedFileTable& table) {
    raise_thread_priority();  // Busy callers must not delay it beyond the lease.
    Time handled_expiry_time = kNever;
    for (bool is_running = true; is_running && next_file_index_ != nullptr;) {
      const Time now = read_boot_clock();
      resume_timer_.set_resume_time(
          std::max(std::min(state.size_expiry_time.load(),
                            now + kMaxWatchdogStopDuration - kWatchdogDelay),
                   now) +
          kWatchdogDelay);
      is_running = poll_sockets(get_poll_timeout_ms(state.size_expiry_time));
      if (!is_running) {
        successor_.reset();  // It then drops its pages concurrently.
        if (has_mount_ended_) {
          outlive_mount(state, table);
        }
        device_.reset();
        shutdown(STDIN_FILENO, SHUT_RDWR);
      }
      const Time size_expiry_time = state.size_expiry_time;
      const bool is_raise_due = read_boot_clock() - kWatchdogRaiseDelay >= size_expiry_time;
      const Time expiry_time = is_raise_due ? size_expiry_time : state.expiry_time.load();
      if (expiry_time != kNever && !files_.empty() &&
          (!is_running || (expiry_time != handled_expiry_time &&
                           read_boot_clock() >= expiry_time + kWatchdogDelay))) {
        handled_expiry_time = expiry_time;
        drop_watched_pages(files_, table, *next_file_index_, device_);
      }
      if (is_raise_due && device_) {
        raise_file_sizes(state, table, *device_);
      }
    }
    _exit(0);
  }

 private:
  // Returns in a child that is to drop the pages, or at the process limit. The threads of the mount
  // can wait for the requests of callers, so those fail until the last thread has ended.
  void outlive_mount(const PageWatchdog::SharedState& state, const SharedFileTable& table) {
    if (fork() <= 0) {
      close(STDIN_FILENO);
      return;
    }
    if (std::min(state.expiry_time.load(), state.size_expiry_time.load()) != kNever) {
      expire_abandoned_files(table, *device_);
    }
    fail_requests(*device_, STDIN_FILENO);
    _exit(0);
  }

  [[nodiscard]] int get_poll_timeout_ms(Time size_expiry_time) const {
    if (size_expiry_time == kNever) {
      return files_.empty() ? kIdleWatchdogPollIntervalMs : kWatchdogPollIntervalMs;
    }
    // From the drop to the end of the lease, each worker's end can permit another raise.
    const Duration age = read_boot_clock() - size_expiry_time;
    if (age >= kReaderLeaseDuration - kReaderPageTimeout) {
      return kWatchdogPollIntervalMs;
    }
    return static_cast<int>(std::clamp<std::int64_t>(
        (kWatchdogDelay - age) / 1ms + 1, kWorkerProgressTimeoutMs, kWatchdogPollIntervalMs));
  }

  // These return false if the process must end.
  bool poll_sockets(int timeout_ms) {
    std::array<pollfd, 3> sockets = {
        {{STDIN_FILENO, POLLIN}, {successor_.get()}, {lifetime_socket_.get()}}};
    if (poll(sockets.data(), sockets.size(), timeout_ms) <= 0) {
      return true;
    }
    has_mount_ended_ = device_ && ((sockets[0].revents | sockets[2].revents) & POLLHUP) != 0;
    if (has_mount_ended_ || sockets[1].revents != 0) {
      return false;
    }
    std::optional<ReceivedMessage> message = receive_message(STDIN_FILENO, 0);
    if (!message) {
      return (sockets[0].revents & POLLHUP) == 0;
    }
    if (message->type == "connection" && message->descriptors.size() == 2) {
      device_.emplace(std::move(message->descriptors[0]));
      lifetime_socket_ = std::move(message->descriptors[1]);
      return true;
    }
    const InodeId inode_id = message->get_number("inode_id");
    if (message->type == "remove") {
      return files_.extract(inode_id) || deliver_watchdog_message(successor_.get(), inode_id, {});
    }
    return !message->descriptors.empty() &&
           add_file(inode_id,
                    {std::move(message->descriptors.front()), message->get_number("slot_index")});
  }

  bool add_file(InodeId inode_id, WatchedFile file) {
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
        raise_thread_priority();
        return true;
      }
      successor_ = std::move(sockets->first);
    }
    return deliver_watchdog_message(successor_.get(), inode_id, std::array{file.descriptor.get()},
                                    file.slot_index);
  }

  std::optional<DeviceClone> device_;  // Only the first process has this and the next.
  FileDescriptor lifetime_socket_;
  bool has_mount_ended_ = false;
  ResumeTimer resume_timer_;
  WatchedFiles files_;
  FileDescriptor successor_;  // Its process holds the files beyond RLIMIT_NOFILE.
  std::atomic<std::size_t>* next_file_index_ = map_shared_value<std::atomic<std::size_t>>();
};

}  // namespace

Result<std::unique_ptr<PageWatchdog>> PageWatchdog::start() {
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  auto file_table = SharedFileTable::create();
  RAMVOL_RETURN_IF_ERROR(file_table);
  auto* state = map_shared_value<SharedState>();
  if (state == nullptr) {
    return make_system_error("map the memory of a reader's watchdog");
  }
  std::unique_ptr<PageWatchdog> self(new PageWatchdog);
  self->shared_state_ = state;
  self->socket_ = std::move(sockets->first);
  self->file_table_ = std::move(*file_table);
  self->child_id_ = fork();
  if (self->child_id_ < 0) {
    return make_system_error("fork a reader's watchdog");
  }
  if (self->child_id_ == 0) {
    isolate_watchdog(sockets->second.get());
    WatchdogProcess().watch_mount(*self->shared_state_, *self->file_table_);
  }
  return self;
}

// An unreaped child keeps its id.
void PageWatchdog::kill_child() const {
  if (siginfo_t status{};
      child_id_ > 0 && waitid(P_PID, child_id_, &status, WEXITED | WNOHANG | WNOWAIT) == 0) {
    kill(child_id_, SIGKILL);
  }
}

PageWatchdog::~PageWatchdog() {
  if (child_id_ > 0 && waitpid(child_id_, nullptr, WNOHANG) == 0) {
    kill_child();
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
      [inode_id, socket = socket_.get(),
       slot_index = file_table_->find_slot_index(inode_id)](InodeProbe& probe) {
        return probe.use_open_file(inode_id, [&](int descriptor) {
          return deliver_watchdog_message(socket, inode_id, {&descriptor, 1}, slot_index) ? 0
                                                                                          : EPIPE;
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

void PageWatchdog::set_size_expiry_time(Time time) { shared_state_->size_expiry_time = time; }

Result<void> PageWatchdog::share_connection(int fuse_descriptor) {
  const Result<DeviceClone> device = DeviceClone::create(fuse_descriptor);
  RAMVOL_RETURN_IF_ERROR(device);
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  lifetime_socket_ = std::move(sockets->first);
  return send_message(socket_.get(), {"connection"},
                      std::array{device->get_descriptor(), sockets->second.get()});
}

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
