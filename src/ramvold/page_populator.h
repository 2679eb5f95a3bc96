// A background thread that keeps the segment on huge pages, so that the event loop takes no
// first-touch faults and a killed daemon has few page table entries to tear down
// (journal/huge-pages.md). It sleeps while nothing is allocated.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "ramvold/segment_mapping.h"

namespace ramvol {

struct PopulatorOptions {
  // Memory is populated for this long ahead, at the recent allocation rate.
  Duration lookahead_duration = 100ms;
  std::size_t max_lookahead_bytes = 256 * kMiB;
  // Small pages are unmapped beyond this, because an exit takes about 0.1 s per GiB of them.
  std::size_t max_small_mapped_bytes = 1 * kGiB;
  // Chunks that earlier daemons filled are checked after this delay, so as not to slow the restart.
  Duration inherited_chunk_delay = 1s;
};

class PagePopulator {
 public:
  // `unused_offset` is the start of the memory that was never allocated.
  PagePopulator(const SegmentMapping& mapping, std::size_t unused_offset,
                PopulatorOptions options = {});
  ~PagePopulator();

  // Called by the event loop in every iteration. Costs one comparison within a chunk.
  void set_unused_offset(std::size_t unused_offset, Time now);

 private:
  using Clock = std::chrono::steady_clock;

  // The chunks that should be populated.
  struct Window {
    ChunkIndex first = 0;  // Holds the unused offset.
    ChunkIndex end = 0;
  };

  void run_thread();
  [[nodiscard]] Clock::time_point get_wake_time() const;
  void populate_next_chunks(Window window);
  void collapse_small_chunks();
  bool try_collapse(ChunkIndex first, std::size_t count);
  [[nodiscard]] bool can_exceed_mapped_limit() const;
  void limit_mapped_set(ChunkIndex first_unused_chunk);

  const SegmentMapping& mapping_;
  const PopulatorOptions options_;

  // Used by the event loop.
  ChunkIndex current_chunk_;
  Time current_chunk_time_{};
  double recent_chunk_count_ = 0;  // Decays exponentially over lookahead_duration.

  std::mutex mutex_;
  std::condition_variable condition_;
  Window window_;             // Guarded by mutex_.
  bool is_stopping_ = false;  // Guarded by mutex_.

  // Used by the thread.
  ChunkIndex next_chunk_;
  std::deque<ChunkIndex> small_chunks_;  // Below next_chunk_, and not known to be huge.
  std::size_t huge_chunk_count_ = 0;
  Clock::time_point collapse_time_;
  Clock::time_point limit_check_time_;
  Duration retry_delay_{};
  bool has_warned_ = false;

  std::thread thread_;
};

}  // namespace ramvol
