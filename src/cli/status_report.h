// The text of `ramvol status`. Its length does not depend on the size of the cluster.
#pragma once

#include <string>
#include <vector>

#include "cli/output.h"
#include "control/control.pb.h"

namespace ramvol {

// Returns label and value pairs for the nodes, volumes, memory, root group, rebuild and upgrade.
std::vector<TableRow> summarize_cluster(const control::ClusterStatus& status);

// Returns one line for each kind of problem, worst first, with the operator's next step. `nodes`
// only supplies names, and may be empty.
std::vector<std::string> describe_problems(const control::ClusterStatus& status,
                                           const std::vector<control::NodeSummary>& nodes);

// For a `status` with refuses_unknown_names.
std::string describe_name_refusal(const control::ClusterStatus& status);

}  // namespace ramvol
