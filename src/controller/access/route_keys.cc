#include "controller/access/route_keys.h"

#include "control/encoding.h"

namespace ramvol {

void add_volume_keys(control::Route& route, const Principal& principal, VolumeAccess access) {
  if (principal.claims.role != Role::kTenant || !principal.derive_volume_key) {
    return;
  }
  route.set_volume_key(
      encode_record(principal.derive_volume_key(VolumeId{route.volume_id()}, access)));
  for (control::Route& layer : *route.mutable_layers()) {
    layer.set_volume_key(encode_record(
        principal.derive_volume_key(VolumeId{layer.volume_id()}, VolumeAccess::kLayerRead)));
  }
}

}  // namespace ramvol
