// Time types. Only a Runtime reads a clock.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace ramvol {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// The local CLOCK_BOOTTIME. Comparable across daemon restarts, but not across machines.
using Time = std::chrono::time_point<struct BootClockTag, Duration>;

// The clock of one group: local time plus the replica's offset. It never decreases along the log.
using GroupTime = std::chrono::time_point<struct GroupClockTag, Duration>;

// CLOCK_REALTIME. Only the expiry of tokens depends on it.
using WallTime = std::chrono::sys_seconds;

inline constexpr Time kNever = Time::max();
inline constexpr WallTime kNoExpiry = WallTime::max();

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// A clock for failure detection, which leaves out the time during which this process was stalled.
// A process that was paused therefore reads its sockets before it suspects anyone.
class RunningClock {
 public:
  // advance() must be called more often than every `max_step` while a timeout is pending.
  explicit RunningClock(Duration max_step) : max_step_(max_step) {}

  void advance(Time now) {
    elapsed_ += std::clamp(now - previous_time_, Duration::zero(), max_step_);
    previous_time_ = now;
    ++step_count_;
  }

  [[nodiscard]] Duration get_elapsed() const { return elapsed_; }
  [[nodiscard]] Time get_last_time() const { return previous_time_; }
  [[nodiscard]] std::uint64_t get_step_count() const { return step_count_; }

 private:
  Duration max_step_;
  Duration elapsed_{};
  Time previous_time_{};
  std::uint64_t step_count_ = 0;
};

}  // namespace ramvol
