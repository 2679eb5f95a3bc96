// A replica's side of log replication while it follows one leader in one term.
#pragma once

#include <optional>

#include "raft/raft_state.h"

namespace ramvol {

class Follower {
 public:
  Follower(RaftState& state, const Member& leader) : state_(state), leader_(leader) {}

  [[nodiscard]] const Member& get_leader() const { return leader_; }

  // The replica that the leader last named as the source of copy passes. A leader names none to a
  // follower whose copy log it matches, and is then the source itself.
  [[nodiscard]] const Member* find_copy_source() const {
    return copy_source_ ? &*copy_source_ : state_.store.has_copy_log() ? &leader_ : nullptr;
  }

  // The node through which the leader then reached this one, if it needed one.
  [[nodiscard]] const std::optional<Address>& get_proxy_address() const { return proxy_address_; }

  void handle_append(const RaftMessage& message, Bytes trailer, Bytes payload);
  void handle_copy_log_start(const RaftMessage& message, Bytes trailer);
  // Passes entries on to another follower, or refuses. See RelayRoute.
  void handle_relay_request(const RaftMessage& request, Bytes trailer) const;
  void handle_read_index(const RaftMessage& message);

  // Tells the leader about the progress of a copy pass.
  void add_copied_pages(std::uint32_t page_count);

  // Repeats the last response and any unanswered read request, which may have been lost.
  void schedule_response() { is_response_due_ = true; }
  void schedule_read_retry() { is_read_retry_due_ = true; }

  void handle_heartbeat_tick();

  // Sends one response for all the appends since the last call, and starts a requested read round.
  void send_messages();

 private:
  void record_leader_round(std::uint64_t round);
  [[nodiscard]] int count_leader_restarts() const;
  void handle_mismatch(LogIndex previous_index, bool has_copy_source);
  bool store_entries(LogIndex previous_index, Bytes trailer, Bytes payload);
  bool store_entry(LogIndex index, const EntryHeader& header, Bytes body, Bytes payload,
                   Time local_time);
  // See BacklogGate.
  [[nodiscard]] bool acquire_backlog_turn(LogIndex index, RaftTerm term,
                                          std::size_t piece_count) const;
  void commit_matched_entries(LogIndex leader_commit_index);
  [[nodiscard]] ConnectionId find_relay_connection(const Member& target) const;
  [[nodiscard]] bool relay_entries(const RelayTarget& target, LogIndex last_index) const;
  template <typename Body>
  void send_response(Body body, std::uint16_t flags) const;
  void reject_append(LogIndex rejected_index, LogIndex probe_index, std::uint16_t flags);

  RaftState& state_;
  Member leader_;
  std::optional<Member> copy_source_;
  std::optional<Address> proxy_address_;
  LogIndex leader_commit_index_ = 0;
  LogIndex matched_index_ = 0;  // The log equals this leader's up to here.
  std::uint64_t leader_round_ = 0;
  int leader_restart_count_ = 0;    // Each soon after the previous one.
  Duration leader_restart_time_{};  // Of the latest, in running time.
  std::uint32_t copied_page_count_ = 0;
  int idle_response_count_ = 0;
  bool is_response_due_ = true;
  bool is_read_retry_due_ = true;
  bool has_rejected_ = false;  // Since the last send_messages().
};

}  // namespace ramvol
