// The effect of a batch on the quota.
#pragma once

#include <cstdint>

#include "segment/replica_store.h"

namespace ramvol {

// Returns the exact number of pages that `index` would hold after `batch`.
std::uint64_t count_pages_after(PageIndex& index, const BatchView& batch);

}  // namespace ramvol
