#include "controller/membership/volume_refresh.h"

namespace ramvol {

void VolumeRefresh::request_report(Node& node, VolumeId volume_id) {
  if (!node.is_gone() && !refresh_ids_.contains(node.incarnation)) {
    refresh_ids_[node.incarnation] = membership_->request_refresh(node, volume_id);
  }
}

void VolumeRefresh::request_reports(const Volume& volume) {
  for (const PlacedReplica& replica : volume.replicas) {
    request_report(*replica.node, volume.volume_id);
  }
}

bool VolumeRefresh::await_leader_report(const Volume& volume) {
  const PlacedReplica* leader = volume.find_replica(volume.leader_hint);
  if (leader == nullptr || !leader->is_reachable()) {
    return false;
  }
  request_report(*leader->node, volume.volume_id);
  return !has_report(*leader);
}

bool VolumeRefresh::has_report(const PlacedReplica& replica) const {
  const auto refresh_id = refresh_ids_.find(replica.node->incarnation);
  return replica.observation && refresh_id != refresh_ids_.end() &&
         replica.node->refresh_id >= refresh_id->second;
}

bool VolumeRefresh::has_committed_state(const Volume& volume) const {
  const PlacedReplica* leader = volume.find_leader();
  return leader != nullptr && has_report(*leader) &&
         volume.has_quorum([&](const PlacedReplica& replica) {
           return has_report(replica) && !replica.is_destroyed() &&
                  replica.observation->raft_term <= volume.raft_term;
         });
}

}  // namespace ramvol
