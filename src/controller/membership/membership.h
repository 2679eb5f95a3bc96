// The root leader's sessions with the nodes: registration, reports and failure detection. It
// invites the nodes and pulls their inventories at its own rate, and each node has one timer, so no
// step takes time in proportion to the fleet. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "controller/controller_context.h"
#include "controller/membership/inviter.h"
#include "controller/membership/node_pacer.h"

namespace ramvol {

using ViewObserver = std::function<void(const control::ClusterView&)>;

class Membership {
 public:
  // `view` has the cluster id, the epoch, and this leader's address and term. Gives every node that
  // is not dead a full timeout.
  Membership(ControllerContext& context, control::ClusterView view);

  // Must be called at least every kMaxClockStep.
  void advance_clock() { clock_.advance(); }
  static constexpr Duration kMaxClockStep = InputClock::kMaxStep;

  void handle_report(ConnectionId connection_id, const control::NodeReport& report);
  void handle_close(ConnectionId connection_id);

  // Tells the nodes to look for another leader.
  void end_sessions();

  // Returns the view of the root group, with a sample of the nodes.
  const control::ClusterView& get_view();

  // Returns whether nodes are still reconnecting after this leader took over.
  [[nodiscard]] bool is_warming_up() const;

  // Also true for a node that is suspect only because its session is late, as many are at a new
  // leader that is overloaded.
  [[nodiscard]] bool may_report_soon(const Node& node) const {
    return node.liveness <= Liveness::kReconnecting ||
           (node.liveness == Liveness::kSuspect && !node.is_refusing &&
            get_silence(node) < context_.tuning.suspect_timeout);
  }

  // Sends the view, unless the node has it or takes no commands.
  void update_view(Node& node);

  // Returns for how long too few nodes have been up for a new volume, or zero if enough are.
  [[nodiscard]] Duration get_shortage_time() const;

  // Asks the node for a report, whose refresh_id is then at least the returned one.
  std::uint64_t request_refresh(Node& node, std::optional<VolumeId> volume_id);

  // Takes the next step towards the node's inventory at once, ahead of the other nodes.
  void expedite_inventory(Node& node);

  // Leaves the node out of placements until its next report.
  void mark_suspect(Node& node);

  Result<void> drain_node(const std::string& name, bool is_draining);
  Result<void> remove_node(const Incarnation& incarnation, std::uint64_t operation_id);

  // Called with each view that a probed node returns.
  ViewObserver view_observer;
  // These two get the events of the sessions that this leader has opened. The second must call
  // handle_close().
  std::function<void(ConnectionId, control::Envelope&)> envelope_handler;
  std::function<void(ConnectionId)> close_handler;
  std::function<void(Node&)> registration_observer;
  std::function<void(Node&, const control::NodeReport&, bool is_first_report,
                     control::NodeCommand& heartbeat_answer)>
      report_observer;

 private:
  Node* open_session(ConnectionId connection_id, const control::Registration& registration);
  // Returns why the node cannot join now, if anything.
  std::optional<std::string> admit_node(const control::Registration& registration);
  void resend_creations(Node& node);
  void update_inventory(Node& node, const control::NodeReport& report);
  bool request_inventory_page(Node& node);
  void close_session(Node& node);
  void reject_session(ConnectionId connection_id, const std::string& reason, bool is_permanent);

  void apply_previous_records(const control::NodeReport& report);
  void apply_previous_cluster(const control::ClusterRecord& record);
  void apply_previous_node(const control::NodeRecord& record);

  void watch_node(Node& node);
  void schedule_check(Node& node, Duration delay);
  void check_node(Node& node);
  [[nodiscard]] bool confirm_death(Node& node);
  void record_delay(Node& node, const control::NodeReport& heartbeat);
  void record_peer_result(const control::PeerProbeResult& result);
  void expedite_session(Node& node);
  bool invite_node(Node& node);
  void handle_probe_result(Node& node, const RpcResult& result);
  void replace_node(Node& node, const Incarnation& successor);
  void add_successor(const Node& node, const Incarnation& incarnation);
  void set_liveness(Node& node, Liveness liveness);
  [[nodiscard]] Duration get_silence(const Node& node) const;

  ControllerContext& context_;
  ClusterState& state_;
  InputClock clock_{context_.runtime};
  Inviter inviter_;
  NodePacer invitations_;
  NodePacer inventory_pages_;
  Duration warm_up_deadline_;
  std::map<ConnectionId, Node*> sessions_;
  control::ClusterView view_;
  std::uint64_t view_version_ = 0;
  std::uint64_t refresh_count_ = 0;
  Duration typical_delay_{};  // A running median of all nodes' NodeDelay::upper_quartile.
};

}  // namespace ramvol
