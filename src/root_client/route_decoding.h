// Converts the root leader's description of a volume into what the data path uses.
#pragma once

#include "control/control.pb.h"
#include "wire/volume_route.h"

namespace ramvol {

VolumeRoute decode_route(const control::Route& route);

}  // namespace ramvol
