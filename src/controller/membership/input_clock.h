// The clock of the root leader's timeouts for other nodes. While the leader has unread input, their
// answers may be among it, so that time counts only in part. Not thread-safe.
#pragma once

#include <algorithm>
#include <utility>

#include "base/runtime.h"

namespace ramvol {

class InputClock {
 public:
  // A longer step is a pause of this process.
  static constexpr Duration kMaxStep = 500ms;

  explicit InputClock(Runtime& runtime) : runtime_(runtime) {}

  // Must be called at least every kMaxStep.
  void advance() {
    const Time now = runtime_.get_time();
    const Duration step = std::clamp(now - std::exchange(previous_time_, now), {}, kMaxStep);
    elapsed_ += runtime_.has_unread_control_input() ? step / kBacklogDivisor : step;
  }

  [[nodiscard]] Duration get_elapsed() const { return elapsed_; }
  // Returns when to look again whether get_elapsed() has reached `deadline`.
  [[nodiscard]] Duration get_check_delay(Duration deadline) const {
    return std::max<Duration>(deadline - elapsed_, 10ms);
  }

 private:
  // A leader that never reads all its input must still notice a failure.
  static constexpr int kBacklogDivisor = 4;

  Runtime& runtime_;
  Duration elapsed_{};
  Time previous_time_{};
};

}  // namespace ramvol
