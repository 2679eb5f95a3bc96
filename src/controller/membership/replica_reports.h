// Takes the nodes' reports of their replicas into the controller's state. A record never regresses:
// configurations are ordered by version, and leaders by term, whatever the order of the reports.
#pragma once

#include "controller/state/cluster_state.h"

namespace ramvol {

// A report with parameters, of an unknown volume from an earlier root epoch, adds that volume.
void apply_replica_report(ClusterState& state, Node& node, const control::ReplicaReport& report,
                          Time now);

// Takes a volume's record from a replica of a superseded root group. It may be outdated, so it
// counts like the report of one more replica. Its nodes must have been added.
void apply_previous_record(ClusterState& state, const control::VolumeRecord& record);

// Adds the record of the root group itself if there is none, and updates its configuration.
void apply_root_configuration(ClusterState& state, const Configuration& configuration);

}  // namespace ramvol
