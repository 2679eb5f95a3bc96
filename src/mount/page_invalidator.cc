#include "mount/page_invalidator.h"

#include <utility>

namespace ramvol {

void PageInvalidator::schedule_invalidation(InodeId inode_id) {
  if (!thread_.joinable()) {
    thread_ = std::jthread([this](const std::stop_token& token) { run_invalidations(token); });
  }
  const std::scoped_lock lock(mutex_);
  scheduled_ids_.insert(inode_id);
  condition_.notify_one();
}

bool PageInvalidator::is_idle() {
  const std::scoped_lock lock(mutex_);
  return scheduled_ids_.empty() && !is_invalidating_;
}

void PageInvalidator::run_invalidations(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return !scheduled_ids_.empty(); })) {
    const absl::flat_hash_set<InodeId> inode_ids = std::exchange(scheduled_ids_, {});
    is_invalidating_ = true;
    lock.unlock();
    for (const InodeId inode_id : inode_ids) {
      session_.invalidate_pages(inode_id);
    }
    lock.lock();
    is_invalidating_ = false;
  }
}

}  // namespace ramvol
