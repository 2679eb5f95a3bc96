// Chooses the nodes that grant the root's lease on its names (name_lease.h).
#pragma once

#include <functional>

#include "control/grantors.h"
#include "controller/state/cluster_state.h"

namespace ramvol {

// Returns the root's members, and other nodes from the failure domains in turn, at most
// kMaxGrantorCount in all, ordered by incarnation. A node that is dead or draining is left out, so
// that it can stop without blocking names. A silent one is kept only if it satisfies `is_grantor`.
[[nodiscard]] GrantorList select_grantors(ClusterState& state,
                                          const std::function<bool(const Node&)>& is_grantor);

}  // namespace ramvol
