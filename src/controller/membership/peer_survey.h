// Asks other nodes whether they reach a node that the root leader does not hear. The leader's own
// link or path may be at fault, and a false death would rebuild all the node's replicas.
#pragma once

#include "controller/controller_context.h"

namespace ramvol {

// The number of nodes that one survey asks, and of failed probes that confirm a node's silence.
inline constexpr std::size_t kSurveyedPeerCount = 2;

// Returns whether the root and other nodes find nothing listening at the address of a node that is
// not yet dead. Its anchor has then probably ended, but a firewall can have the same effect.
[[nodiscard]] inline bool is_refusing_peers(const Node& node) {
  return node.liveness == Liveness::kSuspect && node.is_refusing &&
         node.refused_peer_probe_count >= kSurveyedPeerCount;
}

// Asks random nodes, of the cell of `node` if possible, to probe it. Their reports have the
// results.
void start_peer_survey(ControllerContext& context, const Node& node, const Address& own_address);

}  // namespace ramvol
