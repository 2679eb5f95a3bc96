// What the simulator knows about each volume. Without a root group it is also the clients' source
// of routes.
#pragma once

#include <map>

#include "sim/check/history.h"
#include "wire/layers.h"
#include "wire/volume_route.h"

namespace ramvol::sim {

struct VolumeEntry {
  VolumeRoute route;  // With the latest committed configuration that any replica has shown.
  VolumeRoute initial_route;
  VolumeHistory history;
};

using VolumeDirectory = std::map<VolumeId, VolumeEntry>;

// Does nothing if the volume is already known.
inline void register_volume(VolumeDirectory& volumes, const VolumeRoute& route) {
  volumes.try_emplace(
      route.volume_id,
      VolumeEntry{
          .route = route,
          .initial_route = route,
          .history = {.volume_name = route.name,
                      .size_bytes = route.parameters.size_bytes,
                      .initial_page = route.layers.empty()
                                          ? ""
                                          : std::string(to_string_view(get_clone_superblock()))}});
}

}  // namespace ramvol::sim
