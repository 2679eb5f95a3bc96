// Delivers calls to one volume's group, the writes in order, until each has a verdict or times out.
//
// Calls go to one target replica. When that replica does not lead, its link breaks or it falls
// silent, the TargetTracker finds the leader and every open call is sent again. The group detects
// duplicates, so repeating a call is always safe. Only the first transmission of a read may go to
// another replica, through the ReadBatcher.
#pragma once

#include <functional>
#include <memory>

#include "client/group_clock.h"
#include "client/read_batcher.h"

namespace ramvol {

// Create it with std::make_shared.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  // With a `pinned_id`, the channel sends to that replica only, whatever its role.
  Channel(Dispatcher& dispatcher, VolumeRoute route, ReplicaId pinned_id = kNoReplica);
  ~Channel();
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  [[nodiscard]] const VolumeRoute& get_route() const { return route_; }
  [[nodiscard]] const GroupClock& get_group_clock() const { return group_clock_; }
  void set_group_clock(const GroupClock& group_clock) { group_clock_ = group_clock; }
  [[nodiscard]] bool is_idle() const { return calls_.is_empty(); }

  // Returns the voter on this machine, or kNoReplica if there is none or more than one.
  [[nodiscard]] ReplicaId find_only_local_voter() {
    return reads_.get_selector().get_only_local_id();
  }
  [[nodiscard]] bool has_local_voter() { return reads_.get_selector().has_local_voter(); }

  // From now on, every voter serves reads, not only the target.
  void spread_reads() { reads_.spread_reads(); }

  // Only for an idle channel. See TargetTracker.
  void set_read_target(ReplicaId replica_id) { target_.set_read_target(replica_id); }
  void restore_target() { target_.restore_target(); }

  // Starts connecting to all members.
  void open_links() { target_.send_probes(); }

  // Ignores a configuration that is not newer than the channel's.
  void update_route(const Configuration& configuration);

  void submit_call(Call call);

  // Fails the open calls that satisfy `predicate`. Their callbacks run before this returns.
  void fail_calls(const Error& error, const std::function<bool(Call&)>& predicate);

  // From now on, sends only the calls that satisfy outlives_attachment().
  void hold_calls() { is_holding_calls_ = true; }

  // Returns for how long calls have been open without any verdict.
  [[nodiscard]] Duration get_stall_time() const;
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

  // Runs no callback. Returns false if calls wait for credit.
  bool send_calls(Time now);
  void handle_response(Reply reply);
  void handle_link_event(Incarnation node, LinkEvent event);
  void tick();
  void drop_calls();

 private:
  // Returns false if the call must wait.
  bool send_to_target(ConnectionId connection_id, const Member& target, std::uint64_t call_id,
                      Time now);

  void duplicate_late_call();
  void handle_batch_reply(const Reply& reply);
  void handle_probe_response(const ClientResponse& response);
  void handle_call_reply(const Reply& reply);
  void repeat_refused_call(Call& call, std::uint64_t call_id);
  void accept_reply(const Reply& reply);
  void finish_call(std::uint64_t call_id, const Result<Reply>& reply);
  void fail_all_calls(const Error& error);

  void lose_target();
  void rewind_calls();
  void schedule_retry();
  void look_up_route();
  [[nodiscard]] bool is_denying(const Member& member) const;
  // Returns an error if a member rejects the credential, and no other has answered.
  [[nodiscard]] std::optional<Error> find_denial() const;

  Dispatcher& dispatcher_;
  std::uint64_t id_;
  VolumeRoute route_;
  GroupClock group_clock_;
  CallClock clock_;
  RequestSender sender_{dispatcher_, id_, route_};
  CallQueue calls_;
  TargetTracker target_;
  ReadBatcher reads_{dispatcher_, route_.configuration, calls_, sender_, target_};

  // One of these may be a node of another cluster, at the address of a lost member.
  std::vector<Incarnation> denying_nodes_;
  Duration scan_end_time_{};  // Until then, a call may time out before the first one does.
  bool is_holding_calls_ = false;
  bool is_root_lost_ = false;  // As of the latest look_up_route().
};

}  // namespace ramvol
