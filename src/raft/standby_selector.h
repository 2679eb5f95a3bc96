// Which followers a leader leaves on standby (journal/design/standby-follower.md).
//
// A commit or a read round needs only a quorum, and at a low rate each message costs its receiver a
// wake-up. So the voters that a quorum does not need get small entries with the next heartbeat, and
// acknowledge them with their own. They get a large entry once it is committed, so that the writer
// waits for one copy and not two. This only delays messages, so safety does not depend on it.
#pragma once

#include <absl/container/inlined_vector.h>

#include "raft/hedge_delay.h"
#include "raft/replicator_set.h"

namespace ramvol {

class StandbySelector {
 public:
  StandbySelector(const ReplicatorSet& replicators, HedgeDelay& hedge_delay)
      : replicators_(replicators), hedge_delay_(hedge_delay) {}

  [[nodiscard]] bool has_selection() const { return remaining_quorum_count_ > 0; }
  [[nodiscard]] bool is_standby(const Replicator& replicator) const {
    return std::ranges::count(standby_ids_, replicator.get_member().replica_id) > 0;
  }
  // Returns the first member that is not on standby, or null.
  [[nodiscard]] const Replicator* find_active_member() const;

  void clear_selection();
  // Call it when a quorum has newly reached `value`.
  void record_quorum(std::uint64_t Progress::* field, std::uint64_t value, Time now);

  // Starts the hedge timer if a quorum is awaited, and stops it otherwise. Clears the selection
  // once the timer has expired.
  void update_hedge_timer(bool is_quorum_awaited, Time now);
  void cancel_hedge() { hedge_time_ = kNever; }
  [[nodiscard]] Time get_hedge_time() const { return hedge_time_; }

 private:
  const ReplicatorSet& replicators_;
  HedgeDelay& hedge_delay_;
  absl::InlinedVector<ReplicaId, 2> standby_ids_;
  int remaining_quorum_count_ = 0;  // Until the next selection.
  Time wait_start_time_ = kNever;   // Of the present wait for a quorum.
  Time hedge_time_ = kNever;
};

}  // namespace ramvol
