// The memory of the node cache. It is private to the daemon, so a restart frees it, in the
// AddressSpaceHolder. The kernel reclaims it like its own page cache, and so it never makes a write
// or a job run out of memory.
//
// A slab is one huge page, whose first touch can take 7 ms in a virtual machine. So while the cache
// grows, background threads populate the next slabs (journal/design/node-cache.md).
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "node_cache/options.h"

namespace ramvol {

// Takes no memory and no thread before its first slab. It must outlive its slabs.
class SlabPool {
 public:
  // Without threads, the caller takes the page faults, at a limited rate.
  explicit SlabPool(bool allows_threads) : allows_threads_(allows_threads) {}
  ~SlabPool();

  // Returns null if no slab can be had without a delay. Always called by the same thread.
  std::unique_ptr<SlabMemory> allocate_slab();

 private:
  class Slab;

  // Requires mutex_.
  void map_arena();
  void release_slab(std::byte* address);
  void run_thread();
  bool may_populate_in_caller();

  const bool allows_threads_;
  Time next_population_time_{};
  std::mutex mutex_;
  std::condition_variable condition_;
  // Guarded by mutex_.
  std::vector<std::byte*> unpopulated_slabs_;
  std::vector<std::byte*> populated_slabs_;
  std::size_t due_count_ = 0;    // The slabs that the threads have yet to start populating.
  std::size_t spare_count_ = 0;  // Those, the ones in progress and populated_slabs_.
  std::size_t used_count_ = 0;
  bool is_stopping_ = false;

  std::vector<std::jthread> threads_;  // The last member, so that they are joined first.
};

}  // namespace ramvol
