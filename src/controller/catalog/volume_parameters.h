// Changes to the parameters of a volume. The root's record is their authority, and each replica
// gets them by a command that is repeated until its report agrees. Not thread-safe.
#pragma once

#include <optional>

#include "control/limits.h"
#include "controller/controller_context.h"
#include "controller/membership/volume_refresh.h"

namespace ramvol {

// Added to the ttl on the replicas while it is suspended, so that a recovered root learns both.
inline constexpr Duration kTtlSuspension = kMaxTtl;

// Changes the record and returns true, or leaves it unchanged. Idempotent. With `may_wait`, it
// returns false while evictions free the space for a larger size.
Result<bool> start_update(ControllerContext& context, Volume& volume,
                          const control::UpdateVolumeRequest& request, bool may_wait);

// Returns nothing while a replica that may yet lead has not confirmed the update, unless
// `is_overdue`. `refresh` must have started after start_update().
std::optional<Result<void>> check_update(const Volume& volume, const VolumeRefresh& refresh,
                                         Time now, bool is_overdue);

// Gives back the reservation that a sealed volume does not use, and updates the replicas.
void reconcile_parameters(ControllerContext& context, Volume& volume);

}  // namespace ramvol
