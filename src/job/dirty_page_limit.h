// Keeps a writable mount's dirty pages from filling the memory cgroup that it shares with its job.
// A mount that outgrows its MemoryReserve could otherwise reclaim nothing but the pages that it has
// yet to save (journal/design/memory-cgroups.md).
#pragma once

#include <string>

namespace ramvol {

// Makes the kernel throttle the job above an eighth of the memory limit. `device` is MAJOR:MINOR.
// Needs root, a writable /sys and Linux 6.2; without them, only the reserve applies.
void limit_dirty_pages(const std::string& device);

}  // namespace ramvol
