// A leader's exchange with one other member: it sends entries and heartbeats, and tracks the
// responses. It never changes the RaftState.
#pragma once

#include <absl/functional/function_ref.h>

#include "raft/lag_throttle.h"
#include "raft/link_lag.h"
#include "raft/progress.h"
#include "raft/relay_route.h"

namespace ramvol {

class Replicator {
 public:
  struct CopySource {
    Member member;
    Address leader_address;
  };
  using CopySourceFinder = absl::FunctionRef<CopySource()>;

  Replicator(const RaftState& state, const Member& member);

  [[nodiscard]] const Progress& get_progress() const { return progress_; }
  [[nodiscard]] const Member& get_member() const { return progress_.member; }
  void set_member(const Member& member) { progress_.member = member; }

  // Returns whether it is a voter that takes entries at once.
  [[nodiscard]] bool is_steady() const;
  // Returns whether nothing is due before the next heartbeat.
  [[nodiscard]] bool is_quiet() const;
  [[nodiscard]] LogIndex get_streamed_index() const {
    return progress_.mode == Progress::Mode::kStream && progress_.is_responsive(state_->context)
               ? next_index_ - 1
               : 0;
  }
  [[nodiscard]] bool is_throttling() const;
  [[nodiscard]] bool is_throttle_exhausted() const {
    return throttle_.is_exhausted() && is_throttling();
  }
  // Returns the index after which it needs the log, or nothing if the log is not kept for it.
  [[nodiscard]] std::optional<LogIndex> get_retained_index(bool is_memory_short) const;

  // Call it after each append to the leader's log.
  void record_append();
  // The member's reads wait for the entries up to `read_index`, so those are not deferred.
  void record_read(LogIndex read_index) { read_index_ = read_index; }

  // Returns the index of an entry that the member could not store, if there is one.
  std::optional<LogIndex> handle_response(const RaftMessage& message);
  void record_renewal(RenewalVersion version) {
    progress_.renewal_version = std::max(progress_.renewal_version, version);
  }
  void set_response_time(Duration time) { progress_.response_time = time; }
  void handle_link_event(LinkEvent event);
  void handle_relay_refusal() { relay_.suspend(state_->context.get_running_time()); }
  void tick(bool is_heartbeat_due);

  // Decides whether the member's entries wait for a heartbeat, and whether they may be relayed.
  // Returns whether either is so.
  bool update_deferral(bool is_standby, bool may_relay);

  // `relay` is the member in the quorum, or null. From `urgent_index` on, no responsive member was
  // sent the entries. Returns false if a full link held entries back.
  bool send_messages(const Replicator* relay, LogIndex urgent_index,
                     CopySourceFinder find_copy_source);

 private:
  void handle_copy_report(const CopyReport& report, std::uint32_t copied_page_count);
  std::optional<LogIndex> handle_rejection(const AppendRejection& rejection, bool cannot_store);
  void handle_match(LogIndex match_index);
  void update_link_lag();
  void record_advance(std::uint64_t stored_pages);

  [[nodiscard]] RaftMessage create_append(const Append& append) const;
  [[nodiscard]] Append describe_position() const;
  [[nodiscard]] bool is_commit_overdue() const;
  [[nodiscard]] TrafficClass select_traffic_class(LogIndex urgent_index) const;
  bool acquire_turn(ConnectionId connection_id);
  bool send_entries(const Replicator* relay);
  bool relay_entries(const Replicator& relay);
  void send_heartbeat(CopySourceFinder find_copy_source);

  const RaftState* state_;
  Progress progress_;
  LogIndex next_index_;
  std::uint64_t sent_round_ = 0;
  LogIndex read_index_ = 0;
  Flow flow_;
  bool is_heartbeat_due_ = true;
  bool is_deferred_ = false;  // It is on standby, and what it lacks waits for a heartbeat.
  bool is_paused_ =
      false;  // Until the next tick: it could not store an entry, or rejects too many.
  int rejected_stream_count_ = 0;  // Since the last tick.
  LagThrottle throttle_;
  LinkLag link_lag_;
  RelayRoute relay_;
};

}  // namespace ramvol
