#include "raft/node_heartbeats.h"

namespace ramvol {

void NodeHeartbeats::add_node(Incarnation node, Duration now) {
  ++peers_.try_emplace(node, Peer{now, 0}).first->second.replica_count;
}

void NodeHeartbeats::remove_node(Incarnation node) {
  if (--peers_.at(node).replica_count == 0) {
    peers_.erase(node);
  }
}

void NodeHeartbeats::send_due_heartbeats(Duration now, Duration tolerance) {
  if (now + tolerance < send_time_ + interval_) {
    return;
  }
  send_time_ = now;
  const RaftMessage message{.type = RaftMessageType::kNodeHeartbeat};
  for (const auto& [node, peer] : peers_) {
    for (const ConnectionId connection_id :
         {links_.keep_connection(node), links_.find_bypass_connection(node)}) {
      runtime_.send(connection_id, FrameType::kRaftMessage, {get_record_bytes(message)}, {});
    }
  }
}

void NodeHeartbeats::record_heartbeat(Incarnation node, Duration now) {
  if (const auto peer = peers_.find(node); peer != peers_.end()) {
    peer->second.heartbeat_time = now;
  }
}

std::vector<Incarnation> NodeHeartbeats::list_silent_nodes(Duration now) const {
  std::vector<Incarnation> nodes;
  for (const auto& [node, peer] : peers_) {
    if (now - peer.heartbeat_time > interval_ * 5 / 2) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

}  // namespace ramvol
