// The lease under which a root leader serves names and keys. Its grantors are all nodes of a small
// cluster, and a sample of a large one. A recovery fences most of them and outwaits the lease, so
// two root groups never serve at once. A clock can miss a pause, so each answer also waits for a
// round of grants. docs/design/root-recovery.md has the argument. Not thread-safe.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "controller/controller_context.h"

namespace ramvol {

class NameLease {
 public:
  // Extends context.lease_end_time from now on.
  explicit NameLease(ControllerContext& context);

  // Takes the node's grant. Adds the next request to `answer`, if the report is a heartbeat.
  void handle_report(Node& node, const control::NodeReport& report, bool is_first_report,
                     control::NodeCommand& answer);

  // Changes the grantors as the nodes change. Call it in every poll.
  void update_grantors();

  // Asks for the grants that context.grant_waiter needs, with one round at a time for all answers.
  // Call it after each flush of the records.
  void advance_round();

  // Returns those of both lists that still have their memory.
  [[nodiscard]] std::vector<Node*> list_grantors() const;

  // Invites the grantors that have no session ahead of all other nodes.
  void expedite_grantors();

  // Returns whether every recovery will learn that a version's nodes have missed its key's end.
  [[nodiscard]] bool has_announced_missed_key_change() const;

  // Says why the lease is not held, and what ends that.
  [[nodiscard]] std::string describe_lapse() const;
  void describe_lease(control::ClusterStatus& status) const;

 private:
  struct Grant {
    Time request_time = Time::min();
    std::uint64_t version = 0;  // Of the GrantorSet that the node has stored.
    // Of the latest request of a round in the node's session.
    Time round_time = Time::min();
    Duration round_trip_time{};  // Of the latest such request that it has granted.

    [[nodiscard]] bool is_pending() const { return request_time < round_time; }
  };

  [[nodiscard]] const control::GrantorSet& get_set() const { return state_.get_grantor_set(); }
  // Returns the highest value of `field` that at least half of the grantors have reached, in each
  // of the two lists. Removed nodes do not count. A replaced anchor may have been fenced, so it
  // counts against the value, unless every remaining grantor has reached that.
  template <typename T>
  [[nodiscard]] T get_quorum_value(T Grant::* field) const;
  [[nodiscard]] bool is_set_confirmed() const;
  [[nodiscard]] bool has_fenced_grantor() const;
  void extend_lease();
  void start_next_change();
  void update_node_count();
  void store_set(control::GrantorSet set);
  void send_request(Node& node);
  void record_grant(Grant& grant, const control::LeaseGrant& message);
  // Asks the fastest grantors until `grantor_count` have the current round's request. Returns
  // whether that many have it.
  bool send_round_requests(std::size_t grantor_count);
  [[nodiscard]] Time allocate_request_time();

  ControllerContext& context_;
  ClusterState& state_;
  std::map<Incarnation, Grant> grants_;  // Has an entry for each grantor of both lists.
  std::uint64_t node_version_ = 0;       // Of the state, at the last call of extend_lease().
  std::uint64_t selected_node_version_ = 0;
  TimerId selection_timer_;        // No grantors are selected while it is pending.
  Time round_time_ = Time::min();  // The request time of the latest round.
  TimerId hedge_timer_;            // Until then, that round asks only some of the grantors.
};

}  // namespace ramvol
