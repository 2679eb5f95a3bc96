// Background threads that put huge pages ahead of the allocator, so that the event loop takes one
// cheap fault per chunk (journal/design/huge-pages.md). They sleep while nothing is allocated.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"
#include "ramvold/chunk_collapser.h"

namespace ramvol {

struct PopulatorOptions {
  // Memory is populated for this long ahead, at the recent allocation rate.
  Duration lookahead_duration = 100ms;
  std::size_t max_lookahead_bytes = 256 * kMiB;
  // Threads are added while work is waiting. In a virtual machine whose host allocates memory on
  // first touch, each populates only 0.3 GB/s.
  std::size_t max_thread_count = std::min(8U, std::thread::hardware_concurrency());
  // Chunks that earlier daemons filled are checked after this delay, so as not to slow the restart.
  Duration inherited_chunk_delay = 1s;
};

class PagePopulator {
 public:
  // `unused_chunk` holds the start of the memory that was never allocated.
  PagePopulator(const SegmentMapping& mapping, ChunkIndex unused_chunk,
                PopulatorOptions options = {});
  ~PagePopulator();

  // Reports that the allocator has reached `chunk`. Always called by the same thread.
  void set_unused_chunk(ChunkIndex chunk, Time now);

 private:
  void run_thread();
  // Requires mutex_.
  void wake_or_add_thread();

  const SegmentMapping& mapping_;
  const PopulatorOptions options_;

  std::mutex mutex_;
  std::condition_variable condition_;
  // Guarded by mutex_.
  ChunkIndex current_chunk_;  // Holds the unused offset.
  ChunkIndex next_chunk_;     // No thread has taken this chunk or a later one.
  ChunkIndex end_chunk_;      // The chunks below it should be populated.
  bool is_stopping_ = false;
  std::size_t idle_thread_count_ = 0;
  std::vector<std::thread> threads_;

  // Used only by set_unused_chunk().
  Time current_chunk_time_{};
  double recent_chunk_count_ = 0;  // Decays exponentially over lookahead_duration.

  ChunkCollapser collapser_;
};

}  // namespace ramvol
