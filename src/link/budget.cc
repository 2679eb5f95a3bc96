#include "link/budget.h"

#include <algorithm>
#include <utility>

namespace ramvol {

void Budget::set_backlog(Share& share, TrafficClass backlog_class) {
  share.backlog.traffic_class = backlog_class;
  if (backlog_class == TrafficClass::kNone) {
    share.granted_bytes = std::min(share.granted_bytes, share.sent_bytes);
  } else {
    ++backlog_counts_[{backlog_class, share.backlog.tenant_id}];
  }
}

Time Budget::grant_bytes(std::uint64_t limit_bytes, Time now) {
  if (backlog_counts_.empty()) {
    return kNever;
  }
  const Time next_time = grant_to_backlogs(limit_bytes, now);
  backlog_counts_.clear();
  return next_time;
}

Time Budget::grant_to_backlogs(std::uint64_t limit_bytes, Time now) {
  std::array<std::int64_t, kTrafficClassCount> tenant_counts{};
  for (const auto& [key, count] : backlog_counts_) {
    ++tenant_counts[static_cast<std::size_t>(key.first)];
  }
  std::int64_t total_weight = 0;
  for (std::size_t index = 1; index < kTrafficClassCount; ++index) {
    total_weight += tenant_counts[index] > 0 ? get_weight(static_cast<TrafficClass>(index)) : 0;
  }
  if (tenant_counts[static_cast<std::size_t>(TrafficClass::kOverdue)] > 0) {
    limit_bytes = std::max(limit_bytes, tuning_.overdue_budget_bytes);
  }
  std::uint64_t used_bytes = 0;
  for (const Share* share : shares_) {
    used_bytes += share->get_used_bytes();
  }
  const auto is_available = [&] { return used_bytes < limit_bytes && now >= grant_time_; };
  do {
    for (Share* share : shares_) {
      const TrafficClass traffic_class = share->backlog.traffic_class;
      if (traffic_class == TrafficClass::kNone) {
        continue;
      }
      const std::uint64_t grant_bytes = std::max(
          limit_bytes * get_weight(traffic_class) / total_weight /
              tenant_counts[static_cast<std::size_t>(traffic_class)] /
              std::max<std::int64_t>(backlog_counts_[{traffic_class, share->backlog.tenant_id}], 1),
          std::clamp(limit_bytes, kPageSize, tuning_.min_grant_bytes));
      const std::uint64_t open_bytes = share->get_open_bytes();
      if (open_bytes > 2 * grant_bytes) {  // The limit has shrunk.
        share->granted_bytes = share->arrived_bytes + grant_bytes;
      } else if (open_bytes <= grant_bytes / 2 &&
                 queue_.acquire_turn(share->backlog, grant_bytes - open_bytes, is_available())) {
        share->granted_bytes = share->arrived_bytes + grant_bytes;
        used_bytes += grant_bytes - open_bytes;
        if (grant_bytes > limit_bytes) {  // A limit below one grant is spread over time.
          grant_time_ = now + tuning_.target_delay * grant_bytes / limit_bytes;
        }
      }
    }
  } while (queue_.finish_poll() != TrafficClass::kNone && is_available());
  return grant_time_ > now ? grant_time_ : kNever;
}

}  // namespace ramvol
