// Orders the jobs that merge into one cache key, so that each merges once. Without it, all but one
// of them would lose each compare-and-swap. A lock only saves work: no publication checks it, and a
// new root leader starts without any. See docs/design/cache-merges.md. Not thread-safe.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "controller/state/cluster_state.h"

namespace ramvol {

class MergeLocks {
 public:
  struct Waiter {
    VolumeId clone_id{};
    Time expiry_time{};
    Time grant_time = kNever;
  };

  explicit MergeLocks(ClusterState& state) : state_(state) {}

  // Returns the entry of the job with `clone_id` in the queue of `key`, and appends it if absent.
  std::shared_ptr<Waiter> add_waiter(const QualifiedName& key, VolumeId clone_id, Time now);

  // Renews `waiter`, and returns whether it holds the lock. A lock ends with the publication or
  // deletion of its clone, after kMergeLockLease without a renewal, and after kMaxMergeLockTime.
  bool try_acquire(const QualifiedName& key, Waiter& waiter, Time now);

 private:
  using Queue = std::deque<std::shared_ptr<Waiter>>;

  void remove_ended_holders(Queue& queue, Time now);

  ClusterState& state_;
  std::map<QualifiedName, Queue> queues_;
  Time next_sweep_time_{};
};

// Fails unless `clone_id` is an unpublished clone whose first key is `key`.
Result<void> check_merging_clone(ClusterState& state, const QualifiedName& key, VolumeId clone_id);

}  // namespace ramvol
