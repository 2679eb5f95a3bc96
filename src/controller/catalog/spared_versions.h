// The versions of caches that the creation of a volume does not evict, besides its own layers.
#pragma once

#include <vector>

#include "controller/state/cluster_state.h"

namespace ramvol {

// Returns whether `request` is for a cache's clone that cannot replace the version that it would
// evict: its job only reads, or `caller` may not write its key, or it is an import, which may fail.
bool must_spare_versions(const Claims& caller, const control::CreateVolumeRequest& request);

// Returns the versions of all keys that `request` names, for its own clone and for its job's.
std::vector<VolumeId> list_named_versions(ClusterState& state,
                                          const control::CreateVolumeRequest& request);

}  // namespace ramvol
