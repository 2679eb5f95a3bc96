// The recovery of a cluster below kRootLeaseFeatureLevel, whose root has no lease and no grantors.
// A majority of the returned nodes excludes a second recovery, but does not stop the old root.
#pragma once

#include "root_client/recovery_quorum.h"

namespace ramvol {

// Returns the root's voters, and the sample of the cluster that every node remembers.
[[nodiscard]] GrantorList list_sampled_nodes(const RecoverySurvey& survey,
                                             const control::ClusterView& view);

}  // namespace ramvol
