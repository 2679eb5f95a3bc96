// Compares the root group's records with the groups and the nodes.
#pragma once

#include <string>

#include "sim/cluster/simulated_cluster.h"

namespace ramvol::sim {

// Returns an empty string if every volume is healthy, and the root's records, the groups'
// configurations and the replicas and reservations of all running nodes agree. Otherwise describes
// the first difference. Runs the simulation.
std::string find_root_disagreement(SimulatedCluster& cluster);

}  // namespace ramvol::sim
