// Decides from one channel's answers whether its group is stalled or only slow, and when a call
// times out. All times are in running time.
#pragma once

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

  // Call it while the calls wait behind load that is moving. That defers their timeouts if the
  // leader answers, because a leader without a quorum steps down.
  void record_congestion(Duration now) {
    if (now - leader_answer_time_ < kMaxLeaderAnswerAge) {
      deferral_end_time_ = now + timeout_ * 3 / 4;
    }
  }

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

  Duration timeout_;
  Duration progress_time_{};
  Duration write_verdict_time_{};
  Duration member_answer_time_{};
  Duration leader_answer_time_{};
  Duration deferral_end_time_{};
};

}  // namespace ramvol
