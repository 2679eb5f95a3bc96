// The state of a clone, which is the worst of its own and its layers' states.
#pragma once

#include <string>

#include "controller/state/cluster_state.h"

namespace ramvol {

struct LayeredState {
  control::VolumeState state = control::VOLUME_HEALTHY;
  std::optional<VolumeId> layer_id;  // The layer that has this state, unless the volume itself has.
};

// A layer without a record is unavailable: only a recovered root can lack one.
control::VolumeState assess_layer(ClusterState& state, VolumeId layer_id, Time now);

LayeredState assess_with_layers(ClusterState& state, const Volume& volume, Time now);

// The state that users see. Unlike the root's own decisions, it does not take a volume for
// unavailable while its nodes are still sending their reports, nor one for healthy that one failure
// domain could lose although the cluster has more.
[[nodiscard]] LayeredState assess_for_report(ClusterState& state, const Volume& volume, Time now);

// Like describe_volume_state().
std::string describe_layered_state(ClusterState& state, const Volume& volume,
                                   const LayeredState& layered_state);

std::string get_layer_name(ClusterState& state, VolumeId layer_id);

}  // namespace ramvol
