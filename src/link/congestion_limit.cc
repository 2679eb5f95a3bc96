#include "link/congestion_limit.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace ramvol {

// While the link has no queue, the limit grows by what has arrived, as in TCP's slow start.
// Otherwise it grows slowly, and partly by a constant, which evens out the processes of one
// machine.
void CongestionLimit::record_round_trip(Duration round_trip_time, double load, Time now) {
  pong_time_ = now;
  if (std::exchange(is_starting_, false) &&
      round_trip_time < tuning_.target_delay * tuning_.free_link_load) {
    limit_bytes_ = tuning_.start_budget_bytes;
  }
  if (load > 1) {
    return;
  }
  const Duration interval = std::min(now - std::exchange(survey_time_, now), tuning_.target_delay);
  survey_count_ = 0;
  std::uint64_t step_bytes = std::exchange(arrived_bytes_, 0);
  if (load >= tuning_.free_link_load || is_congested(now)) {
    const std::uint64_t slow_step_bytes = (limit_bytes_ + 2 * tuning_.min_budget_bytes) /
                                          tuning_.growth_divisor * interval / tuning_.target_delay;
    step_bytes = std::min(
        step_bytes, static_cast<std::uint64_t>(static_cast<double>(slow_step_bytes) * (1 - load)));
  }
  limit_bytes_ = std::min(limit_bytes_ + step_bytes, tuning_.max_budget_bytes);
}

// After a sudden loss of capacity, the limit falls at once to about what the link still carries.
bool CongestionLimit::record_late_ping(Duration target, Time now) {
  const Duration duration = now - survey_time_;
  if (duration < target) {
    return false;
  }
  if (survey_count_++ >= (is_congested(now) ? 1 : tuning_.survey_count)) {
    mark_rare_branch("link.shrink_budget");
    const std::uint64_t carried_bytes = arrived_bytes_ * tuning_.target_delay / duration;
    limit_bytes_ = std::max(std::min(limit_bytes_ * tuning_.shrink_percent / 100,
                                     2 * carried_bytes + tuning_.floor_bytes),
                            get_floor_bytes(now));
    shrink_time_ = now;
  }
  survey_time_ = now;
  arrived_bytes_ = 0;
  return true;
}

// Without any pong, the link is broken and not full.
void CongestionLimit::record_lost_ping(Time now) {
  if (is_congested(now) && now - tuning_.congestion_memory < pong_time_) {
    loss_floor_bytes_ =
        std::max(get_floor_bytes(now) / tuning_.floor_loss_divisor, tuning_.min_budget_bytes);
    loss_time_ = now;
  }
}

std::uint64_t CongestionLimit::get_floor_bytes(Time now) const {
  const Duration age = now - std::max(loss_time_, now - 16 * tuning_.floor_doubling_time);
  return std::min(loss_floor_bytes_ << (age / tuning_.floor_doubling_time), tuning_.floor_bytes);
}

}  // namespace ramvol
