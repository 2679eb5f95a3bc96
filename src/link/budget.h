// Divides the bytes that one process may have in flight in one direction among its connections.
//
// A quarter is spread over all of them as standing credit. Those with a backlog get grants in turn.
// Within a class, the tenants get equal parts, however many connections each has.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "link/fair_queue.h"
#include "ramvol/volume_io.h"

namespace ramvol {

class Budget {
 public:
  // One connection's part. The counts are cumulative.
  struct Share {
    std::uint64_t sent_bytes = 0;
    std::uint64_t arrived_bytes = 0;
    std::uint64_t granted_bytes = 0;
    Flow backlog{TrafficClass::kNone};
    bool is_silent = false;  // Then its grant does not count.

    [[nodiscard]] std::uint64_t get_in_flight_bytes() const { return sent_bytes - arrived_bytes; }
    [[nodiscard]] std::uint64_t get_open_bytes() const {
      return std::max(granted_bytes, sent_bytes) - arrived_bytes;
    }
    [[nodiscard]] bool awaits_grant() const {
      return backlog.traffic_class != TrafficClass::kNone && granted_bytes <= arrived_bytes;
    }
    // Returns the part of the budget that no other connection can get.
    [[nodiscard]] std::uint64_t get_used_bytes() const {
      const bool has_grant =
          granted_bytes > arrived_bytes || backlog.traffic_class != TrafficClass::kNone;
      return has_grant && !is_silent ? get_open_bytes() : 0;
    }
  };

  explicit Budget(const FlowTuning& tuning) : tuning_(tuning) {}

  void add_share(Share& share) { shares_.push_back(&share); }
  void remove_share(Share& share) { std::erase(shares_, &share); }
  void set_backlog(Share& share, TrafficClass backlog_class);

  // Returns the value up to which share.sent_bytes may grow.
  [[nodiscard]] std::uint64_t get_credit_limit(const Share& share,
                                               std::uint64_t limit_bytes) const {
    const std::uint64_t standing_bytes = limit_bytes / 4 / shares_.size() / kPageSize * kPageSize;
    return std::max(share.granted_bytes, share.arrived_bytes + standing_bytes);
  }

  // Call it after set_backlog(). Returns when to call both again even if nothing arrives.
  Time grant_bytes(std::uint64_t limit_bytes, Time now);

 private:
  Time grant_to_backlogs(std::uint64_t limit_bytes, Time now);

  const FlowTuning& tuning_;
  std::vector<Share*> shares_;
  // The connections with a backlog, since grant_bytes().
  absl::flat_hash_map<std::pair<TrafficClass, TenantId>, std::int64_t> backlog_counts_;
  FairQueue queue_{0};
  Time grant_time_{};  // The earliest for the next grant.
};

}  // namespace ramvol
