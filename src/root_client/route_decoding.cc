#include "root_client/route_decoding.h"

#include <utility>

#include "control/encoding.h"

namespace ramvol {

VolumeRoute decode_route(const control::Route& route) {
  std::vector<VolumeRoute> layers;
  for (const control::Route& layer : route.layers()) {
    VolumeRoute& layer_route = layers.emplace_back(decode_route(layer));
    layer_route.layer_key = std::exchange(layer_route.volume_key, {});
  }
  return {.volume_id = VolumeId{route.volume_id()},
          .name = route.name(),
          .parameters = decode_record<VolumeParameters>(route.parameters()),
          .configuration = decode_configuration(route.configuration()),
          .leader_hint = ReplicaId{route.leader_hint()},
          .is_lost = route.is_lost(),
          .is_created = route.is_created(),
          .layers = std::move(layers),
          .volume_key = decode_record<VolumeKey>(route.volume_key()),
          .stored_bytes = route.stored_bytes(),
          .has_dropped_layers = route.has_dropped_layers(),
          .has_node_renewals = route.has_node_renewals()};
}

}  // namespace ramvol
