#include "controller/state/layer_health.h"

#include "control/state_names.h"
#include "controller/state/volume_health.h"

namespace ramvol {
namespace {

std::size_t count_voter_domains(const Volume& volume) {
  absl::InlinedVector<Node*, kMaxMembers> nodes;
  for (const PlacedReplica& replica : volume.replicas) {
    if (replica.is_voter()) {
      nodes.push_back(replica.node);
    }
  }
  return count_domains(nodes);
}

// Every change that can affect its state marks a volume as dirty.
bool is_known_healthy(const Volume* layer) {
  return layer != nullptr && !layer->is_dirty && layer->counted_state == control::VOLUME_HEALTHY;
}

bool awaits_reports(const Volume& volume) {
  return !volume.leaderless_time && !volume.may_have_later_configuration() &&
         volume.has_quorum([](const PlacedReplica& replica) {
           return replica.is_reachable() ||
                  (replica.node->liveness == Liveness::kReconnecting && !replica.is_destroyed());
         });
}

control::VolumeState adjust_for_report(const ClusterState& state, const Volume* volume,
                                       control::VolumeState own_state) {
  const bool is_degraded =
      volume != nullptr &&
      (own_state == control::VOLUME_HEALTHY
           ? count_voter_domains(*volume) < state.get_required_domain_count()
           : own_state == control::VOLUME_UNAVAILABLE && awaits_reports(*volume));
  return is_degraded ? control::VOLUME_DEGRADED : own_state;
}

std::string describe_reported_state(const Volume& volume, control::VolumeState reported_state) {
  std::string cause = describe_volume_state(volume, reported_state);
  return cause.empty() && reported_state == control::VOLUME_DEGRADED
             ? fmt::format(
                   "its replicas are in only {} of the failure domains; it is spread once "
                   "another domain has space",
                   count_voter_domains(volume))
             : cause;
}

}  // namespace

control::VolumeState assess_layer(ClusterState& state, VolumeId layer_id, Time now) {
  const Volume* layer = state.find_volume(layer_id);
  if (layer == nullptr) {
    return state.has_complete_inventory() ? control::VOLUME_LOST : control::VOLUME_UNAVAILABLE;
  }
  if (is_known_healthy(layer)) {
    return control::VOLUME_HEALTHY;
  }
  return layer->phase == control::PHASE_DELETED ? control::VOLUME_LOST : assess_volume(*layer, now);
}

LayeredState assess_with_layers(ClusterState& state, const Volume& volume, Time now) {
  LayeredState worst{assess_volume(volume, now)};
  for (const VolumeId layer_id : volume.get_layer_ids()) {
    if (const auto layer_state = assess_layer(state, layer_id, now); layer_state > worst.state) {
      worst = {layer_state, layer_id};
    }
  }
  return worst;
}

LayeredState assess_for_report(ClusterState& state, const Volume& volume, Time now) {
  LayeredState worst{adjust_for_report(state, &volume, assess_volume(volume, now))};
  for (const VolumeId layer_id : volume.get_referenced_layer_ids()) {
    const Volume* layer = state.find_volume(layer_id);
    if (is_known_healthy(layer)) {
      continue;
    }
    if (const auto layer_state =
            adjust_for_report(state, layer, assess_layer(state, layer_id, now));
        layer_state > worst.state) {
      worst = {layer_state, layer_id};
    }
  }
  return worst;
}

std::string describe_layered_state(ClusterState& state, const Volume& volume,
                                   const LayeredState& layered_state) {
  if (!layered_state.layer_id) {
    return describe_reported_state(volume, layered_state.state);
  }
  const Volume* layer = state.find_volume(*layered_state.layer_id);
  return fmt::format("its layer {} is {}: {}", get_layer_name(state, *layered_state.layer_id),
                     get_state_name(layered_state.state),
                     layer == nullptr ? "no node has reported it since the root group was recovered"
                     : layer->phase == control::PHASE_DELETED
                         ? "it was deleted after the root group was recovered"
                         : describe_reported_state(*layer, layered_state.state));
}

std::string get_layer_name(ClusterState& state, VolumeId layer_id) {
  const Volume* layer = state.find_volume(layer_id);
  return layer != nullptr ? layer->get_name() : fmt::format("volume_id={}", layer_id);
}

}  // namespace ramvol
