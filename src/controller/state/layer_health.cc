#include "controller/state/layer_health.h"

#include "control/state_names.h"
#include "controller/state/volume_health.h"

namespace ramvol {

control::VolumeState assess_layer(ClusterState& state, VolumeId layer_id, Time now) {
  const Volume* layer = state.find_volume(layer_id);
  if (layer == nullptr) {
    return state.has_complete_inventory() ? control::VOLUME_LOST : control::VOLUME_UNAVAILABLE;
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

std::string describe_layered_state(ClusterState& state, const Volume& volume,
                                   const LayeredState& layered_state) {
  if (!layered_state.layer_id) {
    return describe_volume_state(volume, layered_state.state);
  }
  const Volume* layer = state.find_volume(*layered_state.layer_id);
  return fmt::format("its layer {} is {}: {}", get_layer_name(state, *layered_state.layer_id),
                     get_state_name(layered_state.state),
                     layer == nullptr ? "no node has reported it since the root group was recovered"
                     : layer->phase == control::PHASE_DELETED
                         ? "it was deleted after the root group was recovered"
                         : describe_volume_state(*layer, layered_state.state));
}

std::string get_layer_name(ClusterState& state, VolumeId layer_id) {
  const Volume* layer = state.find_volume(layer_id);
  return layer != nullptr ? layer->get_name() : fmt::format("volume_id={}", layer_id);
}

}  // namespace ramvol
