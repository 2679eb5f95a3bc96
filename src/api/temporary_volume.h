// Volumes that belong to the process that created them: those of `ramvol run --rm`, and the clones
// of caches. Their ttl deletes them after that process is killed, so no other writer may use one.
#pragma once

#include "base/error.h"
#include "wire/temporary_marker.h"
#include "wire/volume_route.h"

namespace ramvol {

// Between the lookups of a writer that waits for the deletion of a temporary volume.
inline constexpr Duration kVolumeLookupInterval = 250ms;

// Returns kBusy if `route` is that of a temporary volume which its request did not create. Call it
// before the attach, which would restart the ttl.
inline Result<void> check_volume_owner(const VolumeRoute& route) {
  if (route.parameters.ttl != kTemporaryVolumeTtl || route.is_created) {
    return {};
  }
  if (route.parameters.is_private() || route.parameters.is_unpublished_output()) {
    return make_private_volume_error(route);
  }
  return make_error(ErrorCode::kBusy,
                    "volume \"{}\" is a temporary volume of another job, as from `ramvol run "
                    "--rm`. It is deleted when that job ends, or within 30 s of a kill unless it "
                    "has readers; `ramvol volume update {} --ttl 0s` keeps it after a kill",
                    route.name, route.name);
}

}  // namespace ramvol
