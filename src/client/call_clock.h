// The time in which one channel's calls time out, and the time since its group last answered. All
// arguments are in running time.
#pragma once

#include <algorithm>
#include <utility>

#include "base/tuning.h"
#include "client/call.h"

namespace ramvol {

// A call does not time out while it waits in a queue that moves. That counts only up to the
// leader's latest answer, because a leader without a quorum steps down.
class CallClock {
 public:
  explicit CallClock(Duration timeout) : timeout_(timeout) {}

  // Returns the time since the latest verdict, or since the channel was last idle.
  [[nodiscard]] Duration get_stall_time(Duration now) const { return now - progress_time_; }
  [[nodiscard]] Duration get_answer_age(Duration now) const { return now - leader_answer_time_; }
  // Returns whether any member has answered a probe during that time.
  [[nodiscard]] bool has_member_answered() const { return member_answer_time_ > progress_time_; }

  void record_first_call(Duration now) {
    progress_time_ = leader_answer_time_ = now;
    congested_time_ = {};
  }
  void record_verdict(Duration now) { progress_time_ = now; }
  // The write was the oldest open call, and has consumed its sequence number.
  void record_write_verdict(Duration now) { write_verdict_time_ = get_time(now); }
  // The read has made room for one that has waited.
  void record_read_verdict(Duration now) { read_verdict_time_ = get_time(now); }
  void record_member_answer(Duration now) { member_answer_time_ = now; }
  // Answers are rare on a congested link, so the client's own measurement covers the time between.
  void record_tick(Duration now, bool is_link_congested) {
    const Duration previous_time = std::max(std::exchange(tick_time_, now), leader_answer_time_);
    congested_time_ += is_link_congested ? now - previous_time : Duration::zero();
  }
  // The calls are sent again, so the time up to the next answer was no wait in a queue. Only the
  // time at this target counts, and half of that at the previous one: a series comes from faults.
  void record_new_target() {
    discarded_queue_time_ = std::exchange(target_queue_time_, queue_time_);
    has_new_target_ = true;
    ++target_count_;
  }
  // With a moving queue, no call times out within `grace_time`. Otherwise there is none.
  void record_leader_answer(Duration now, std::optional<Duration> grace_time) {
    const Duration previous_time = std::exchange(leader_answer_time_, now);
    const Duration congested_time = std::exchange(congested_time_, {});
    const bool has_new_target = std::exchange(has_new_target_, false);
    if (!grace_time) {
      return;
    }
    const bool was_moving = std::exchange(moving_time_, now) == previous_time &&
                            now - previous_time < kMaxAnswerInterval;
    if (!has_new_target) {
      queue_time_ += was_moving ? now - previous_time : congested_time;
    }
    grace_time_ = *grace_time;
  }

  [[nodiscard]] CallTime get_time(Duration now) const { return {now, queue_time_, target_count_}; }
  // A call that is refused again and again does not wait for any queue.
  void record_refusal(Call& call) const { call.time = get_time(call.time.start_time); }
  [[nodiscard]] bool is_past_deadline(const Call& call, Duration now) const {
    return now - call.time.start_time >= timeout_;
  }
  // A call does not time out while those for which it waits are getting their verdicts.
  // Any fault leaves a short backlog, and can look like saturation for a moment. That defers a
  // timeout only within the failover bound.
  bool check_timeout(Call& call, Duration now) {
    CallTime& time = get_start_time(call);
    const Duration age = now - time.start_time;
    if (age >= timeout_ + client_tuning::kMaxTimeoutGrace && !time.is_deferred) {
      if (!is_in_queue(time, now)) {
        return true;
      }
      time.is_deferred = true;
    }
    const Duration queue_time = queue_time_ - time.queue_time;
    const Duration grace_time = queue_time > client_tuning::kMinQueueTime ? timeout_
                                : queue_time > Duration::zero()           ? grace_time_
                                                                          : Duration::zero();
    return age >= timeout_ && now - moving_time_ >= grace_time;
  }
  [[nodiscard]] Duration get_wait_time(Call& call, Duration now) {
    return now - get_start_time(call).start_time;
  }

 private:
  static constexpr Duration kMaxAnswerInterval = 3 * client_tuning::kMaxProbeInterval;

  // The time since the leader's latest answer may be an outage, so it does not count.
  [[nodiscard]] bool is_in_queue(const CallTime& time, Duration now) const {
    const Duration target_start = std::max(time.queue_time, target_queue_time_);
    const Duration previous_start = std::max(time.queue_time, discarded_queue_time_);
    const Duration queue_time = queue_time_ - target_start + (target_start - previous_start) / 2;
    return queue_time > client_tuning::kMinQueueTime && now - moving_time_ < kMaxAnswerInterval &&
           target_count_ - time.target_count <= client_tuning::kMaxDeferredTargetCount;
  }

  [[nodiscard]] CallTime& get_start_time(Call& call) {
    CallTime& verdict_time = call.request.type == RequestType::kWrite ? write_verdict_time_
                             : call.has_waited                        ? read_verdict_time_
                                                                      : call.time;
    return verdict_time.start_time > call.time.start_time ? verdict_time : call.time;
  }

  Duration timeout_;
  Duration queue_time_{};  // The total between consecutive answers that found the queue moving.
  Duration moving_time_ = -timeout_;  // Of the latest such answer.
  Duration target_queue_time_{};      // The total at the latest record_new_target().
  Duration discarded_queue_time_{};   // At the one before.
  std::uint64_t target_count_ = 0;    // The calls of record_new_target().
  bool has_new_target_ = false;
  Duration grace_time_{};
  Duration tick_time_{};
  Duration congested_time_{};  // Since leader_answer_time_.
  Duration progress_time_{};
  CallTime write_verdict_time_;
  CallTime read_verdict_time_;
  Duration member_answer_time_{};
  Duration leader_answer_time_{};
};

}  // namespace ramvol
