#include "fuse/helper_thread.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstring>
#include <system_error>

#include "base/check.h"
#include "base/thread_priority.h"

namespace ramvol {
namespace {

// `kept_descriptors` is sorted.
int unshare_descriptors(const std::vector<int>& kept_descriptors, bool omits_standard_streams) {
  int first = STDERR_FILENO + 1;
  if (close_range(std::max(kept_descriptors.back() + 1, first), UINT_MAX, CLOSE_RANGE_UNSHARE) !=
      0) {
    return errno;
  }
  for (const int kept : kept_descriptors) {
    if (kept > first && close_range(first, kept - 1, 0) != 0) {
      return errno;
    }
    first = std::max(first, kept + 1);
  }
  for (int stream = STDIN_FILENO; omits_standard_streams && stream <= STDERR_FILENO; ++stream) {
    close_range(stream, stream, 0);
    if (syscall(SYS_openat, AT_FDCWD, "/dev/null", O_RDWR) < 0) {
      return errno;
    }
  }
  return 0;
}

// Returns the descriptor that the message has after the call.
int transfer_descriptor(long call_number, int socket, int descriptor) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> buffer{};
  msghdr message{.msg_control = buffer.data(), .msg_controllen = buffer.size()};
  cmsghdr* control = CMSG_FIRSTHDR(&message);
  control->cmsg_len = CMSG_LEN(sizeof(int));
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof(int));
  syscall(call_number, socket, &message, 0);
  std::memcpy(&descriptor, CMSG_DATA(control), sizeof(int));
  return descriptor;
}

}  // namespace

void ThreadDescriptor::send_copy(int socket, int descriptor) {
  transfer_descriptor(SYS_sendmsg, socket, descriptor);
}

int ThreadDescriptor::receive_copy(int socket) {
  return transfer_descriptor(SYS_recvmsg, socket, /*descriptor=*/-1);
}

FileResult<ThreadDescriptor> ThreadDescriptor::adopt(long result) {
  if (result < 0) {
    return tl::unexpected(errno);
  }
  return ThreadDescriptor(static_cast<int>(result));
}

ThreadDescriptor::~ThreadDescriptor() {
  if (number_ >= 0) {
    close_range(number_, number_, 0);
  }
}

FileResult<std::unique_ptr<HelperThread>> HelperThread::start(EventLoop& loop,
                                                              std::vector<int> descriptors) {
  descriptors.push_back(loop.get_wake_descriptor());
  std::ranges::sort(descriptors);
  return start_with_task(loop,
                         [&] { return unshare_descriptors(descriptors, omits_standard_streams); });
}

FileResult<std::unique_ptr<HelperThread>> HelperThread::start_with_task(EventLoop& loop,
                                                                        const Task& first_task) {
  std::unique_ptr<HelperThread> self(new HelperThread(loop));
  try {
    const InheritedPriority priority;
    self->thread_ = std::jthread([self = self.get(), &first_task](const std::stop_token& token) {
      raise_thread_priority();
      self->thread_id_ = gettid();
      self->result_ = first_task();
      self->result_.notify_one();
      self->run_tasks(token);
    });
  } catch (const std::system_error& error) {
    return tl::unexpected(error.code().value());
  }
  self->result_.wait(kNoResult);
  if (const int error = self->result_.exchange(kNoResult); error != 0) {
    return tl::unexpected(error);
  }
  return self;
}

FileResult<int> HelperThread::run_task(EventLoop& loop, std::vector<int> descriptors, Task task) {
  return start(loop, std::move(descriptors)).map([&](const std::unique_ptr<HelperThread>& thread) {
    int error = 0;
    thread->submit_task(std::move(task), [&error](int result) { error = result; });
    for (; !thread->is_idle(); thread->poll()) {
      loop.run_once();
    }
    return error;
  });
}

void HelperThread::submit_task(Task task, Completion completion) {
  RAMVOL_CHECK(is_idle(), "thread_id={} already has a task", thread_id_);
  completion_ = std::move(completion);
  const std::scoped_lock lock(mutex_);
  task_ = std::move(task);
  condition_.notify_one();
}

void HelperThread::poll() {
  if (result_ != kNoResult) {
    std::exchange(completion_, {})(result_.exchange(kNoResult));
  }
}

void HelperThread::run_tasks(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return task_ != nullptr; })) {
    result_ = std::exchange(task_, {})();
    loop_.wake();
  }
}

}  // namespace ramvol
