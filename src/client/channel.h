// Delivers calls to one volume's group, in order, until each has a verdict or times out.
//
// Calls go to one target replica. When that replica refuses, its link breaks or it falls silent,
// the channel probes all members for the leader and sends every open call again. The group detects
// duplicates, so repeating a call is always safe.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "client/call.h"
#include "client/dispatcher.h"
#include "client/read_witness.h"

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
  [[nodiscard]] ReplicaId find_only_local_voter() const;

  // For a channel that only reads. Prefers a voter on this machine, or else a random one, until it
  // fails. While the client has no other call open, latency matters more than spreading the load,
  // so the leader is used unless the preferred voter is the only local one.
  void select_nearest_replica();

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
  static constexpr std::uint64_t kProbeCallId = 0;

  void send_call(ConnectionId connection_id, const Member& member, CallTag tag, const Call& call,
                 std::uint8_t flags = 0);
  // Returns the flag that the read gets.
  std::uint8_t ask_witness(CallTag tag, const Call& call);
  void send_probes();
  void finish_call(std::uint64_t call_id, const Result<Reply>& reply);
  [[nodiscard]] Call* find_call(std::uint64_t call_id);

  void update_route(const Configuration& configuration);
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

  std::deque<Call> calls_;  // A finished call has no callback. The first is never finished.
  std::uint64_t first_call_id_ = 1;
  std::uint64_t next_unsent_id_ = 1;
  std::uint64_t attempt_ = 0;  // Increases with each rewind, to tell old requests to retry apart.

  ReplicaId target_id_;
  ReplicaId nearest_id_{};  // See select_nearest_replica().
  bool is_nearest_only_local_ = false;
  ReadWitness witness_;
  RaftTerm leader_term_{};       // The highest in which a replica has answered as the leader.
  bool is_target_lost_ = false;  // Nothing is sent to it until a probe names a leader.
  bool is_probe_due_ = false;
  bool is_retry_pending_ = false;
  bool is_locating_ = false;
  bool is_root_lost_ = false;  // As of the last locate_volume().
  bool is_holding_calls_ = false;
  Duration retry_delay_{};

  // In running time.
  Duration progress_time_{};
  Duration write_verdict_time_{};  // Of the latest write that was the oldest open call.
  Duration probe_time_{};
  Duration locate_time_{};
};

}  // namespace ramvol
