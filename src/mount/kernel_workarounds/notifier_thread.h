// Sends the notifications of a writer that can wait uninterruptibly for the lock of a page.
//
// After SIGKILL such a thread stays, and so does its descriptor table. That table has only a
// DeviceClone, so the kernel ends the requests that the mount has read. It withdraws a queued
// FUSE_READ when its sender is killed, because a writer does not use FUSE_ASYNC_READ. An idle
// thread has no clone, which would keep the connection open during a core dump.
//
// Test: test_writer_exits_if_killed_while_a_notification_awaits_a_page.
// Removable once a fatal signal ends the wait of a notification.
#pragma once

#include <functional>
#include <memory>

#include "base/file_descriptor.h"
#include "fuse/helper_thread.h"

namespace ramvol {

class NotifierThread {
 public:
  // `device` is for the functions of fuse/notifications.h. Returns 0 or an errno value.
  using Task = std::function<int(int device)>;

  // `clone_descriptor` must stay open for the lifetime of the object.
  static FileResult<std::unique_ptr<NotifierThread>> start(EventLoop& loop, int clone_descriptor);

  // These four are like those of HelperThread.
  void submit_task(Task task, HelperThread::Completion completion);
  void poll() { thread_->poll(); }
  [[nodiscard]] bool is_idle() const { return thread_->is_idle(); }
  [[nodiscard]] pid_t get_thread_id() const { return thread_->get_thread_id(); }

 private:
  NotifierThread() = default;

  int clone_descriptor_ = -1;
  FileDescriptor socket_;   // Passes the clone to the thread for each task.
  int thread_socket_ = -1;  // In the table of the thread.
  std::unique_ptr<HelperThread> thread_;
};

}  // namespace ramvol
