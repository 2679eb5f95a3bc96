// What the simulator knows about each volume. Without a root group it is also the clients' source
// of routes.
#pragma once

#include <map>

#include "sim/check/history.h"
#include "wire/volume_route.h"

namespace ramvol::sim {

struct VolumeEntry {
  VolumeRoute route;  // With the latest committed configuration that any replica has shown.
  VolumeHistory history;
};

using VolumeDirectory = std::map<VolumeId, VolumeEntry>;

}  // namespace ramvol::sim
