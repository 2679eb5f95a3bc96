#include "controller/membership/peer_survey.h"

#include <algorithm>

namespace ramvol {

void start_peer_survey(ControllerContext& context, const Node& node, const Address& own_address) {
  const auto is_local = [&](const Node& other) { return other.address.ip == own_address.ip; };
  // A node on the leader's machine shares its link. It is asked only if the leader can keep its
  // majority without that link, and so may have nobody else to ask.
  const bool has_local_quorum = context.state.get_root_volume().has_quorum(
      [&](const PlacedReplica& replica) { return is_local(*replica.node); });
  const auto is_candidate = [&](const Node* peer) {
    return peer->is_reporting() && (has_local_quorum || !is_local(*peer));
  };
  const Topology& topology = context.state.get_topology();
  std::vector<Node*> peers;
  if (const std::size_t cell = node.record.cell(); cell >= 1 && cell <= topology.cells.size()) {
    std::ranges::copy_if(topology.cells[cell - 1], std::back_inserter(peers), is_candidate);
  }
  if (peers.empty()) {
    std::ranges::copy_if(topology.nodes, std::back_inserter(peers), is_candidate);
  }
  if (peers.empty()) {
    return;
  }
  control::NodeCommand command;
  command.mutable_probe_peer()->set_incarnation(node.record.incarnation());
  command.mutable_probe_peer()->set_address(node.record.address());
  const std::size_t first_index = context.runtime.generate_random() % peers.size();
  for (std::size_t count = 0; count < kSurveyedPeerCount; ++count) {
    context.streams.send_command(peers[(first_index + count) % peers.size()]->session_id, command);
  }
}

}  // namespace ramvol
