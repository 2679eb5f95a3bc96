// Copies all pages of a volume out of the cluster, or into it. Both run the stack's loop.
#pragma once

#include "api/client_stack.h"
#include "backup/page_image.h"

namespace ramvol {

inline constexpr int kMaxCopyAttemptCount = 3;  // For one volume.

// Visits the whole pages of one committed state, in ascending order, and returns whether the volume
// is sealed. With `is_sealed` it needs only one replica. Otherwise it needs a quorum, and fails
// with kBusy if the volume is written meanwhile. Needs the cluster secret.
Result<bool> read_volume_pages(ClientStack& stack, const VolumeRoute& route, bool is_sealed,
                               const PageVisitor& visit_page);

// Writes the pages that `read_pages` passes to its argument, and waits for their acknowledgement.
Result<void> write_volume_pages(EventLoop& loop, VolumeIo& volume,
                                const std::function<Result<void>(const PageVisitor&)>& read_pages);

// Returns whether another attempt may succeed where a copy has failed with `error`.
bool is_transient_copy_error(const Error& error);

}  // namespace ramvol
