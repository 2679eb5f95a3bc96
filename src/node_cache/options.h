// What the program that runs a daemon gives its node cache.
#pragma once

#include <functional>
#include <memory>

#include "node_cache/tuning.h"

namespace ramvol {

inline constexpr std::size_t kCacheSlabBytes = 2 * kMiB;

// The memory of one slab, of kCacheSlabBytes.
class SlabMemory {
 public:
  virtual ~SlabMemory() = default;

  [[nodiscard]] virtual MutableBytes get_bytes() = 0;
  // From now until its next store, each aligned page may turn into zeros at any time.
  virtual void allow_reclaim() {}
};

// Returns null if no memory is available.
using SlabAllocator = std::function<std::unique_ptr<SlabMemory>()>;

std::unique_ptr<SlabMemory> allocate_heap_slab();

struct NodeCacheOptions {
  NodeCacheTuning tuning;
  SlabAllocator allocate_slab = allocate_heap_slab;
};

}  // namespace ramvol
