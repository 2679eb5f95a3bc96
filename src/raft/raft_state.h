// The state of one replica that outlives its role: term, log, configuration, commit index and group
// time. Every mutator commits to the segment before it returns, so whatever a message depends on is
// published before the message is queued.
#pragma once

#include <initializer_list>
#include <optional>

#include "raft/raft_context.h"
#include "raft/read_rounds.h"
#include "segment/replica_store.h"

namespace ramvol {

class RaftState {
 public:
  RaftState(RaftContext& raft_context, ReplicaStore& replica_store);

  [[nodiscard]] ReplicaId get_own_id() const { return store.identity->replica_id; }
  [[nodiscard]] RaftTerm get_term() const { return store.hard_state->term; }
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  // Every committed entry is in the log of every leader that this replica can still follow.
  [[nodiscard]] bool has_entry(LogIndex index, RaftTerm term) const {
    return index <= commit_index_ ||
           (index <= store.log.get_last_index() && store.log.get_term(index) == term);
  }
  // Returns whether a log that cannot shrink may take an entry with `piece_count` pages of payload.
  [[nodiscard]] bool can_hold_payload(std::size_t piece_count) const {
    return piece_count == 0 ||
           store.log.get_node_log_pages() + piece_count <= context.max_held_log_pages;
  }
  // Returns how long the oldest uncommitted entry has been in the log, or zero.
  [[nodiscard]] Duration get_uncommitted_age() const;

  // The latest in the log, committed or not. Quorums are counted in it.
  [[nodiscard]] const Configuration& get_configuration() const { return configuration_; }
  [[nodiscard]] bool is_configuration_applied() const {
    return configuration_index_ <= store.get_applied_index();
  }

  // The level whose rules the next entry will follow: that of the latest kFeatureLevel entry in the
  // log, committed or not. 0 below kGroupFeatureLevel. VolumeState has the applied level.
  [[nodiscard]] std::uint32_t get_log_feature_level() const { return log_feature_level_; }

  void store_election_state(RaftTerm term, ReplicaId voted_for, ReplicaId leader_id);
  void record_contact();  // See HardState::last_contact_time.
  // Records no time gap. The time of a dormant replica is in the future.
  void store_contact_time(Time time);
  [[nodiscard]] Duration get_time_since_contact() const;

  // Reads the clock on every call: a stamp must not predate a pause of this daemon.
  [[nodiscard]] GroupTime get_group_time() const;
  void advance_group_time(GroupTime group_time);
  // The clocks of a dormant group drift apart. A follower's lead would end the attachment whose
  // grant wakes the group, so its messages omit the time from now on, until resume_group_time().
  void suspend_group_time() { suspension_time_ = suspension_time_.value_or(get_group_time()); }
  // Drops what this replica has gained on `leader_time` during a suspension.
  void resume_group_time(GroupTime leader_time);

  void advance_commit_index(LogIndex index) { commit_index_ = std::max(commit_index_, index); }

  void append_entry(const EntryHeader& header, Bytes body, Bytes payload, Time local_time);
  void truncate_after(LogIndex index);

  // Derives the commit index and the configuration from the store, after a recovery or a copy pass.
  void reload_position();

  // A reader first renews after kRenewalInterval. Until a renewal follows, a read counts as one.
  void record_reader(GroupTime read_time) { reader_time_ = read_time; }
  [[nodiscard]] bool has_unrenewed_reader() const;
  // Returns whether group time has advanced while no client could renew, and the ttl has not been
  // restarted since. It has if this replica was long without a quorum, or if it has adopted a time
  // that ran ahead of its own clock: group time follows the fastest member, even a faulty one.
  [[nodiscard]] bool has_time_gap() const;
  // Forgets a gap that was recorded by `time`, at which a quorum had none.
  void clear_time_gap(GroupTime time);
  // Returns whether the volume's ttl has yet to pass on this node's own clock. It is true without
  // a ttl, because the leader may have missed the update that removed it.
  [[nodiscard]] bool has_ttl_left() const;
  // Makes has_ttl_left() count from now. Joins the open transaction.
  void restart_local_ttl();

  // Returns a message from this replica in its current term.
  [[nodiscard]] RaftMessage create_message(RaftMessageType type, const Member& receiver) const;

  // Sends a control message, which may overtake entries. Returns false, and drops the message,
  // while the link to `receiver` is not open.
  bool send_message(const Member& receiver, const RaftMessage& message, Bytes trailer = {}) const;

  static constexpr Duration kMinResignationInterval = 30s;

  RaftContext& context;
  ReplicaStore& store;
  ReadRounds read_rounds;
  bool is_quorum_overdue = false;             // Of a leader. See get_quorum_timeout().
  std::optional<GroupTime> gap_free_time;     // When this leader last found a quorum without a gap.
  Duration min_resignation_time{};            // In running time. See LeadershipTransfer.
  Duration min_uncertain_resignation_time{};  // If the responsive followers are no quorum.

 private:
  void reload_configuration();
  void reload_feature_level();
  [[nodiscard]] bool is_contact_overdue() const;
  [[nodiscard]] bool is_after_renewals(std::optional<GroupTime> time) const;
  [[nodiscard]] GroupTime get_ttl_start_time() const;
  [[nodiscard]] Duration get_skipped_time() const;
  // These three join the segment's open transaction.
  void record_time_skip(Duration skipped_time);
  void record_time_gap();
  void store_ttl_correction(GroupTime gap_time, Duration skipped_time);

  LogIndex commit_index_ = 0;
  Configuration configuration_;
  LogIndex configuration_index_ = 0;
  std::uint32_t log_feature_level_ = 0;
  std::optional<GroupTime> reader_time_;
  std::optional<GroupTime> suspension_time_;
  TtlCorrection ttl_correction_;
};

}  // namespace ramvol
