// The inodes whose modification time the kernel lacks, until none has been used for kQuietTime.
// Performs no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "base/time.h"
#include "fs/file_types.h"

namespace ramvol {

class TimePushQueue {
 public:
  static constexpr Duration kQuietTime = 10ms;

  // Adds the inode, or postpones it.
  void record_use(InodeId inode_id, Time now) {
    use_times_[inode_id] = now;
    deadline_ = std::min(deadline_, now + kScanInterval);
  }

  // Returns when to call take_quiet_inodes().
  [[nodiscard]] Time get_deadline() const { return deadline_; }

  std::vector<InodeId> take_quiet_inodes(Time now) {
    std::vector<InodeId> inode_ids;
    absl::erase_if(use_times_, [&](const auto& entry) {
      const bool is_quiet = entry.second + kQuietTime <= now;
      if (is_quiet) {
        inode_ids.push_back(entry.first);
      }
      return is_quiet;
    });
    deadline_ = use_times_.empty() ? kNever : now + kScanInterval;
    return inode_ids;
  }

 private:
  static constexpr Duration kScanInterval = 2 * kQuietTime;

  absl::flat_hash_map<InodeId, Time> use_times_;
  Time deadline_ = kNever;
};

}  // namespace ramvol
