#include "controller/state/outdated_replicas.h"

#include "base/error.h"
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

OutdatedNodes list_outdated_nodes(ClusterState& state, VolumeId volume_id) {
  OutdatedNodes nodes;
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

bool clear_replicated_key_end(ClusterState& state, Volume& version) {
  if (!is_change_replicated(state, version.volume_id)) {
    return false;
  }
  state.update_volume(version, [&] {
    version.lineage.clear_ended_key();
    version.lineage.clear_has_missed_key_end();
  });
  return true;
}

bool is_unfenced(ClusterState& state, const Volume& volume) {
  return !volume.lineage.unfenced_name().empty() && volume.may_accept_writes() &&
         !is_change_replicated(state, volume.volume_id);
}

Result<void> check_name_fence(ClusterState& state, const QualifiedName& name) {
  for (const VolumeId volume_id : state.list_unfenced_volume_ids(name)) {
    if (const Volume& volume = *state.find_volume(volume_id); is_unfenced(state, volume)) {
      std::vector<std::string> node_names;
      std::ranges::transform(list_outdated_nodes(state, volume_id), std::back_inserter(node_names),
                             &Node::get_name);
      const std::string change =
          state.find_volume_by_name(name) == &volume && volume.phase == control::PHASE_ACTIVE
              ? fmt::format("the import of volume={}", name.name)
              : fmt::format(
                    "the previous volume={} may still acknowledge writes, because its deletion",
                    name.name);
      return make_error(
          ErrorCode::kNoQuorum,
          "{} has not reached {}; bring those nodes back, or run `ramvol node remove` "
          "for those that are gone for good",
          change, fmt::join(node_names, ", "));
    }
  }
  return {};
}

}  // namespace ramvol
