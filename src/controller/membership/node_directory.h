// The list of all nodes and their cells, from which each node cache computes the owners of chunks.
#pragma once

#include "controller/state/cluster_state.h"

namespace ramvol {

// Returns the answer to a node whose directory has `known_digest`. A node asks only while its cache
// is in use, so an idle fleet sends no directory.
control::NodeDirectory make_node_directory(ClusterState& state, std::uint32_t known_digest);

}  // namespace ramvol
