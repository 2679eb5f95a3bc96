// The deadline of one channel's calls, and the time since its group last answered. All arguments
// are in running time.
#pragma once

#include <algorithm>
#include <utility>

#include "base/tuning.h"
#include "client/call.h"

namespace ramvol {

// A call fails at its timeout unless its group makes progress: the leader answers, and payloads
// move in the queue in which the call waits (docs/design/renewals.md).
//
// Any fault leaves a short backlog. So a call outlasts the failover bound only if it has spent
// kMinQueueTime in such a queue by then for each of its reconnections, and twice the time since its
// last progress. From there on it waits until the progress stops.
class CallClock {
 public:
  explicit CallClock(Duration timeout) : timeout_(timeout) {}

  // Returns the time since the latest verdict, or since the channel was last idle.
  [[nodiscard]] Duration get_stall_time(Duration now) const {
    return std::max(now - std::max(verdict_time_, wait_end_time_), Duration::zero());
  }
  [[nodiscard]] Duration get_answer_age(Duration now) const { return now - leader_answer_time_; }
  // Returns whether any member has answered a probe during that time.
  [[nodiscard]] bool has_member_answered() const { return member_answer_time_ > verdict_time_; }

  void record_first_call(Duration now) { verdict_time_ = leader_answer_time_ = now; }
  // The group need not answer the latest call before `time`.
  void set_wait_end_time(Duration time) { wait_end_time_ = time; }
  void record_verdict(Duration now) { verdict_time_ = now; }
  // The write was the oldest open call, and has consumed its sequence number.
  void record_write_verdict(Duration now) { write_verdict_time_ = get_time(now); }
  // The read has made room for one that has waited.
  void record_read_verdict(Duration now) { read_verdict_time_ = get_time(now); }
  void record_member_answer(Duration now) { member_answer_time_ = now; }
  // The calls are sent again, so the time up to the next answer was no wait in a queue.
  void record_new_target() {
    was_queue_moving_ = false;
    ++target_count_;
  }
  // A queue counts as moving for seconds after its last transfer. That time is progress only once
  // a further transfer has followed, which `has_recent_transfer` shows.
  void record_leader_answer(Duration now, bool is_queue_moving, bool has_recent_transfer = true) {
    leader_answer_time_ = now;
    if (std::exchange(was_queue_moving_, is_queue_moving) && is_queue_moving &&
        now - progress_time_ < kMaxAnswerInterval) {
      unconfirmed_time_ += now - progress_time_;
    } else {
      unconfirmed_time_ = {};
    }
    queue_time_ += has_recent_transfer ? std::exchange(unconfirmed_time_, {}) : Duration::zero();
    progress_time_ = is_queue_moving ? now : progress_time_;
  }

  [[nodiscard]] CallTime get_time(Duration now) const { return {now, queue_time_, target_count_}; }
  // A call that is refused again and again does not wait for any queue.
  void record_refusal(Call& call) const { call.time = get_time(call.time.start_time); }
  [[nodiscard]] bool is_past_deadline(const Call& call, Duration now) const {
    return now - call.time.start_time >= timeout_;
  }
  // A call does not time out while those for which it waits are getting their verdicts.
  // Progress counts only if `is_attachment_live`.
  bool check_timeout(Call& call, Duration now, bool is_attachment_live = true) {
    CallTime& time = get_start_time(call);
    const Duration age = now - time.start_time;
    const Duration queue_time = is_attachment_live ? queue_time_ - time.queue_time : Duration{};
    if (age >= timeout_ + client_tuning::kMaxTimeoutGrace && !time.is_deferred) {
      const std::uint64_t target_count = target_count_ - time.target_count;
      if (target_count > client_tuning::kMaxDeferredTargetCount ||
          queue_time < std::max(static_cast<int>(target_count), 1) * client_tuning::kMinQueueTime ||
          queue_time < 2 * (now - progress_time_) || get_answer_age(now) >= kMaxAnswerInterval) {
        return true;
      }
      time.is_deferred = true;
    }
    // The time in a queue starts with the second answer, so the first one earns the grace alone.
    const bool has_progress =
        queue_time > Duration::zero() || (is_attachment_live && was_queue_moving_ &&
                                          get_answer_age(now) < client_tuning::kMaxProbeInterval);
    // The wait after the last progress is shorter than the timeout, because a leader still answers
    // for RaftContext::get_quorum_timeout() after it has lost its quorum.
    return age >= timeout_ &&
           (!has_progress || now - progress_time_ >= timeout_ - client_tuning::kMaxTimeoutGrace);
  }
  [[nodiscard]] Duration get_wait_time(Call& call, Duration now) {
    return now - get_start_time(call).start_time;
  }

 private:
  static constexpr Duration kMaxAnswerInterval = 3 * client_tuning::kMaxProbeInterval;

  [[nodiscard]] CallTime& get_start_time(Call& call) {
    CallTime& verdict_time = call.request.type == RequestType::kWrite ? write_verdict_time_
                             : call.has_waited                        ? read_verdict_time_
                                                                      : call.time;
    return verdict_time.start_time > call.time.start_time ? verdict_time : call.time;
  }

  Duration timeout_;
  Duration queue_time_{};  // The total between consecutive answers that found the queue moving.
  Duration progress_time_ = -timeout_;  // Of the latest such answer.
  Duration unconfirmed_time_{};         // Not yet in queue_time_.
  bool was_queue_moving_ = false;       // At the latest answer of the current target.
  std::uint64_t target_count_ = 0;      // The calls of record_new_target().
  Duration verdict_time_{};
  Duration wait_end_time_{};
  CallTime write_verdict_time_;
  CallTime read_verdict_time_;
  Duration member_answer_time_{};
  Duration leader_answer_time_{};
};

}  // namespace ramvol
