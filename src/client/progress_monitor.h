// Decides from one channel's answers whether its group is stalled or only slow, and when a call
// times out. All times are in running time.
#pragma once

#include <algorithm>
#include <utility>

#include "client/call.h"

namespace ramvol {

// Without a verdict for this long, a channel probes.
inline constexpr Duration kStallTime = 200ms;

class ProgressMonitor {
 public:
  explicit ProgressMonitor(Duration timeout) : timeout_(timeout) {}

  // Returns the time since the latest verdict, or since the channel was last idle.
  [[nodiscard]] Duration get_stall_time(Duration now) const { return now - progress_time_; }
  // Returns whether any member has answered a probe during that time.
  [[nodiscard]] bool has_member_answered() const { return member_answer_time_ > progress_time_; }

  void record_first_call(Duration now) { progress_time_ = now; }
  void record_verdict(Duration now) { progress_time_ = leader_answer_time_ = now; }
  // The write was the oldest open call, and has consumed its sequence number.
  void record_write_verdict(Duration now) { write_verdict_time_ = now; }
  void record_member_answer(Duration now) { member_answer_time_ = now; }
  void record_leader_answer(Duration now) { leader_answer_time_ = now; }

  // Call it in each tick in which the calls wait behind load that is moving. That counts while the
  // leader answers, because a leader without a quorum steps down. Timeouts are deferred only once
  // it has lasted for most of one: the backlog that any fault leaves does not explain a timeout.
  void record_congestion(Duration now) {
    if (now - leader_answer_time_ >= kMaxLeaderAnswerAge) {
      return;
    }
    const Duration gap = now - std::exchange(congestion_time_, now);
    const Duration deferral = timeout_ * 3 / 4;
    congested_duration_ =
        gap < deferral ? congested_duration_ + std::min(gap, kMaxTickGap) : Duration::zero();
    if (congested_duration_ >= timeout_ * 5 / 8) {
      deferral_end_time_ = now + deferral;
    }
  }

  // The target has asked for a retry, so the load may be calls that are repeated in vain.
  void record_refusal() { congested_duration_ = {}; }

  [[nodiscard]] bool is_past_deadline(const Call& call, Duration now) const {
    return now >= std::max(call.deadline, deferral_end_time_);
  }

  // A write does not time out while the writes before it are getting their verdicts.
  [[nodiscard]] bool has_timed_out(const Call& call, Duration now) const {
    return is_past_deadline(call, now) &&
           (call.request.type != RequestType::kWrite || now - write_verdict_time_ >= timeout_);
  }

 private:
  static constexpr Duration kMaxLeaderAnswerAge = 2s;
  static constexpr Duration kMaxTickGap = 100ms;

  Duration timeout_;
  Duration progress_time_{};
  Duration write_verdict_time_{};
  Duration member_answer_time_{};
  Duration leader_answer_time_{};
  Duration congestion_time_{};
  Duration congested_duration_{};  // Since the latest long gap or refusal.
  Duration deferral_end_time_{};
};

}  // namespace ramvol
