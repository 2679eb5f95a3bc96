#include "mount/private/page_notifier.h"

#include <cerrno>
#include <utility>

#include "os/thread_status.h"

namespace ramvol {
namespace {

constexpr Duration kBlockedTaskCheckInterval = 200us;
constexpr Duration kBlockingTaskTimeout = 1s;

}  // namespace

void PageNotifier::submit_task(HelperThread::Task task, HelperThread::Completion completion) {
  add_notification({std::move(task), std::move(completion)});
}

void PageNotifier::submit_blocking_task(HelperThread::Task task,
                                        HelperThread::Completion completion) {
  add_notification(
      {std::move(task), std::move(completion), loop_.get_time() + kBlockingTaskTimeout});
}

void PageNotifier::add_notification(Notification notification) {
  if (is_stopped_) {
    notification.completion(ENOTCONN);
    return;
  }
  notifications_.push_back(std::move(notification));
  loop_.request_poll();
}

Time PageNotifier::poll() {
  if (notifications_.empty()) {
    return kNever;
  }
  thread_->poll();
  if (!notifications_.empty() && thread_->is_idle()) {
    start_first_task();
  }
  return complete_blocked_tasks();
}

void PageNotifier::start_first_task() {
  session_.start_abort_watchdog(loop_);
  has_task_begun_ = false;
  thread_->submit_task(
      [this, task = std::move(notifications_.front().task)] {
        has_task_begun_ = true;
        return task();
      },
      [this](int error) {
        const HelperThread::Completion completion = std::move(notifications_.front().completion);
        notifications_.pop_front();
        if (completion) {
          completion(error);
        }
      });
}

// A task that has not begun by its deadline is dropped, since its file may change afterwards.
Time PageNotifier::complete_blocked_tasks() {
  Time check_time = kNever;
  for (std::size_t index = 0; index < notifications_.size(); ++index) {
    Notification& notification = notifications_[index];
    if (!notification.completion || notification.deadline == kNever) {
      continue;
    }
    check_time = loop_.get_time() + kBlockedTaskCheckInterval;
    if (loop_.get_time() >= notification.deadline ||
        (index == 0 && has_task_begun_ && is_thread_blocked(thread_->get_thread_id()))) {
      notification.task = [] { return 0; };
      std::exchange(notification.completion, {})(0);
    }
  }
  return check_time;
}

bool PageNotifier::stop() {
  is_stopped_ = true;
  return notifications_.empty();
}

}  // namespace ramvol
