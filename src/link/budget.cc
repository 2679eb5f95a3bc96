#include "link/budget.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace ramvol {

void Budget::set_backlog(Share& share, TrafficClass backlog_class) {
  share.backlog_class = backlog_class;
  if (backlog_class == TrafficClass::kNone) {
    share.granted_bytes = std::min(share.granted_bytes, share.sent_bytes);
  } else if (!std::exchange(share.is_listed, true)) {
    shares_.push_back(&share);
  }
}

void Budget::record_arrival(Share& share, std::uint64_t arrived_bytes) {
  measured_bytes_ += arrived_bytes - std::exchange(share.arrived_bytes, arrived_bytes);
}

Time Budget::grant_bytes(Time now) {
  const auto get_weight = [&](const Share& share) -> std::uint64_t {
    const bool is_bulk = share.backlog_class == TrafficClass::kBulk;
    return share.backlog_class == TrafficClass::kNone ? 0 : is_bulk ? 1 : tuning_.foreground_weight;
  };
  const auto get_open_bytes = [](const Share& share) {
    return std::max({share.granted_bytes, share.sent_bytes, share.arrived_bytes}) -
           share.arrived_bytes;
  };
  std::erase_if(shares_, [&](Share* share) {
    share->is_listed = get_weight(*share) > 0 || share->granted_bytes > share->arrived_bytes;
    return !share->is_listed;
  });
  std::uint64_t total_weight = 0;
  std::uint64_t used_bytes = 0;
  for (const Share* share : shares_) {
    total_weight += get_weight(*share);
    used_bytes += share->is_silent ? 0 : get_open_bytes(*share);
  }
  if (total_weight == 0) {
    return kNever;
  }
  has_had_backlog_ = true;
  const std::uint64_t bytes_per_weight =
      std::max(limit_bytes_ / total_weight,
               divide_rounding_up(std::clamp(limit_bytes_, kPageSize, tuning_.min_grant_bytes),
                                  tuning_.foreground_weight));
  std::vector<Share*> served_shares;
  std::erase_if(shares_, [&](Share* share) {
    const std::uint64_t grant_bytes = bytes_per_weight * get_weight(*share);
    const std::uint64_t open_bytes = get_open_bytes(*share);
    const bool is_served = grant_bytes > 0 && open_bytes <= grant_bytes / 2 &&
                           used_bytes < limit_bytes_ && now >= grant_time_;
    if (is_served || (grant_bytes > 0 && open_bytes > 2 * grant_bytes)) {  // The limit has shrunk.
      share->granted_bytes = share->arrived_bytes + grant_bytes;
    }
    if (is_served) {
      used_bytes += grant_bytes - open_bytes;
      served_shares.push_back(share);
      if (grant_bytes > limit_bytes_) {  // A budget below one grant is spread over time.
        grant_time_ = now + tuning_.target_delay * grant_bytes / limit_bytes_;
      }
    }
    return is_served;
  });
  shares_.insert(shares_.end(), served_shares.begin(), served_shares.end());
  return grant_time_ > now ? grant_time_ : kNever;
}

bool Budget::grow_start_limit() {
  const std::uint64_t start_bytes = std::min(
      {tuning_.start_factor * limit_bytes_, tuning_.start_budget_bytes, tuning_.max_budget_bytes});
  return std::exchange(limit_bytes_, std::max(limit_bytes_, start_bytes)) < start_bytes;
}

// It doubles in each round trip while the link has no queue. Otherwise it grows slowly, and partly
// by a constant, which evens out the processes of one machine.
void Budget::grow_limit(Time ping_time, Time now, double load) {
  if (ping_time < change_time_ || !std::exchange(has_had_backlog_, false)) {
    return;
  }
  const Duration interval = std::min(now - std::exchange(change_time_, now), tuning_.target_delay);
  const std::uint64_t step_bytes = (limit_bytes_ + 2 * tuning_.min_budget_bytes) /
                                   tuning_.growth_divisor * interval / tuning_.target_delay;
  limit_bytes_ += load < tuning_.free_link_load && !has_shrunk_recently(now)
                      ? limit_bytes_
                      : static_cast<std::uint64_t>(static_cast<double>(step_bytes) * (1 - load));
  limit_bytes_ = std::min(limit_bytes_, tuning_.max_budget_bytes);
}

std::uint64_t Budget::get_floor_bytes(Time now) const {
  const std::int64_t doubling_count = (now - loss_time_) / tuning_.floor_doubling_time;
  return std::min(loss_floor_bytes_ << std::clamp<std::int64_t>(doubling_count, 0, 16),
                  tuning_.floor_bytes);
}

void Budget::record_loss(Time now) {
  loss_floor_bytes_ =
      std::max(get_floor_bytes(now) / tuning_.floor_loss_divisor, tuning_.min_budget_bytes);
  loss_time_ = now;
}

// After a sudden loss of capacity, the limit falls at once to about what the link still carries.
void Budget::shrink_limit(Duration duration, Time now) {
  mark_rare_branch("link.shrink_budget");
  const std::uint64_t carried_bytes = measured_bytes_ * tuning_.target_delay / duration;
  limit_bytes_ = std::max(std::min(limit_bytes_ * tuning_.shrink_percent / 100,
                                   2 * carried_bytes + tuning_.floor_bytes),
                          get_floor_bytes(now));
  change_time_ = shrink_time_ = now;
}

}  // namespace ramvol
