// Starts and ends the detached anchors of a local cluster.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "cli/local_cluster_directory.h"

namespace ramvol {

// Starts an anchor for each node, and waits until each has a serving daemon. Stores the bound
// addresses in `nodes`, and returns the incarnations. After a failure, some anchors may be running.
Result<std::vector<std::string>> start_anchors(const LocalClusterDirectory& directory,
                                               std::span<LocalNode> nodes,
                                               std::uint64_t segment_bytes,
                                               const std::vector<Address>& seed_addresses);

// Ends the running anchors of `nodes`, even stopped ones, and waits until they and their daemons
// have exited. Returns their count.
Result<std::size_t> stop_anchors(const LocalClusterDirectory& directory,
                                 std::span<const LocalNode> nodes);

}  // namespace ramvol
