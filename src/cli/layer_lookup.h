// Requests to the root for a layer of a clone.
#pragma once

#include <string>
#include <utility>

#include "base/error.h"
#include "cli/cluster_client.h"

namespace ramvol {

// A layer's name changes when it is replaced or deleted, and another volume can then take it.
template <typename Answer, typename Method>
Result<Answer> call_root_for_layer(ClusterClient& client, Method method, const VolumeRoute& layer,
                                   VolumeId (*get_volume_id)(const Answer&)) {
  for (std::string name = layer.name;;) {
    Result<Answer> answer = client.call_root<Answer>(method, name);
    if (answer ? get_volume_id(*answer) == layer.volume_id
               : answer.error().code != ErrorCode::kNotFound) {
      return answer;
    }
    const auto route = client.call_root<VolumeRoute>(&RootClient::locate_volume, layer.volume_id);
    RAMVOL_RETURN_IF_ERROR(route);
    if (std::exchange(name, route->name) == route->name) {
      return make_error(ErrorCode::kNotFound, "layer {} is not found by its name", name);
    }
  }
}

// The key that a token has got with the clone's route allows only reads through that clone.
inline Result<VolumeRoute> find_layer_route(ClusterClient& client, const VolumeRoute& layer) {
  return call_root_for_layer<VolumeRoute>(client, &RootClient::find_volume, layer,
                                          [](const VolumeRoute& route) { return route.volume_id; });
}

}  // namespace ramvol
