// Hands a leadership to another voter, by asking it to campaign once it has the whole log. The
// leader appends nothing meanwhile.
#pragma once

#include "raft/replicator_set.h"

namespace ramvol {

class LeadershipTransfer {
 public:
  LeadershipTransfer(RaftState& state, const ReplicatorSet& replicators);

  [[nodiscard]] bool is_running() const { return successor_id_ != kNoReplica; }

  // With kNoReplica, selects the best voter. Does nothing unless the successor is current.
  void start_transfer(ReplicaId successor_id);

  // The same for the voter on the writer's machine, which saves each write a round trip. Does
  // nothing if that voter is slow, soon after a member has restarted, or while a member needs
  // entries that the successor may have released.
  void follow_writer(ReplicaId successor_id);

  // For a leader that cannot deliver its log: asks the voter with the most of it to campaign now.
  // Does nothing soon after the previous leader has resigned, since the fault is then not that of
  // one node. Unless the responsive followers are a quorum, it asks once in
  // kMinResignationInterval.
  void resign_leadership();

  // Starts a transfer if this node is_much_slower() than at least half of the current voters. After
  // the previous leader has resigned, it does so only once this node has not been slow for
  // kMinResignationInterval, since the load may move with the leadership. With
  // `has_overdue_write` and no slow follower, it resigns instead of delivering its log first.
  void transfer_if_slow(bool has_overdue_write);

  // A writer's attach or renewal has arrived on that connection.
  void record_writer(ConnectionId connection_id) { writer_connection_id_ = connection_id; }
  void record_restart();
  void check_timeout();
  void send_messages();

 private:
  RaftState& state_;
  const ReplicatorSet& replicators_;
  ReplicaId successor_id_{};
  ConnectionId writer_connection_id_{};
  bool has_sent_timeout_now_ = false;
  bool is_resignation_ = false;
  // In running time.
  Duration deadline_{};
  std::optional<Duration> slow_start_time_;  // While this node's delay is high.
  Duration settle_time_{};                   // Follows the last restart that this leader noticed.
};

}  // namespace ramvol
