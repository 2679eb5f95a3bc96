// Detects a daemon that lacks CPU time for seconds, from the delays of its ticks. Its heartbeats
// may still arrive, so that no follower campaigns, while its clients time out.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace ramvol {

class StarvationDetector {
 public:
  // A tick has run `delay` after it was due. The next one is due after `tick_interval`.
  void record_tick(Duration delay, Duration tick_interval) {
    delay_sum_ += delay >= kMinDelay ? std::min(delay, kMaxCountedDelay) : -tick_interval;
    delay_sum_ = std::clamp(delay_sum_, Duration::zero(), 2 * kStarvedDelaySum);
  }

  // Returns whether the node should hand over its leaderships.
  [[nodiscard]] bool is_starved() const { return delay_sum_ >= kStarvedDelaySum; }
  // Returns whether it should take none. The lower limit keeps equally slow nodes from exchanging
  // their leaderships.
  [[nodiscard]] bool is_slow() const { return delay_sum_ > kMaxCountedDelay; }

 private:
  static constexpr Duration kMinDelay = 100ms;
  static constexpr Duration kMaxCountedDelay = 500ms;  // So a single pause has no effect.
  static constexpr Duration kStarvedDelaySum = 2s;

  Duration delay_sum_{};
};

}  // namespace ramvol
