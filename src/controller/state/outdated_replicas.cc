#include "controller/state/outdated_replicas.h"

#include "control/limits.h"
#include "wire/replacement_marker.h"

namespace ramvol {
namespace {

// A learner counts, because the root may not have heard of its promotion.
bool lacks_change(const Volume& volume, const PlacedReplica& replica, bool has_key) {
  if ((!replica.member_flags && !replica.is_target()) || replica.is_destroyed() ||
      replica.was_reported_absent) {
    return false;
  }
  const std::optional<Observation>& observation = replica.observation;
  if (volume.phase == control::PHASE_DELETED || !observation) {
    return true;
  }
  return (volume.parameters.is_deleted & ~observation->parameters.is_deleted) != 0 ||
         observation->parameters.privacy < volume.parameters.privacy ||
         (volume.parameters.ttl == kReplacedVolumeTtl &&
          observation->parameters.ttl % 1s != kReplacedVolumeTtl % 1s) ||
         (has_key && !observation->has_cache_key);
}

}  // namespace

std::vector<const Node*> list_outdated_nodes(ClusterState& state, VolumeId volume_id) {
  std::vector<const Node*> nodes;
  if (const Volume* volume = state.find_volume(volume_id)) {
    for (const PlacedReplica& replica : volume->replicas) {
      if (replica.is_voter() && replica.node->is_only_removed()) {
        nodes.push_back(replica.node);
      }
    }
    if (nodes.size() > kReplicaCount / 2) {
      nodes.clear();
    }
    const bool has_key = state.get_caches().find_key(volume_id) != nullptr;
    for (const PlacedReplica& replica : volume->replicas) {
      if (lacks_change(*volume, replica, has_key)) {
        nodes.push_back(replica.node);
      }
    }
  }
  return nodes;
}

bool is_change_replicated(ClusterState& state, VolumeId volume_id) {
  return list_outdated_nodes(state, volume_id).size() <= kReplicaCount / 2;
}

}  // namespace ramvol
