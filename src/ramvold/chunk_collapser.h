// A background thread for the chunks that are on small pages: those that the event loop touched
// first, and those for which the kernel had no huge page. It collapses them, and meanwhile bounds
// how many small pages are mapped. It sleeps while there are none. Thread-safe.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "ramvold/segment_mapping.h"

namespace ramvol {

struct CollapserOptions {
  // Small pages are unmapped beyond this, because an exit takes about 60 ms per GiB of them.
  std::size_t max_small_mapped_bytes = 1 * kGiB;
  // Chunks that earlier daemons filled are checked after this delay, so as not to slow the restart.
  Duration inherited_chunk_delay = 1s;
};

class ChunkCollapser {
 public:
  // Earlier daemons used the chunks below `inherited_end`.
  ChunkCollapser(const SegmentMapping& mapping, ChunkIndex inherited_end, CollapserOptions options);
  ~ChunkCollapser();

  // Collapses `chunk` on the calling thread. After a failure, the background thread retries.
  Result<void> collapse_now(ChunkIndex chunk);
  // Leaves `chunk` to the background thread.
  void collapse_later(ChunkIndex chunk);

 private:
  using Clock = std::chrono::steady_clock;

  void run_thread(ChunkIndex inherited_end);
  [[nodiscard]] Clock::time_point get_wake_time() const;
  [[nodiscard]] bool can_exceed_mapped_limit() const;
  // Both release `lock` during system calls.
  void collapse_next_chunk(std::unique_lock<std::mutex>& lock);
  void limit_mapped_set(std::unique_lock<std::mutex>& lock);

  const SegmentMapping& mapping_;
  const CollapserOptions options_;
  std::atomic<std::size_t> huge_chunk_count_ = 0;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<ChunkIndex> small_chunks_;  // Guarded by mutex_. Not known to be huge.
  bool is_stopping_ = false;             // Guarded by mutex_.

  // Used only by the thread.
  Clock::time_point collapse_time_;
  Clock::time_point limit_check_time_;
  Duration retry_delay_{};
  bool has_warned_ = false;

  std::thread thread_;
};

}  // namespace ramvol
