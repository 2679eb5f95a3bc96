// A replica's side of log replication while it leads one term, in one daemon. It alone appends and
// commits; its parts only read the RaftState.
//
// A restarted leader builds a new Leader for the same term. That is safe because an entry is in the
// segment before any byte of it is sent, and because the new Leader serves nothing before its own
// no-op commits. See docs/warm-restart.md.
#pragma once

#include <span>

#include "raft/copy_log.h"
#include "raft/follower_reads.h"
#include "raft/follower_set.h"
#include "raft/leadership_transfer.h"
#include "raft/renewal_rounds.h"
#include "raft/replicator_set.h"
#include "raft/stall_detector.h"
#include "raft/standby_selector.h"

namespace ramvol {

class Leader {
 public:
  // The free pages with which can_append() has space for any batch.
  static constexpr std::uint64_t kMaxRequiredPages =
      LogStore::kIndexMarginPages + 2 * kMaxBatchBytes / kPageSize + kMaxBatchExtents;

  explicit Leader(RaftState& state);
  Leader(const Leader&) = delete;
  Leader& operator=(const Leader&) = delete;

  // Unique on this node, across restarts.
  [[nodiscard]] std::uint64_t get_leadership_id() const { return leadership_id_; }
  [[nodiscard]] const ReplicatorSet& get_replicators() const { return replicators_; }

  // Returns whether the no-op is applied, so that the state holds every committed entry.
  [[nodiscard]] bool is_serving() const {
    return no_op_index_ != 0 && state_.store.get_applied_index() >= no_op_index_;
  }

  // Returns whether the log has space for an entry with `piece_count` pages of payload.
  [[nodiscard]] bool can_append(std::size_t piece_count) const;

  // Returns whether a quorum takes entries.
  [[nodiscard]] bool can_commit() const;

  // Returns the nodes of the other voters that take entries.
  [[nodiscard]] FollowerSet get_usable_followers() const;
  // Returns whether uncommitted entries wait for their turn on every link that a quorum could use.
  [[nodiscard]] bool is_quorum_waiting() const;

  // Returns whether entries with a payload should wait for a member that is falling behind.
  [[nodiscard]] bool is_throttled() const;
  // Returns whether a member has an unrenewed reader, or a time gap that no quorum contradicts.
  [[nodiscard]] bool must_restart_ttl() const;
  // Returns whether a quorum has answered `round` with no time gap and no ttl left.
  [[nodiscard]] bool is_ttl_end_confirmed(std::uint64_t round) const;

  // Returns the stamp that an entry would get now. It never decreases, even if the clock does.
  [[nodiscard]] GroupTime get_next_stamp() const;
  // Sets the entry's term, stamp and kIsRenewed, and returns its index.
  LogIndex append_entry(EntryHeader header, Bytes body, Bytes payload);

  [[nodiscard]] bool is_renewal_confirmed(RenewalVersion version) const {
    return renewals_.is_confirmed(version);
  }

  void reconfigure(std::uint64_t intent_id, std::span<const Member> target);

  // See LeadershipTransfer.
  void transfer_leadership(ReplicaId successor) { transfer_.start_transfer(successor); }
  void follow_writer(ReplicaId successor) { transfer_.follow_writer(successor); }
  void record_writer(ConnectionId connection_id) { transfer_.record_writer(connection_id); }

  void end_client_wait() { stall_detector_.end_client_wait(); }
  void record_waiting_call(Duration wait_time, bool is_read) {
    stall_detector_.record_waiting_call(wait_time, is_read);
  }

  void handle_append_response(const RaftMessage& message);
  void handle_renewal_response(const RaftMessage& message);
  void handle_read_request(const RaftMessage& message);
  void handle_relay_refusal();
  void handle_link_event(Incarnation node, LinkEvent event);

  void tick(bool is_heartbeat_due);

  // Returns whether nothing is due before the next heartbeat.
  [[nodiscard]] bool is_quiet() const;

  // Returns whether all members are current voters, and only heartbeats are due.
  [[nodiscard]] bool may_become_dormant() const;
  // Overwrites the time of each member's latest response.
  void set_response_times(Duration time);
  void schedule_heartbeats();

  // True once a majority was silent for an election timeout, or an uncommitted payload is corrupt.
  [[nodiscard]] bool must_step_down() const { return must_step_down_; }

  // Returns the last entry that this replica keeps when it steps down in its term. It drops the
  // later ones if one is corrupt, which would keep it from voting for any intact log, or if their
  // memory is needed. Only this Leader could have counted its copies of them, and it has not.
  [[nodiscard]] LogIndex get_last_kept_index() const;

  // Commits what a quorum has stored, up to `max_index`.
  void advance_commit_index(LogIndex max_index);

  // Appends what is due, confirms reads and sends. Returns false if a full link held entries back.
  bool send_messages(bool is_memory_short);

  // Returns when send_messages() must run even if no event arrives, or kNever.
  [[nodiscard]] Time get_hedge_time() const { return standbys_.get_hedge_time(); }

  // Returns the index through which no member needs the log. If `is_memory_short`, members that are
  // silent, copying or unable to store are not considered.
  [[nodiscard]] LogIndex get_releasable_index(bool is_memory_short) const;

 private:
  // Unlike in ReplicatorSet::has_quorum(), this replica counts only if `counts_self`.
  [[nodiscard]] bool has_responsive_quorum(
      bool counts_self, absl::FunctionRef<bool(const Progress&)> predicate) const;
  void refute_time_gaps();
  [[nodiscard]] bool is_feature_level_due() const;
  LogIndex append_feature_level();
  [[nodiscard]] bool can_change_configuration() const;
  void advance_membership();
  void check_payload(LogIndex index);
  void confirm_reads();
  void update_deferrals(bool is_memory_short);

  RaftState& state_;
  std::uint64_t leadership_id_;
  LogIndex no_op_index_ = 0;
  LogIndex quorum_index_ = 0;  // Of this term. It exceeds the commit index while that is held back.
  LogIndex corrupt_index_ = 0;  // A committed entry that cannot be sent, and must leave the log.
  bool must_step_down_ = false;
  bool has_corrupt_tail_ = false;  // An uncommitted payload is corrupt.
  bool is_memory_short_ = false;   // At the last send_messages().
  // The round that asks whether a quorum has no time gap, and the time of its request.
  std::optional<std::pair<std::uint64_t, GroupTime>> gap_round_;
  ReplicatorSet replicators_{state_};
  StandbySelector standbys_{replicators_, state_.context.hedge_delay};
  RenewalRounds renewals_{state_, replicators_, standbys_};
  CopyLogCoordinator copy_logs_{state_, replicators_};
  FollowerReads follower_reads_;
  LeadershipTransfer transfer_{state_, replicators_};
  StallDetector stall_detector_{state_, replicators_};
};

}  // namespace ramvol
