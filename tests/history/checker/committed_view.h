// A writable mount can return from a write, and show it to its own reads, before it is
// acknowledged. The committed view of a history has only what tells of the volume itself.
#pragma once

#include <span>

#include "checker/history.h"

namespace ramvol::history {

// Returns `history` with these changes:
// - A deferred write completes with the writer's next acknowledged write, or its exit with code 0.
//   If there is neither, it stays pending and keeps `is_deferred`.
// - A writer's read of its own unacknowledged write is removed. Reports one that misses it.
VolumeHistory build_committed_view(const VolumeHistory& history, std::span<const Event> events,
                                   Report& report);

}  // namespace ramvol::history
