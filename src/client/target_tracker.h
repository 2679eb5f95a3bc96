// Finds the replica to which a channel sends its calls: it probes the members for their leader, and
// decides when to retry and when to ask the root group for the route.
//
// A slow or restarting target delays all its clients at once. So a probe goes only to the
// target, until that denies being the leader or has been silent for long enough to be replaced.
// Only then does the search start, which uses all members and the root group.
#pragma once

#include <optional>

#include "base/backoff.h"
#include "client/call_clock.h"
#include "client/request_sender.h"

namespace ramvol {

class TargetTracker {
 public:
  // With a `pinned_id`, that replica is always the target, whatever its role.
  TargetTracker(Dispatcher& dispatcher, VolumeRoute& route, const RequestSender& sender,
                CallClock& clock, ReplicaId pinned_id);

  [[nodiscard]] bool is_pinned() const { return is_pinned_; }
  [[nodiscard]] bool is_lost() const { return is_lost_; }
  [[nodiscard]] ReplicaId get_target_id() const { return target_id_; }
  // Returns null if the target is not a member.
  [[nodiscard]] const Member* find_target() const {
    return route_.configuration.find_member(target_id_);
  }
  // Returns null while nothing may be sent to the target.
  [[nodiscard]] const Member* find_usable_target() const {
    return is_lost_ || is_retry_pending_ ? nullptr : find_target();
  }

  // Any voter serves reads. Call these two only while no call is open.
  void set_read_target(ReplicaId replica_id);
  void restore_target() { set_read_target(route_.leader_hint); }

  // Returns whether the target should count as lost, because no link to it is open or expected.
  [[nodiscard]] bool is_unreachable() const;

  // Nothing is sent to the target until a probe names a leader.
  void mark_lost() {
    is_lost_ = !is_pinned_;
    probe_time_ = {};
  }

  // Call it on evidence that the target does not lead. The search ends when a leader answers.
  void start_search();

  // The next send_due_probes() then probes the members.
  void request_probes() { is_probe_due_ = true; }
  void request_probes_if_lost() { is_probe_due_ |= is_lost_; }
  void handle_link_opened() { is_probe_due_ |= is_lost_ || is_probe_unanswered_; }
  void check_probe_timer(Duration now);
  void send_due_probes(CallWait wait);
  void send_probes() const;
  void send_probe(const Member& member, CallWait wait = {}) const;

  // `response` must answer a probe of send_probe().
  [[nodiscard]] Duration get_round_trip_time(const ClientResponse& response) const;
  // Returns whether a leader has become the target, and so needs every open call.
  bool handle_probe_response(const ClientResponse& response);

  void record_leader_answer(const ClientResponse& response);

  // Suspends sending, for a delay that grows while nothing completes. Returns nothing if it is
  // already suspended.
  std::optional<Duration> start_retry_delay();
  // Returns false if a probe has ended the delay first.
  bool end_retry_delay() { return std::exchange(is_retry_pending_, false); }
  [[nodiscard]] bool needs_another_retry() const;
  void reset_retry_delay() { retry_backoff_.reset_delay(); }

  // Returns whether the root group should now be asked. Then call end_route_lookup() later.
  bool start_route_lookup(Duration now);
  void end_route_lookup();

 private:
  [[nodiscard]] bool is_searching() const;
  [[nodiscard]] bool can_be_target(const ClientResponse& response);

  Dispatcher& dispatcher_;
  VolumeRoute& route_;
  const RequestSender& sender_;
  CallClock& clock_;

  bool is_pinned_;
  ReplicaId target_id_;
  bool is_lost_;
  RaftTerm leader_term_{};  // The highest in which a replica has answered as the leader.
  bool has_started_search_ = false;
  Duration search_time_ = Duration::max();  // In running time, while the target owes an answer.
  bool is_probe_due_ = false;
  bool is_probe_unanswered_ = false;  // No member has answered since the timer last probed.
  bool is_retry_pending_ = false;
  bool is_lookup_pending_ = false;
  Backoff retry_backoff_{1ms, 25ms};
  Duration probe_time_{};   // In running time.
  Duration lookup_time_{};  // In running time.
  // Of a layer: the send times of the last probe that the target answered, and of the next one.
  Time answered_probe_time_{};
  Time first_unanswered_time_ = kNever;
};

}  // namespace ramvol
