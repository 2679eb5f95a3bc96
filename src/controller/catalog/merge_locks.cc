#include "controller/catalog/merge_locks.h"

#include <algorithm>

#include "base/error.h"
#include "control/limits.h"

namespace ramvol {
namespace {

// The clone of a published job watches no key any more.
const Volume* find_unpublished_clone(ClusterState& state, VolumeId clone_id) {
  const Volume* clone = state.find_volume(clone_id);
  return clone != nullptr && clone->phase == control::PHASE_ACTIVE &&
                 clone->parameters.is_deleted == 0 && !clone->lineage.watched_keys().empty()
             ? clone
             : nullptr;
}

}  // namespace

Result<void> check_merging_clone(ClusterState& state, const QualifiedName& key, VolumeId clone_id) {
  const Volume* clone = find_unpublished_clone(state, clone_id);
  if (clone == nullptr || clone->qualify_name(clone->lineage.watched_keys(0)) != key) {
    return make_error(ErrorCode::kNotFound,
                      "volume_id={} was deleted, or is no unpublished clone of cache key={}",
                      clone_id, key.name);
  }
  return {};
}

void MergeLocks::remove_ended_holders(Queue& queue, Time now) {
  while (!queue.empty() && (now >= queue.front()->expiry_time ||
                            now - kMaxMergeLockTime >= queue.front()->grant_time ||
                            find_unpublished_clone(state_, queue.front()->clone_id) == nullptr)) {
    queue.pop_front();
  }
}

std::shared_ptr<MergeLocks::Waiter> MergeLocks::add_waiter(const QualifiedName& key,
                                                           VolumeId clone_id, Time now) {
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kMergeLockLease;
    for (auto entry = queues_.begin(); entry != queues_.end();) {
      remove_ended_holders(entry->second, now);
      entry = entry->second.empty() ? queues_.erase(entry) : std::next(entry);
    }
  }
  Queue& queue = queues_[key];
  remove_ended_holders(queue, now);
  const auto waiter = std::ranges::find(queue, clone_id, &Waiter::clone_id);
  return waiter != queue.end() ? *waiter
                               : queue.emplace_back(std::make_shared<Waiter>(Waiter{clone_id}));
}

bool MergeLocks::try_acquire(const QualifiedName& key, Waiter& waiter, Time now) {
  waiter.expiry_time = now + kMergeLockLease;
  Queue& queue = queues_[key];
  remove_ended_holders(queue, now);
  if (queue.empty() || queue.front().get() != &waiter) {
    return false;
  }
  waiter.grant_time = std::min(waiter.grant_time, now);
  return true;
}

}  // namespace ramvol
