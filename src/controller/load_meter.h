// Tells whether the root leader is busy: whether it answers so many requests that it and the nodes
// should save messages at the expense of latency (docs/design/gateway.md). Not thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>

#include "control/control_tuning.h"

namespace ramvol {

class LoadMeter {
 public:
  explicit LoadMeter(std::uint32_t busy_answer_count) : busy_answer_count_(busy_answer_count) {}

  void record_answer(Time now) {
    if (now >= interval_end_time_) {
      previous_answer_count_ = now < interval_end_time_ + kInterval ? answer_count_ : 0;
      interval_end_time_ = now + kInterval;
      answer_count_ = 0;
    }
    if (++answer_count_ >= busy_answer_count_) {
      busy_end_time_ = interval_end_time_ + kInterval;
    }
  }

  [[nodiscard]] bool is_busy(Time now) const { return now < busy_end_time_; }

  // Returns how often a busy leader should read its sessions.
  [[nodiscard]] Duration get_input_interval() const {
    const std::uint32_t answer_count = std::max(answer_count_, previous_answer_count_);
    return std::clamp(std::chrono::floor<std::chrono::milliseconds>(
                          ControlTuning::kMaxBusyInputInterval * answer_count /
                          ControlTuning::kFullLoadAnswersPerSecond) +
                          Duration::zero(),
                      ControlTuning::kMinBusyInputInterval, ControlTuning::kMaxBusyInputInterval);
  }

 private:
  static constexpr Duration kInterval = 1s;

  std::uint32_t busy_answer_count_;  // In one interval.
  std::uint32_t answer_count_ = 0;
  std::uint32_t previous_answer_count_ = 0;
  Time interval_end_time_ = Time::min();
  Time busy_end_time_ = Time::min();
};

}  // namespace ramvol
