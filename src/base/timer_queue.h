// Runs functions from the event loop at a later time. Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>

#include "base/runtime.h"

namespace ramvol {

using TimerId = std::pair<Time, std::uint64_t>;  // A value-initialized id names no timer.

// For an owner that is a poller itself. Destroying it drops its timers. A timer must not destroy
// it.
class TimerSet {
 public:
  explicit TimerSet(Runtime& runtime) : runtime_(runtime) {}
  TimerSet(const TimerSet&) = delete;
  TimerSet& operator=(const TimerSet&) = delete;

  TimerId schedule_at(Time time, std::function<void()> function);
  TimerId schedule(Duration delay, std::function<void()> function) {
    return schedule_at(runtime_.get_time() + delay, std::move(function));
  }

  // Cancels `timer_id`, and makes it name a new timer.
  void reschedule(TimerId& timer_id, Duration delay, std::function<void()> function);

  // Does nothing if the timer has run or was cancelled.
  void cancel(const TimerId& timer_id) { timers_.erase(timer_id); }
  // The destructor of a function may schedule or cancel others.
  void cancel_all() { std::exchange(timers_, {}); }

  [[nodiscard]] bool is_pending(const TimerId& timer_id) const {
    return timers_.contains(timer_id);
  }

  void run_due_timers(Time now);
  // Returns kNever if no timer is pending. The owner's poll() must return at most this.
  [[nodiscard]] Time get_next_time() const {
    return timers_.empty() ? kNever : timers_.begin()->first.first;
  }

 protected:
  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }

 private:
  Runtime& runtime_;
  std::map<TimerId, std::function<void()>> timers_;
  std::uint64_t timer_count_ = 0;
};

// A TimerSet that the event loop polls.
class TimerQueue final : public TimerSet, private Poller {
 public:
  explicit TimerQueue(Runtime& runtime) : TimerSet(runtime) { runtime.add_poller(*this); }
  ~TimerQueue() override { get_runtime().remove_poller(*this); }

 private:
  Time poll() override;
};

}  // namespace ramvol
