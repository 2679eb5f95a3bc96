// The bytes that may be in flight on all connections of one process together, in one direction.
//
// A quarter is spread over all connections as standing credit. The rest goes to those with a
// backlog, in turn. The limit follows the queueing delay of the machine's link.
#pragma once

#include <algorithm>
#include <vector>

#include "base/tuning.h"
#include "ramvol/volume_io.h"
#include "wire/flow_messages.h"

namespace ramvol {

class Budget {
 public:
  // One connection's part. The counts are cumulative.
  struct Share {
    std::uint64_t sent_bytes = 0;
    std::uint64_t arrived_bytes = 0;
    std::uint64_t granted_bytes = 0;
    TrafficClass backlog_class{};
    bool is_silent = false;  // Then its grant does not count.
    bool is_listed = false;  // It has a backlog, or granted bytes that have not arrived.
  };

  explicit Budget(const FlowTuning& tuning)
      : tuning_(tuning), limit_bytes_(tuning.initial_budget_bytes) {}

  // Returns the value up to which sent_bytes may grow.
  [[nodiscard]] std::uint64_t get_limit(const Share& share, std::size_t share_count) const {
    const std::uint64_t standing_bytes = limit_bytes_ / 4 / share_count;
    return std::max(share.granted_bytes,
                    share.arrived_bytes + standing_bytes / kPageSize * kPageSize);
  }

  [[nodiscard]] std::uint64_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] bool has_shrunk_recently(Time now) const {
    return now - tuning_.congestion_memory < shrink_time_;
  }

  void set_backlog(Share& share, TrafficClass backlog_class);
  void record_arrival(Share& share, std::uint64_t arrived_bytes);
  void remove_share(Share& share) { std::erase(shares_, &share); }
  // Returns when it should be called again even if nothing arrives.
  Time grant_bytes(Time now);

  // Returns whether the limit has grown.
  bool grow_start_limit();
  // For a round trip that began at `ping_time`, and took `load` times its target, at most 1.
  void grow_limit(Time ping_time, Time now, double load);
  // A packet was lost while the link was congested.
  void record_loss(Time now);
  // Call shrink_limit() once the link has been congested for `duration` after start_measurement().
  void start_measurement() { measured_bytes_ = 0; }
  void shrink_limit(Duration duration, Time now);

 private:
  [[nodiscard]] std::uint64_t get_floor_bytes(Time now) const;

  const FlowTuning& tuning_;
  std::uint64_t limit_bytes_;
  std::vector<Share*> shares_;  // The listed ones, from the least recently served.
  std::uint64_t measured_bytes_ = 0;
  bool has_had_backlog_ = false;  // Since change_time_.
  Time change_time_{};
  Time shrink_time_ = Time::min();
  std::uint64_t loss_floor_bytes_ = tuning_.floor_bytes;  // As of loss_time_.
  Time loss_time_{};
  Time grant_time_{};  // The earliest for the next grant.
};

}  // namespace ramvol
