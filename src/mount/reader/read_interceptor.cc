#include "mount/reader/read_interceptor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/error.h"
#include "base/thread_priority.h"
#include "fuse/thread_state.h"

namespace ramvol {
namespace {

// Bounds the records of ended threads. The calls of the last half as many events always keep
// theirs.
constexpr std::size_t kMaxCallCount = 16384;
// Each event holds a descriptor, and the kernel denies the read if it cannot open one. The default
// RLIMIT_NOFILE is 1,024. Further events wait in the kernel's queue.
constexpr std::size_t kMaxHeldEventCount = 256;

// The request of an asynchronous read does not show its number of buffers.
constexpr std::size_t kAssumedBufferCount = 16;
constexpr int kDenialErrnoShift = 24;  // As in FAN_DENY_ERRNO.

std::size_t count_buffers(pid_t thread_id, ReadKind kind) {
  if (kind != ReadKind::kVectored) {
    return kind == ReadKind::kScalar ? 1 : kAssumedBufferCount;
  }
  const std::optional<SystemCall> call = read_system_call(thread_id);
  return call ? std::clamp<std::uint64_t>(call->arguments[2], 1, UIO_MAXIOV) : UIO_MAXIOV;
}

}  // namespace

std::unique_ptr<ReadInterceptor> ReadInterceptor::start(EventLoop& loop, const MountAccess& access,
                                                        Handler handler) {
  // Only this class may choose the errno of a denial. Without O_NONBLOCK, opening the file of an
  // event would wait for a lease whose holder waits for that event.
  const FileDescriptor group(fanotify_init(
      FAN_CLASS_PRE_CONTENT | FAN_REPORT_TID | FAN_UNLIMITED_QUEUE | FAN_NONBLOCK | FAN_CLOEXEC,
      O_RDONLY | O_LARGEFILE | O_NONBLOCK));
  if (!group.is_valid()) {
    return nullptr;
  }
  std::unique_ptr<ReadInterceptor> self(new ReadInterceptor(loop, std::move(handler)));
  self->group_descriptor_ = group.get();
  self->wake_event_.reset(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  const int access_descriptor = access.get_descriptor();
  FileResult<std::unique_ptr<HelperThread>> thread =
      HelperThread::start(loop, {group.get(), self->wake_event_.get(), access_descriptor});
  if (!self->wake_event_.is_valid() || !thread) {
    return nullptr;
  }
  self->thread_ = std::move(*thread);
  self->thread_->submit_task(
      [self = self.get(), &access, access_descriptor] {
        const int error = self->mark_file_system(access, access_descriptor);
        self->is_ready_ = true;
        self->loop_.wake();
        const int result = error != 0 ? error : self->serve_events();
        close_range(self->group_descriptor_, self->group_descriptor_, 0);  // Allows every read.
        return result;
      },
      [](int /*error*/) {});
  return self;
}

void ReadInterceptor::poll() {
  thread_->poll();
  std::unique_lock lock(mutex_);
  const std::vector<Event> events = std::exchange(new_events_, {});
  lock.unlock();
  for (const Event& event : events) {
    handler_(event.inode_id, [this, descriptor = event.descriptor](bool is_allowed) {
      const std::scoped_lock resume_lock(mutex_);
      responses_.emplace_back(descriptor, is_allowed);
      eventfd_write(wake_event_.get(), 1);
    });
  }
}

std::optional<InterceptedCall> ReadInterceptor::record_request(pid_t thread_id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = calls_by_thread_.find(thread_id);
  if (entry == calls_by_thread_.end() || thread_id == 0 || is_stopping_) {
    return std::nullopt;
  }
  const InterceptedCall call = entry->second;
  entry->second.is_first_request = false;
  return call;
}

bool ReadInterceptor::stop() {
  is_stopping_ = true;
  eventfd_write(wake_event_.get(), 1);
  return thread_->is_idle();
}

// The mark covers every mount of the file system, and does not keep it alive.
int ReadInterceptor::mark_file_system(const MountAccess& access, int access_descriptor) const {
  const FileResult<ThreadDescriptor> root =
      access.create_handle(access_descriptor).and_then([&](const ThreadDescriptor& handle) {
        return access.open_root(handle.get());
      });
  if (!root) {
    return root.error();
  }
  return fanotify_mark(group_descriptor_, FAN_MARK_ADD | FAN_MARK_FILESYSTEM, FAN_ACCESS_PERM,
                       root->get(), ".") == 0
             ? 0
             : errno;
}

int ReadInterceptor::serve_events() {
  raise_thread_priority();
  std::array<pollfd, 2> sources = {{{group_descriptor_, POLLIN}, {wake_event_.get(), POLLIN}}};
  while (!is_stopping_) {
    sources[0].events = held_event_count_ < kMaxHeldEventCount ? POLLIN : 0;
    if (::poll(sources.data(), sources.size(), /*timeout=*/-1) < 0 && errno != EINTR) {
      return errno;
    }
    if (sources[1].revents != 0) {
      eventfd_t count = 0;
      eventfd_read(wake_event_.get(), &count);
      const std::scoped_lock lock(mutex_);
      for (const auto& [descriptor, is_allowed] : std::exchange(responses_, {})) {
        send_response(descriptor, is_allowed);
        --held_event_count_;
      }
    }
    if (fanotify_event_metadata event{};
        held_event_count_ < kMaxHeldEventCount &&
        syscall(SYS_read, group_descriptor_, &event, sizeof(event)) > 0) {
      handle_event(event);
    }
  }
  return 0;
}

void ReadInterceptor::handle_event(const fanotify_event_metadata& event) {
  const ReadKind kind = find_read_kind(event.pid);
  const InterceptedCall call{.id = ++last_call_id_,
                             .open_value = kind == ReadKind::kOther ? 0 : event_value_.load(),
                             .max_buffer_count = count_buffers(event.pid, kind)};
  std::unique_lock lock(mutex_);
  if (calls_by_thread_.size() >= kMaxCallCount) {
    absl::erase_if(calls_by_thread_, [&](const auto& entry) {
      return entry.second.id + kMaxCallCount / 2 < call.id;
    });
  }
  calls_by_thread_[event.pid] = call;
  lock.unlock();
  if (kind != ReadKind::kOther) {
    send_response(event.fd, /*is_allowed=*/true);
    return;
  }
  struct statx status{};
  statx(event.fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status);
  ++held_event_count_;
  lock.lock();
  new_events_.push_back({event.fd, status.stx_ino});
  loop_.wake();
}

// The descriptor is closed first, so that the caller can unmount right after its read. Before Linux
// 6.14 a denial has no errno of its own, and gives EPERM.
void ReadInterceptor::send_response(int descriptor, bool is_allowed) const {
  close_range(descriptor, descriptor, 0);
  const auto write_response = [&](std::uint32_t value) {
    const fanotify_response response{.fd = descriptor, .response = value};
    return syscall(SYS_write, group_descriptor_, &response, sizeof(response)) > 0;
  };
  if (is_allowed || !write_response(FAN_DENY | (EIO << kDenialErrnoShift))) {
    write_response(is_allowed ? FAN_ALLOW : FAN_DENY);
  }
}

}  // namespace ramvol
