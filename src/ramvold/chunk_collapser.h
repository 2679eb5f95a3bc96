// A background thread for the chunks that may be on small pages: those of earlier daemons, those
// that the event loop touched first, and those for which the kernel had no huge page. It collapses
// them, and sleeps while there are none. Thread-safe.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "base/time.h"
#include "ramvold/segment_mapping.h"

namespace ramvol {

class ChunkCollapser {
 public:
  // Earlier daemons used the chunks below `inherited_end`. They are mapped, and so locked again,
  // after `inherited_chunk_delay`.
  ChunkCollapser(const SegmentMapping& mapping, ChunkIndex inherited_end,
                 Duration inherited_chunk_delay);
  ~ChunkCollapser();

  // Collapses `range` on the calling thread. If that fails, it is populated with small pages, and
  // the background thread retries.
  Result<void> collapse_now(ChunkRange range);
  // Leaves `range` to the background thread.
  void collapse_later(ChunkRange range);

 private:
  void run_thread(ChunkIndex inherited_end, Duration inherited_chunk_delay);
  // Returns false if the collapser is stopping.
  bool sleep_for(Duration delay);
  // Returns nothing if the collapser is stopping.
  std::optional<ChunkRange> wait_for_small_chunks();

  const SegmentMapping& mapping_;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<ChunkRange> small_chunks_;  // Guarded by mutex_. Not known to be huge.
  bool is_stopping_ = false;             // Guarded by mutex_.

  std::thread thread_;
};

}  // namespace ramvol
