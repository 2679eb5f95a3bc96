// Takes the nodes' reports of their replicas into the controller's state. A record never regresses:
// configurations are ordered by version, and leaders by term, whatever the order of the reports.
#pragma once

#include "controller/cluster_state.h"

namespace ramvol {

// A report with parameters, of an unknown volume from an earlier root epoch, adds that volume.
void apply_replica_report(ClusterState& state, Node& node, const control::ReplicaReport& report,
                          Time now);

// Adds the record of the root group itself if there is none, and updates its configuration.
void apply_root_configuration(ClusterState& state, const Configuration& configuration);

}  // namespace ramvol
