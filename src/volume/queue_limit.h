// Limits the uncommitted writes of one tenant to about 1.5 times what its path holds. Writes beyond
// that add no throughput, but fill the links and the followers' event loops, in which every request
// of another tenant then waits (journal/design/tenant-fairness.md). Not thread-safe.
#pragma once

#include "link/delay_window.h"

namespace ramvol {

class QueueLimit {
 public:
  static constexpr std::uint64_t kMinBytes = 512 * kKiB;

  [[nodiscard]] std::uint64_t get_limit_bytes() const { return limit_bytes_; }

  // `preceding_bytes` were uncommitted when the write was admitted.
  void record_commit(std::uint64_t preceding_bytes, std::uint64_t payload_bytes,
                     Duration commit_time, Time now) {
    // Only a short queue shows the time of the path, which may have changed.
    if (has_path_time() && now - probe_time_ > std::max(kMinProbeInterval, 100 * path_time_)) {
      path_time_ = Duration::max();
      limit_bytes_ = kMinBytes;
      return;
    }
    if (preceding_bytes < kMinBytes) {
      probe_time_ = has_path_time() ? probe_time_ : now;
      path_time_ = std::min(path_time_, commit_time);
    }
    if (has_path_time()) {
      const WindowTuning tuning{kMinBytes, kMinBytes, UINT64_MAX,
                                path_time_ * 3 / 2 + kToleratedDelay};
      limit_bytes_ =
          adapt_window(tuning, limit_bytes_, preceding_bytes + payload_bytes, commit_time);
    }
  }

 private:
  static constexpr Duration kMinProbeInterval = 1s;
  static constexpr Duration kToleratedDelay = 250us;

  [[nodiscard]] bool has_path_time() const { return path_time_ != Duration::max(); }

  std::uint64_t limit_bytes_ = kMinBytes;
  Duration path_time_ = Duration::max();  // The shortest commit time since probe_time_.
  Time probe_time_{};
};

}  // namespace ramvol
