#include "mount/read_interceptor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <charconv>

#include "base/error.h"
#include "base/thread_priority.h"

namespace ramvol {
namespace {

constexpr std::size_t kMaxValueCount = 1024;  // A read of 0 bytes leaves its value behind.
constexpr int kMaxStateReadCount = 100;
// Each event holds a descriptor, and the kernel denies the read if it cannot open one. The default
// RLIMIT_NOFILE is 1,024. Further events wait in the kernel's queue.
constexpr std::size_t kMaxHeldEventCount = 256;

// Returns whether the thread waits in a call that goes on to send FUSE_READ. /proc says "running"
// until the thread has begun to wait.
bool is_in_direct_read(pid_t thread_id) {
  const std::string path = fmt::format("/proc/{}/syscall", thread_id);
  const FileResult<ThreadDescriptor> file =
      ThreadDescriptor::adopt(syscall(SYS_openat, AT_FDCWD, path.c_str(), O_RDONLY));
  for (int count = 0; file && count < kMaxStateReadCount; ++count) {
    std::array<char, 16> text{};
    long number = -1;
    if (syscall(SYS_pread64, file->get(), text.data(), text.size(), 0) <= 0 ||
        std::from_chars(text.begin(), text.end(), number).ec == std::errc()) {
      return number == SYS_read || number == SYS_pread64 || number == SYS_readv ||
             number == SYS_preadv || number == SYS_preadv2;
    }
    std::this_thread::yield();
  }
  return false;
}

}  // namespace

std::unique_ptr<ReadInterceptor> ReadInterceptor::start(EventLoop& loop, const MountAccess& access,
                                                        Handler handler) {
  const FileDescriptor group(fanotify_init(
      FAN_CLASS_CONTENT | FAN_REPORT_TID | FAN_UNLIMITED_QUEUE | FAN_NONBLOCK | FAN_CLOEXEC,
      O_RDONLY | O_LARGEFILE));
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
    handler_(event.inode_id, [this, descriptor = event.descriptor] {
      const std::scoped_lock resume_lock(mutex_);
      resumed_descriptors_.push_back(descriptor);
      eventfd_write(wake_event_.get(), 1);
    });
  }
}

std::uint64_t ReadInterceptor::take_event_value(pid_t thread_id) {
  const std::scoped_lock lock(mutex_);
  const auto node = values_by_thread_.extract(thread_id);
  return node && !is_stopping_ ? node.mapped() : 0;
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
      for (const int descriptor : std::exchange(resumed_descriptors_, {})) {
        allow_read(descriptor);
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
  const bool is_direct_read = is_in_direct_read(event.pid);
  std::unique_lock lock(mutex_);
  if (values_by_thread_.size() >= kMaxValueCount) {
    values_by_thread_.clear();
  }
  values_by_thread_[event.pid] = is_direct_read ? event_value_.load() : 0;
  lock.unlock();
  if (is_direct_read) {
    allow_read(event.fd);
    return;
  }
  struct statx status{};
  statx(event.fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status);
  ++held_event_count_;
  lock.lock();
  new_events_.push_back({event.fd, status.stx_ino});
  loop_.wake();
}

// The descriptor is closed first, so that the caller can unmount right after its read.
void ReadInterceptor::allow_read(int descriptor) const {
  close_range(descriptor, descriptor, 0);
  const fanotify_response response{.fd = descriptor, .response = FAN_ALLOW};
  syscall(SYS_write, group_descriptor_, &response, sizeof(response));
}

}  // namespace ramvol
