// Sends the notifications that wait for the locks of pages, in order and on a thread of its own.
// The holder of such a lock can be waiting for the event loop. Only for the thread of that loop.
#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "fuse/fuse_session.h"
#include "fuse/helper_thread.h"

namespace ramvol {

class PageNotifier {
 public:
  PageNotifier(EventLoop& loop, FuseSession& session, std::unique_ptr<HelperThread> thread)
      : loop_(loop), session_(session), thread_(std::move(thread)) {}

  // `task` sends a notification through the session. `completion` gets its result.
  void submit_task(HelperThread::Task task, HelperThread::Completion completion);
  // For a task that can block on a page which stays locked until `completion`. That gets 0 as soon
  // as the task is blocked, or after a second behind another one.
  void submit_blocking_task(HelperThread::Task task, HelperThread::Completion completion);

  // Returns when to call again.
  Time poll();
  // Later tasks are not run, and complete with ENOTCONN. Requests must be handled until this
  // returns true; only then may the object be destroyed.
  bool stop();

 private:
  struct Notification {
    HelperThread::Task task;
    HelperThread::Completion completion;  // Empty once it has been called.
    Time deadline = kNever;               // Only of a blocking task.
  };

  void add_notification(Notification notification);
  void start_first_task();
  Time complete_blocked_tasks();

  EventLoop& loop_;
  FuseSession& session_;
  std::deque<Notification> notifications_;  // The thread works on the first.
  std::atomic<bool> has_task_begun_ = false;
  bool is_stopped_ = false;
  std::unique_ptr<HelperThread> thread_;
};

}  // namespace ramvol
