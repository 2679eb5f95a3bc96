// Detects a leader whose heartbeats pass, but whose writes do not, by a fault of its own node.
//
// A write must have waited for seconds, in the log or on its way from the client, or a read for its
// answer. And the node must show a cause: its daemon keeps restarting, or it loses packets to or
// from every other voter while its link carries almost nothing and has no queue. A link that is
// merely full has one, also if other processes fill it.
#pragma once

#include <optional>
#include <vector>

#include "raft/replicator_set.h"

namespace ramvol {

class StallDetector {
 public:
  StallDetector(const RaftState& state, const ReplicatorSet& replicators)
      : state_(state), replicators_(replicators) {}

  // A client's oldest read or write has had no verdict for `wait_time`.
  void record_waiting_call(Duration wait_time, bool is_read);
  // A write has got its verdict, which may be that of a duplicate.
  void end_client_wait() { client_wait_.reset(); }
  // Returns whether check_stall() must run at every tick.
  [[nodiscard]] bool is_active() const { return client_wait_ || measurement_; }
  // Returns whether another voter should lead.
  bool check_stall();
  // Returns whether a write has waited for that long, whatever the cause.
  [[nodiscard]] bool has_overdue_write() const;

 private:
  // Times are in running time.
  struct ClientWait {
    Duration start_time;
    Duration report_time;
    bool is_read;  // Nothing shows when it has ended, so it counts only beside a faulty link.
  };
  struct Measurement {
    FlowController::Totals start_totals;
    Duration busy_time;  // When the link last showed a useful rate, or the start.
    FlowController::Totals busy_totals;
    std::vector<ReplicaId> lossy_ids;
  };

  [[nodiscard]] Duration get_wait_time(bool includes_reads) const;
  [[nodiscard]] bool is_overdue(Duration wait_time) const;
  bool check_link(Duration now);

  const RaftState& state_;
  const ReplicatorSet& replicators_;
  std::optional<ClientWait> client_wait_;
  std::optional<Measurement> measurement_;
};

}  // namespace ramvol
