// The keys with which a token uses a volume and its layers on nodes that know no names.
#pragma once

#include "base/principal.h"
#include "control/control.pb.h"

namespace ramvol {

// Call it once `principal` is authorized for `access`, which is kRead or kWrite, to the volume of
// `route`. Does nothing unless the principal has Role::kTenant.
void add_volume_keys(control::Route& route, const Principal& principal, VolumeAccess access);

}  // namespace ramvol
