// The delays between the attempts of one operation: none at first, and then doubling from
// `min_delay` to `max_delay`.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace ramvol {

class Backoff {
 public:
  Backoff(Duration min_delay, Duration max_delay) : min_delay_(min_delay), max_delay_(max_delay) {}

  // Records a failure, and returns the delay before the next attempt.
  Duration take_delay() {
    return std::exchange(next_delay_, std::clamp(2 * next_delay_, min_delay_, max_delay_));
  }
  void reset_delay() { next_delay_ = {}; }

  [[nodiscard]] bool has_failure() const { return next_delay_ > Duration::zero(); }
  [[nodiscard]] bool has_max_delay() const { return next_delay_ == max_delay_; }

 private:
  Duration min_delay_;
  Duration max_delay_;
  Duration next_delay_{};
};

}  // namespace ramvol
