// Finds the space for a larger size of a volume, in its tenant's quota and on its nodes.
#pragma once

#include "controller/controller_context.h"

namespace ramvol {

// Returns true if the volume may have `parameters` now, and false if the caller must ask again
// because space is being freed. It returns false only with `may_wait`. May evict caches.
Result<bool> prepare_growth(ControllerContext& context, const Volume& volume,
                            const VolumeParameters& parameters, bool may_wait);

}  // namespace ramvol
