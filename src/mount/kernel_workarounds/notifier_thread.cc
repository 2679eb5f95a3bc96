#include "mount/kernel_workarounds/notifier_thread.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <utility>

#include "base/error.h"

namespace ramvol {

FileResult<std::unique_ptr<NotifierThread>> NotifierThread::start(EventLoop& loop,
                                                                  int clone_descriptor) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data()) != 0) {
    return tl::unexpected(errno);
  }
  std::unique_ptr<NotifierThread> self(new NotifierThread);
  self->clone_descriptor_ = clone_descriptor;
  self->socket_.reset(ends[0]);
  self->thread_socket_ = ends[1];
  const FileDescriptor thread_socket(ends[1]);
  FileResult<std::unique_ptr<HelperThread>> thread = HelperThread::start(loop, {ends[1]});
  RAMVOL_RETURN_IF_ERROR(thread);
  self->thread_ = std::move(*thread);
  return self;
}

void NotifierThread::submit_task(Task task, HelperThread::Completion completion) {
  ThreadDescriptor::send_copy(socket_.get(), clone_descriptor_);
  thread_->submit_task(
      [task = std::move(task), socket = thread_socket_] {
        const FileResult<ThreadDescriptor> device =
            ThreadDescriptor::adopt(ThreadDescriptor::receive_copy(socket));
        return device ? task(device->get()) : EIO;
      },
      std::move(completion));
}

}  // namespace ramvol
