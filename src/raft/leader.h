// A replica's side of log replication while it leads one term, in one daemon.
//
// A restarted leader builds a new Leader for the same term. That is safe because an entry is in the
// segment before any byte of it is sent, and because the new Leader serves nothing before its own
// no-op commits. See docs/warm-restart.md.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "raft/progress.h"
#include "raft/raft_state.h"

namespace ramvol {

class Leader {
 public:
  explicit Leader(RaftState& state);

  // Unique on this node, across restarts.
  [[nodiscard]] std::uint64_t get_leadership_id() const { return leadership_id_; }
  [[nodiscard]] std::span<const Progress> get_progresses() const { return progresses_; }

  // Returns whether the no-op is applied, so that the state holds every committed entry.
  [[nodiscard]] bool is_serving() const {
    return no_op_index_ != 0 && state_.store.get_applied_index() >= no_op_index_;
  }

  // Returns whether the log has space for an entry with `piece_count` pages of payload.
  [[nodiscard]] bool can_append(std::size_t piece_count) const;

  // Returns whether a quorum takes entries.
  [[nodiscard]] bool can_commit() const;

  // Returns whether uncommitted entries wait for their turn on every link that a quorum could use.
  [[nodiscard]] bool is_quorum_waiting() const;

  // Returns whether entries with a payload should wait for a member that is falling behind.
  [[nodiscard]] bool is_throttled() const;

  // Sets the entry's term and stamp, and returns its index.
  LogIndex append_entry(EntryHeader header, Bytes body, Bytes payload);

  void reconfigure(std::uint64_t intent_id, std::span<const Member> target);

  // Stops appending, and asks `successor` (or the best voter) to campaign once it has the whole
  // log.
  void transfer_leadership(ReplicaId successor);

  // Transfers the leadership to the voter on the writer's machine, which saves each write a round
  // trip. Does nothing unless that voter is current, soon after a member has restarted, or while
  // a member needs entries that the successor may have released.
  void follow_writer(ReplicaId successor);

  void handle_append_response(const RaftMessage& message);
  void handle_read_request(const RaftMessage& message);
  void handle_link_event(Incarnation node, LinkEvent event);

  // Sends all entries directly for a while, including those that were relayed and are unanswered.
  void suspend_relay();

  void tick(bool is_heartbeat_due);

  // Returns whether nothing is due before the next heartbeat.
  [[nodiscard]] bool is_quiet() const;

  // True once a majority was silent for an election timeout, or an uncommitted payload is corrupt.
  [[nodiscard]] bool must_step_down() const { return must_step_down_; }

  // Commits what a quorum has stored.
  void advance_commit_index();

  // Appends what is due, confirms reads and sends. Returns false if a full link held entries back.
  bool send_messages(bool is_memory_short);

  // Returns when send_messages() must run even if no event arrives, or kNever.
  [[nodiscard]] Time get_hedge_time() const { return hedge_time_; }

  // Returns the index through which no member needs the log. If `is_memory_short`, members that are
  // silent, copying or unable to store are not considered.
  [[nodiscard]] LogIndex get_releasable_index(bool is_memory_short) const;

 private:
  Progress* find_progress(ReplicaId replica_id);
  void update_progresses();

  // Returns the highest value that a quorum has reached. This replica's own is `own_value`.
  [[nodiscard]] std::uint64_t get_quorum_value(std::uint64_t Progress::* field,
                                               std::uint64_t own_value) const;
  template <typename Predicate>
  [[nodiscard]] bool has_quorum(const Predicate& predicate) const;

  void handle_copy_progress(Progress& progress, const RaftMessage& message);
  void handle_rejection(Progress& progress, const RaftMessage& message);
  void handle_match(Progress& progress, LogIndex match_index);
  void add_credit(Progress& progress, std::uint64_t stored_pages);

  void clear_standbys();
  // Call it when a quorum has newly reached `value`.
  void record_quorum(std::uint64_t Progress::* field, std::uint64_t value);
  [[nodiscard]] bool is_group_steady() const;
  // Starts the hedge timer if a commit or a read round is awaited, and stops it otherwise.
  bool is_hedge_due();
  void update_deferrals(bool is_memory_short);

  void update_relay(Progress& progress, bool may_defer);
  // Returns false if the member's next entries are to be sent directly.
  bool relay_entries(Progress& progress);
  void request_relay(const Member& relay, Progress& progress, LogIndex last_index);

  void advance_membership();
  void advance_transfer();
  void confirm_reads();

  [[nodiscard]] RaftMessage create_leader_message(RaftMessageType type,
                                                  const Member& receiver) const;
  [[nodiscard]] RaftMessage create_append(const Progress& progress) const;
  [[nodiscard]] const Member& select_copy_source(const Progress& target) const;
  bool acquire_turn(Progress& progress, ConnectionId connection_id) const;
  bool send_to_member(Progress& progress);
  bool send_entries(Progress& progress);
  void send_heartbeat(Progress& progress);

  RaftState& state_;
  std::uint64_t leadership_id_;
  LogIndex no_op_index_ = 0;
  std::vector<Progress> progresses_;  // Every member of the latest configuration except this one.
  Member own_member_;
  bool must_step_down_ = false;
  LogIndex corrupt_index_ = 0;  // A committed entry that cannot be sent, and must leave the log.

  int quorums_until_selection_ = 0;  // Zero while no member is on standby.
  Time wait_start_time_ = kNever;    // Of the present wait for a quorum.
  Time hedge_time_ = kNever;
  Duration relay_resume_time_{};  // In running time.

  Duration settle_time_{};  // In running time. Follows the last restart that this leader noticed.
  ReplicaId successor_id_{};
  Duration transfer_deadline_{};
  bool has_sent_timeout_now_ = false;
};

// This replica satisfies every predicate, but counts only while it is a voter.
template <typename Predicate>
bool Leader::has_quorum(const Predicate& predicate) const {
  return state_.get_configuration().has_quorum([&](const Member& member) {
    return member.replica_id == state_.get_own_id() ||
           std::ranges::any_of(progresses_, [&](const Progress& progress) {
             return progress.member.replica_id == member.replica_id && predicate(progress);
           });
  });
}

}  // namespace ramvol
