// How long the leaders of one node wait for a quorum before they also send to their standbys.
#pragma once

#include <algorithm>

#include "base/tuning.h"

namespace ramvol {

class HedgeDelay {
 public:
  explicit HedgeDelay(const Tuning& tuning) : tuning_(tuning) {}

  // `duration` is the time from a send until a quorum has answered.
  void record_quorum(Duration duration) {
    mean_time_ += (std::min(duration, tuning_.max_hedge_delay) - mean_time_) / kSampleCount;
  }

  [[nodiscard]] Duration get_delay() const {
    return std::clamp(kFactor * mean_time_, tuning_.min_hedge_delay, tuning_.max_hedge_delay);
  }
  [[nodiscard]] bool is_network_slow() const { return mean_time_ >= tuning_.max_hedge_delay / 2; }

 private:
  // Hedges add load, so on a busy node or a slow network they wait for this many mean times.
  static constexpr int kFactor = 4;
  static constexpr int kSampleCount = 16;

  const Tuning& tuning_;
  Duration mean_time_{};
};

}  // namespace ramvol
