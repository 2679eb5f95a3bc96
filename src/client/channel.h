// Delivers calls to one volume's group, in order, until each has a verdict or times out.
//
// Calls go to one target replica. When that replica refuses, its link breaks or it falls silent,
// the channel probes all members for the leader and sends every open call again. The group detects
// duplicates, so repeating a call is always safe. Only the first transmission of a read may go to
// another replica (channel_reads.cc).
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "client/call.h"
#include "client/dispatcher.h"
#include "client/read_batch.h"
#include "client/replica_selector.h"

namespace ramvol {

// Create it with std::make_shared.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  // With a `pinned_id`, the channel talks to that replica only, whatever its role.
  Channel(Dispatcher& dispatcher, VolumeRoute route, ReplicaId pinned_id = kNoReplica);
  ~Channel();
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  [[nodiscard]] const VolumeRoute& get_route() const { return route_; }
  [[nodiscard]] bool is_idle() const { return calls_.empty(); }

  // Returns a lower bound of the group's time, if the clocks run at the same rate.
  [[nodiscard]] GroupTime estimate_group_time(Time now) const;

  // Returns the voter on this machine, or kNoReplica if there is none or more than one.
  [[nodiscard]] ReplicaId find_only_local_voter() const { return selector_.get_only_local_id(); }

  // From now on, every voter serves reads, not only the target.
  void spread_reads() { spreads_reads_ = true; }

  // Ignores a configuration that is not newer than the channel's.
  void update_route(const Configuration& configuration);

  void submit_call(Call call);

  // Fails the open calls that satisfy `predicate`. Their callbacks run before this returns.
  void fail_calls(const Error& error, const std::function<bool(const Call&)>& predicate);

  // From now on, sends only the writes that were sent before.
  void hold_unsent_calls() { is_holding_calls_ = true; }

  // Returns whether the group has left the open calls unanswered while this process was running.
  [[nodiscard]] bool has_outage() const;

  // Returns kLost or kNoQuorum, with what is known about the members.
  [[nodiscard]] Error describe_outage() const;

  // The rest is for the Dispatcher.
  struct Listing {
    bool is_sending = false;
    bool is_busy = false;
  };
  Listing listing;

  // Runs no callback. Returns false if calls wait for the connection to drain.
  bool send_calls(Time now);
  void handle_response(Reply reply);
  void handle_link_event(Incarnation node, LinkEvent event);
  void tick();
  void drop_calls();

 private:
  // Without a verdict for this long, the channel probes.
  static constexpr Duration kStallTime = 200ms;
  static constexpr Duration kMaxProbeInterval = 1s;
  // After this long, renewals and probes use the priority links.
  static constexpr Duration kPriorityDelay = 1500ms;
  static constexpr std::uint64_t kProbeCallId = 0;

  void send_call(ConnectionId connection_id, const Member& member, CallTag tag, const Call& call,
                 std::uint8_t flags = 0);
  // Returns null while nothing may be sent to the target.
  [[nodiscard]] const Member* find_usable_target() const;
  // Returns false if the call must wait for the connection to drain.
  bool send_to_target(ConnectionId connection_id, const Member& target, std::uint64_t call_id,
                      Time now);
  // Returns false if the call must wait for the window of `member`.
  bool start_transfer(const Member& member, Call& call);
  void send_probes();
  void send_late_renewals(Duration now);
  [[nodiscard]] bool has_backpressure(Duration now) const;
  // Returns whether `reply` ends the call, and is no request to send it again.
  [[nodiscard]] bool is_final(const Call& call, const Reply& reply) const;
  [[nodiscard]] bool is_misdirected(const ClientResponse& response) const;
  void accept_reply(const Call& call, const Reply& reply);
  void finish_call(std::uint64_t call_id, const Result<Reply>& reply);
  [[nodiscard]] Call* find_call(std::uint64_t call_id);

  [[nodiscard]] bool is_new_read(const Call* call) const;
  static bool is_batch_tag(const CallTag& tag);
  [[nodiscard]] ReadBatch* find_batch(std::uint64_t batch_id);
  [[nodiscard]] bool are_followers_behind() const;
  [[nodiscard]] const Member* select_server() const;
  // Sends the new reads from next_unsent_id_ on. Returns false if the first must wait.
  bool send_read_batch(const Member& server, Time now);
  void remove_from_batch(Call& call);
  void resend_read(std::uint64_t call_id);
  void resend_batches(absl::FunctionRef<bool(const ReadBatch&)> predicate);
  // Resends the reads that wait for `replica_id`, as their server or their witness.
  void resend_batches_of(ReplicaId replica_id);
  void handle_batch_response(const Reply& reply);
  void handle_witness_response(const ClientResponse& response);
  void handle_contradiction(const ClientResponse& response);
  void check_batch_timeouts(Duration now);

  void handle_probe_response(const ClientResponse& response);
  void lose_target();
  void rewind_calls();
  void schedule_retry();
  void locate_volume();

  Dispatcher& dispatcher_;
  std::uint64_t id_;
  VolumeRoute route_;
  bool is_pinned_;
  std::optional<Duration> group_time_offset_;

  TransferWindow::Sender window_sender_;
  std::deque<Call> calls_;  // A finished call has no callback. The first is never finished.
  std::uint64_t first_call_id_ = 1;
  std::uint64_t next_unsent_id_ = 1;
  std::uint64_t attempt_ = 0;  // Increases with each rewind, to tell old requests to retry apart.

  ReplicaSelector selector_;
  bool spreads_reads_ = false;
  std::deque<ReadBatch> batches_;  // The first has an open read.
  std::uint64_t first_batch_id_ = 1;
  std::deque<std::uint64_t> resent_read_ids_;  // Have left their batch, and wait for the target.

  ReplicaId target_id_;
  RaftTerm leader_term_{};       // The highest in which a replica has answered as the leader.
  bool is_target_lost_ = false;  // Nothing is sent to it until a probe names a leader.
  bool is_probe_due_ = false;
  bool is_probe_unanswered_ = false;  // No member has answered since tick() last probed.
  bool is_retry_pending_ = false;
  bool is_leader_congested_ = false;
  bool is_locating_ = false;
  bool is_root_lost_ = false;  // As of the last locate_volume().
  bool is_holding_calls_ = false;
  Duration retry_delay_{};

  // In running time.
  Duration progress_time_{};
  Duration write_verdict_time_{};     // Of the latest write that was the oldest open call.
  Duration backpressure_end_time_{};  // No call times out before it.
  Duration leader_answer_time_{};     // Of the latest verdict, or probe that the target answered as
                                      // the leader.
  Duration renewal_check_time_{};
  Duration probe_time_{};
  Duration probe_answer_time_{};  // Of any member.
  Duration locate_time_{};
  Duration follower_lag_end_time_{};
};

}  // namespace ramvol
