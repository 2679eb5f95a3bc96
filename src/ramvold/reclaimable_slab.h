// The memory of the node cache. It is private to the daemon, so a restart frees it, in the
// AddressSpaceHolder. The kernel reclaims it like its own page cache, and so it never makes a write
// or a job run out of memory.
#pragma once

#include "node_cache/options.h"

namespace ramvol {

// Returns null if the kernel refuses the mapping.
std::unique_ptr<SlabMemory> allocate_reclaimable_slab();

}  // namespace ramvol
