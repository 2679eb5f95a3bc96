// One member of one Raft group: its role, its elections, and the dispatch of its messages. It has
// pre-vote, check-quorum, and vote refusal while a leader is known.
//
// Events only change state and note what is due. The owner then applies the committed entries and
// calls send_messages(), so that one pass answers a whole batch of events.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "raft/follower.h"
#include "raft/leader.h"
#include "raft/raft_state.h"

namespace ramvol {

class RaftNode {
 public:
  // Resumes the role that the store records.
  RaftNode(RaftContext& context, ReplicaStore& store);
  RaftNode(const RaftNode&) = delete;
  RaftNode& operator=(const RaftNode&) = delete;
  ~RaftNode();

  RaftState& get_state() { return state_; }
  [[nodiscard]] const RaftState& get_state() const { return state_; }

  // Null in any other role. A candidate is neither.
  Leader* get_leader() { return leader_ ? &*leader_ : nullptr; }
  [[nodiscard]] const Leader* get_leader() const { return leader_ ? &*leader_ : nullptr; }
  Follower* get_follower() { return follower_ ? &*follower_ : nullptr; }

  // Returns kNoReplica unless this replica leads, or has recently received from a leader.
  [[nodiscard]] ReplicaId get_live_leader_id() const;

  // Where the leader's log starts, as last reported. Followers keep their log from there too.
  [[nodiscard]] LogIndex get_leader_base_index() const { return leader_base_index_; }

  void handle_message(Incarnation node, const RaftMessage& message, Bytes trailer, Bytes payload);
  void handle_link_event(Incarnation node, LinkEvent event);

  // Adopts the term and group time that another replica has sent outside a RaftMessage.
  void observe_peer(RaftTerm term, GroupTime group_time);

  void tick(bool is_heartbeat_due);

  // Returns whether no timer can expire before the next heartbeat.
  [[nodiscard]] bool is_quiet() const;

  // Returns when an additional tick is due, or kNever if the periodic ones suffice for now.
  [[nodiscard]] Time get_deadline() const;

  // Returns false if a full link held entries back, so that it should be called again.
  bool send_messages(bool is_memory_short);

  // In dormancy.cc. A dormant replica needs no ticks. Messages and link events end its dormancy.
  [[nodiscard]] bool is_dormant() const { return !dormant_peers_.empty(); }
  // Call it after send_messages(). `is_idle` says whether the volume has no work for this replica.
  void update_dormancy(bool is_idle);
  void end_dormancy();
  // Does so only if the dormancy depends on the heartbeats of `node`.
  void end_dormancy_with(Incarnation node);

 private:
  enum class Candidacy : std::uint8_t { kNone, kPreVote, kVote };

  [[nodiscard]] Member find_sender(Incarnation node, ReplicaId replica_id) const;
  [[nodiscard]] bool can_campaign() const;
  [[nodiscard]] bool is_log_current(const RaftMessage& request) const;

  void reset_election_timer();
  void extend_timeout(Duration extension);
  void step_down(RaftTerm term);
  void follow_leader(const Member& leader, const RaftMessage& message);

  void start_campaign(Candidacy candidacy, std::uint16_t flags = 0);
  void campaign_by_transfer(bool is_resignation);
  void request_vote(const Member& voter);
  void count_vote(ReplicaId voter_id);
  void handle_pre_vote_request(const Member& sender, const RaftMessage& message);
  void send_stored_renewal(RaftMessageType type, const Member& receiver) const;
  void store_received_renewal(const RaftMessage& message, Bytes trailer);
  void handle_vote_request(const Member& sender, const RaftMessage& message);
  void handle_current_message(const Member& sender, const RaftMessage& message, Bytes trailer,
                              Bytes payload);

  void start_dormancy();
  void broadcast_message(RaftMessageType type) const;
  [[nodiscard]] bool is_late_idle_response(const RaftMessage& message) const;

  RaftState state_;
  std::optional<Leader> leader_;
  std::optional<Follower> follower_;
  Candidacy candidacy_ = Candidacy::kNone;
  std::uint16_t request_flags_ = 0;       // Of the current candidacy's requests, repeated ones too.
  bool has_refused_shorter_log_ = false;  // In a pre-vote, since it last followed a leader.
  std::vector<ReplicaId> voter_ids_;      // Those that granted the current candidacy.

  // In running time.
  Duration election_deadline_{};
  Duration leader_live_deadline_{};
  int fast_campaign_count_ = 0;        // Left after the leader's anchor refused a connection.
  bool has_extended_timeout_ = false;  // For a closed link, since the leader was last reported.
  LogIndex leader_base_index_ = 0;

  absl::InlinedVector<Incarnation, 2> dormant_peers_;  // That it has added to NodeHeartbeats.
  Duration dormancy_end_time_{};
  bool is_dormancy_offered_ = false;  // By the leader's latest message.
};

}  // namespace ramvol
