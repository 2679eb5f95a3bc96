// Finds the parent of a clone. The caller stores the clone's record in the same step, so the parent
// is referred to before the clone exists.
#pragma once

#include <optional>
#include <vector>

#include "controller/state/cluster_state.h"

namespace ramvol {

struct CloneTiming {
  Time now;
  bool is_warming_up = false;  // See Membership::is_warming_up().
  bool may_wait = false;
};

// Returns the nodes of every volume that can become a layer of the volume of `request`.
std::vector<Node*> find_nodes_of_sources(ClusterState& state,
                                         const control::CreateVolumeRequest& request);

// Sets the parameters of `request`, and returns the lineage of its volume, which is empty if it has
// no source. Returns nothing while the parent is unavailable, but expected back in a moment.
Result<std::optional<control::Lineage>> resolve_clone_source(ClusterState& state,
                                                             control::CreateVolumeRequest& request,
                                                             const CloneTiming& timing);

// Sets the parameters of `request` for a cache's clone without layers, and returns its lineage.
control::Lineage make_empty_lineage(control::CreateVolumeRequest& request,
                                    std::uint32_t skipped_key_bits);

// Adds the restored key and the warnings to the route of `volume`, which `source` has created.
void describe_restoration(ClusterState& state, const control::CloneSource& source,
                          const Volume& volume, Time now, control::Route& route);

}  // namespace ramvol
