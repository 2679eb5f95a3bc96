// Jobs that clone a cache, read its layers, and then publish, fail or die, as `ramvol run --cache`
// does. They run in the clients of the Workload, so its faults stop them at any step.
#pragma once

#include "sim/check/cache_model.h"
#include "sim/random/workload.h"
#include "sim/runtime/log_listener.h"

namespace ramvol::sim {

class CacheWorkload {
 public:
  CacheWorkload(SimulatedCluster& cluster, Workload& workload, const RunOptions& options,
                Random random)
      : cluster_(cluster), workload_(workload), options_(options), random_(random) {}

  // Starts a job, or rarely the deletion of a key, and does not wait for it. In a quarter of the
  // runs, a changing quota makes some jobs evict a key.
  void start_action();

  // Once the cluster is repaired: only the keys' versions and their layers may remain, all of them
  // must be readable, and nothing may remain after the keys are deleted.
  void check_final_state();

 private:
  class Job;

  void require(const CheckFailure& failure) const;
  void delete_key(SimulatedClient& client, const std::string& key);
  void change_quota(SimulatedClient& client);
  void record_logged_eviction(std::string_view line);
  void wait_for_collection();
  CheckFailure find_garbage();

  SimulatedCluster& cluster_;
  Workload& workload_;
  const RunOptions& options_;
  Random random_;
  CacheModel model_;
  std::uint64_t action_count_ = 0;
  LogListener eviction_listener_{[this](std::string_view line) { record_logged_eviction(line); }};
  std::vector<std::weak_ptr<Job>> jobs_;
};

}  // namespace ramvol::sim
