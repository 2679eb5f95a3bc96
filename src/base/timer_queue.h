// Runs functions from the event loop after a delay. Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>

#include "base/runtime.h"

namespace ramvol {

using TimerId = std::pair<Time, std::uint64_t>;  // A value-initialized id names no timer.

// Destroying the queue drops its timers. A timer must not destroy its own queue.
class TimerQueue final : private Poller {
 public:
  explicit TimerQueue(Runtime& runtime) : runtime_(runtime) { runtime_.add_poller(*this); }
  ~TimerQueue() override { runtime_.remove_poller(*this); }
  TimerQueue(const TimerQueue&) = delete;
  TimerQueue& operator=(const TimerQueue&) = delete;

  TimerId schedule(Duration delay, std::function<void()> function);

  // Cancels `timer_id`, and makes it name a new timer.
  void reschedule(TimerId& timer_id, Duration delay, std::function<void()> function);

  // Does nothing if the timer has run or was cancelled.
  void cancel(const TimerId& timer_id) { timers_.erase(timer_id); }

  [[nodiscard]] bool is_pending(const TimerId& timer_id) const {
    return timers_.contains(timer_id);
  }

 private:
  Time poll() override;

  Runtime& runtime_;
  std::map<TimerId, std::function<void()>> timers_;
  std::uint64_t timer_count_ = 0;
  Time next_poll_time_ = kNever;
};

}  // namespace ramvol
