#include "base/timer_queue.h"

namespace ramvol {

TimerId TimerQueue::schedule(Duration delay, std::function<void()> function) {
  const TimerId timer_id{runtime_.get_time() + delay, ++timer_count_};
  timers_.emplace(timer_id, std::move(function));
  if (timer_id.first < next_poll_time_) {
    next_poll_time_ = timer_id.first;
    runtime_.request_poll();
  }
  return timer_id;
}

void TimerQueue::reschedule(TimerId& timer_id, Duration delay, std::function<void()> function) {
  cancel(timer_id);
  timer_id = schedule(delay, std::move(function));
}

Time TimerQueue::poll() {
  if (timers_.empty()) {
    return next_poll_time_ = kNever;
  }
  // A timer that is scheduled during this call waits for the next one, so the loop reads its
  // sockets in between.
  const TimerId last_due_id{runtime_.get_time(), timer_count_};
  while (!timers_.empty() && timers_.begin()->first <= last_due_id) {
    timers_.extract(timers_.begin()).mapped()();
  }
  return next_poll_time_ = timers_.empty() ? kNever : timers_.begin()->first.first;
}

}  // namespace ramvol
