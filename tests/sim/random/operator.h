// The administrative actions of a random run.
#pragma once

#include <memory>
#include <set>

#include "sim/check/history_checker.h"
#include "sim/random/workload.h"

namespace ramvol::sim {

class Operator {
 public:
  virtual ~Operator() = default;

  // Starts one random action, and does not wait for it.
  virtual void start_action() = 0;

  // After a period of faults: recovers the root group if it is lost.
  virtual void restore_root() {}

  // After the last fault: runs until every volume that can be repaired has three current replicas
  // and no other replica exists. Reports a violation if that does not happen.
  virtual void check_final_state() = 0;
};

// Stands in for the root group: moves replicas through ReplicaHost, more often than a root would.
std::unique_ptr<Operator> create_direct_operator(SimulatedCluster& cluster, Random random);

// Creates, deletes and lists volumes, and drains, adds and upgrades nodes, through the root group.
std::unique_ptr<Operator> create_root_operator(SimulatedCluster& cluster, Workload& workload,
                                               const RunOptions& options, Random random);

VolumeOptions draw_volume_options(Random& random, const ClusterOptions& options);

// Returns whether the volume has three voters and no learner, all complete and at one log index,
// and no other node has a replica of it.
bool is_fully_replicated(SimulatedCluster& cluster, VolumeId volume_id);

// Describes a replica whose volume is neither a root group nor one of `listed_ids`, if there is
// one.
CheckFailure find_unlisted_replica(SimulatedCluster& cluster, const std::set<VolumeId>& listed_ids);

}  // namespace ramvol::sim
