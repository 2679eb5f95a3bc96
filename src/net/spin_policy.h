// Decides whether the event loop polls for its next event or sleeps (journal/polling.md).
//
// Waking a sleeping core costs more than a whole small write, but polling spends the CPU time of
// the node's jobs. So the loop polls only when the lengths of its recent waits predict a short one.
// Like a branch predictor, it learns patterns: a leader that gets a write every few milliseconds
// polls for the follower's answer, and then sleeps.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace ramvol::net {

class SpinPolicy {
 public:
  explicit SpinPolicy(Duration max_spin) : max_spin_(max_spin) {}

  // Returns how long to poll before sleeping.
  [[nodiscard]] Duration get_spin_duration(Time now) const {
    return now >= resume_time_ && confidences_[history_] >= kSpinConfidence ? max_spin_
                                                                            : Duration::zero();
  }

  // Call it after every wait, whether it polled or slept.
  void record_wait(Duration duration) {
    const bool is_short = duration < max_spin_;
    int& confidence = confidences_[history_];
    confidence = std::clamp(confidence + (is_short ? 1 : -2), 0, kMaxConfidence);
    history_ = (history_ << 1 | (is_short ? 1 : 0)) % confidences_.size();
  }

  // A polling thread is not woken by its event. If it has yielded its core to a busy thread, it
  // waits for that thread's whole time slice. Sleeping for a while then bounds that loss.
  void record_spin(Time end_time, Duration duration) {
    if (const Duration lost_time = duration - max_spin_; lost_time > kMaxLostTime) {
      resume_time_ = end_time + std::min(lost_time * kPenaltyFactor, kMaxPenalty);
    }
  }

 private:
  static constexpr int kSpinConfidence = 3;
  static constexpr int kMaxConfidence = 7;
  static constexpr Duration kMaxLostTime = 500us;
  static constexpr int kPenaltyFactor = 50;
  static constexpr Duration kMaxPenalty = 250ms;

  Duration max_spin_;
  std::size_t history_ = 0;  // One bit for each recent wait, set if it was short.
  std::array<int, 16> confidences_{};
  Time resume_time_{};
};

}  // namespace ramvol::net
