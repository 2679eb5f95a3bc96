// Drops the kernel's cached pages of changed files, on a thread of its own. The kernel completes an
// invalidation only after the pending reads of those pages, which the event loop has to answer.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "fs/file_types.h"
#include "mount/fuse_session.h"

namespace ramvol {

class PageInvalidator {
 public:
  explicit PageInvalidator(FuseSession& session) : session_(session) {}

  // The first call starts the thread.
  void schedule_invalidation(InodeId inode_id);

  // Requests must be handled until this returns true; only then may the object be destroyed.
  [[nodiscard]] bool is_idle();

 private:
  void run_invalidations(const std::stop_token& stop_token);

  FuseSession& session_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  absl::flat_hash_set<InodeId> scheduled_ids_;
  bool is_invalidating_ = false;
  std::jthread thread_;
};

}  // namespace ramvol
