#include "base/timer_queue.h"

namespace ramvol {

TimerId TimerSet::schedule_at(Time time, std::function<void()> function) {
  if (time < get_next_time()) {
    runtime_.request_poll();
  }
  const TimerId timer_id{time, ++timer_count_};
  timers_.emplace(timer_id, std::move(function));
  return timer_id;
}

void TimerSet::reschedule(TimerId& timer_id, Duration delay, std::function<void()> function) {
  // In this order, postponing the first timer requests no poll.
  cancel(std::exchange(timer_id, schedule(delay, std::move(function))));
}

// A timer that schedule() adds during this call waits for the next one, so the loop reads its
// sockets in between.
void TimerSet::run_due_timers(Time now) {
  const TimerId last_due_id{now, timer_count_};
  while (!timers_.empty() && timers_.begin()->first <= last_due_id) {
    timers_.extract(timers_.begin()).mapped()();
  }
}

Time TimerQueue::poll() {
  if (get_next_time() != kNever) {
    run_due_timers(get_runtime().get_time());
  }
  return get_next_time();
}

}  // namespace ramvol
