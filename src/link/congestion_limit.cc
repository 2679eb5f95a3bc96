#include "link/congestion_limit.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace ramvol {

void CongestionLimit::record_arrival(std::uint64_t byte_count) {
  arrived_bytes_ += byte_count;
  if (std::max(loss_time_, drop_time_) + tuning_.loss_memory < pong_time_) {
    floor_bytes_ = std::min(floor_bytes_ + byte_count, tuning_.max_floor_bytes);
  }
}

// While the link has no queue, the limit grows by what has arrived, as in TCP's slow start.
// Otherwise it grows slowly, and partly by a constant, which evens out the processes of one
// machine.
void CongestionLimit::record_round_trip(Duration round_trip_time, Time now) {
  pong_time_ = now;
  base_delay_ = std::min(base_delay_, round_trip_time);
  // The end of one short cut releases several such pongs at once, which count as one.
  if (round_trip_time >= tuning_.silence_timeout && round_trip_time < tuning_.congestion_memory &&
      now - 2 * tuning_.target_delay > retransmission_time_) {
    previous_retransmission_time_ = std::exchange(retransmission_time_, now);
  }
  floor_bytes_ = std::exchange(is_starting_, false) &&
                         round_trip_time < tuning_.target_delay * tuning_.free_link_load
                     ? tuning_.max_floor_bytes
                     : std::min(floor_bytes_ + floor_bytes_ / tuning_.floor_growth_divisor,
                                tuning_.max_floor_bytes);
  // Most of what is in flight on a long path is in no buffer, so the minimum keeps its rate there.
  constexpr int kMaxPathFactor = 8;
  const auto path_factor =
      std::min<Duration::rep>(get_target() / tuning_.target_delay, kMaxPathFactor);
  floor_bytes_ = std::max(floor_bytes_, tuning_.min_budget_bytes * path_factor);
  limit_bytes_ = std::max(limit_bytes_, floor_bytes_);
  const double load =
      to_seconds(round_trip_time - base_delay_) / to_seconds(get_target() - base_delay_);
  if (load > 1) {
    return record_late_ping(now);
  }
  const Duration interval = std::min(now - std::exchange(survey_time_, now), tuning_.target_delay);
  survey_count_ = 0;
  std::uint64_t step_bytes = std::exchange(arrived_bytes_, 0);
  if (load >= tuning_.free_link_load || is_delayed(now)) {
    const std::uint64_t slow_step_bytes = (limit_bytes_ + 2 * tuning_.min_budget_bytes) /
                                          tuning_.growth_divisor * interval / tuning_.target_delay;
    step_bytes = std::min(
        step_bytes, static_cast<std::uint64_t>(static_cast<double>(slow_step_bytes) * (1 - load)));
  }
  limit_bytes_ =
      std::max(std::min(limit_bytes_ + step_bytes, tuning_.max_budget_bytes), floor_bytes_);
}

// After a sudden loss of capacity, the limit falls at once to about what the link still carries.
void CongestionLimit::record_late_ping(Time now) {
  const Duration duration = now - survey_time_;
  if (duration < get_target()) {
    return;
  }
  if (survey_count_++ >= (is_delayed(now) ? 1 : tuning_.survey_count)) {
    mark_rare_branch("link.shrink_budget");
    const std::uint64_t carried_bytes = arrived_bytes_ * tuning_.target_delay / duration;
    limit_bytes_ = std::max(std::min(limit_bytes_ * tuning_.shrink_percent / 100,
                                     2 * carried_bytes + tuning_.min_grant_bytes),
                            floor_bytes_);
    onset_time_ = shrink_time_ + tuning_.onset_interval < now ? now : onset_time_;
    shrink_time_ = now;
  }
  survey_time_ = now;
  arrived_bytes_ = 0;
  is_survey_due_ = limit_bytes_ > floor_bytes_ || floor_bytes_ < tuning_.max_floor_bytes;
}

// The lost pings of a process with one connection are seconds apart, so it would hand whole writes
// to TCP for that long. This is no saturation: a path that drops only large packets looks the same.
void CongestionLimit::record_dropped_payload(Time now) {
  constexpr std::uint64_t kMaxBytesAfterDrop = 8 * kKiB;
  if (survey_count_ > tuning_.survey_count) {  // No round trip has been in time since.
    mark_rare_branch("link.drop_budget");
    limit_bytes_ = floor_bytes_ = std::min(floor_bytes_, kMaxBytesAfterDrop);
    drop_time_ = now;
  }
}

// It takes only the first step, which leaves a healthy link usable.
void CongestionLimit::record_unattributed_loss(Time now) {
  if (is_delayed(now)) {
    floor_bytes_ = std::min(
        floor_bytes_,
        std::max(tuning_.max_floor_bytes / tuning_.floor_loss_divisor, tuning_.min_budget_bytes));
  }
}

// If no other ping was answered meanwhile, this machine has stalled, or its link is broken. With
// few peers, answers are too rare to show that quickly.
void CongestionLimit::record_lost_ping(std::size_t peer_count, Time now) {
  const Duration answer_interval = std::max<Duration>(
      tuning_.silence_timeout / 2, tuning_.congestion_memory / static_cast<int>(peer_count));
  if (is_delayed(now) && now - answer_interval < pong_time_ &&
      now - tuning_.silence_timeout > loss_time_) {
    previous_loss_time_ = std::exchange(loss_time_, now);
    // TCP soon repeats a ping that a full buffer has dropped. A peer that has failed answers much
    // later or never, and such failures alone must not leave a healthy link at its minimum. Nor
    // must one short cut, so that needs two repeated pings.
    const std::uint64_t min_bytes = now - tuning_.congestion_memory < previous_retransmission_time_
                                        ? tuning_.min_budget_bytes
                                        : std::min(floor_bytes_, tuning_.initial_budget_bytes);
    floor_bytes_ = std::max(floor_bytes_ / tuning_.floor_loss_divisor, min_bytes);
  }
}

}  // namespace ramvol
