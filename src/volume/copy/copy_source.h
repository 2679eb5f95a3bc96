// The source's side of a copy pass. It keeps no state and takes no snapshot: each chunk shows the
// pages as they are when it is built. See copy_target.h for why that suffices.
#pragma once

#include <vector>

#include "raft/raft_state.h"
#include "volume/repair/page_guard.h"
#include "wire/copy_chunk.h"

namespace ramvol {

// Replaces `payload_parts` with the chunk's pages. The chunk is refused if the replica is not
// complete, or is below the request's floor.
CopyChunk build_copy_chunk(const RaftState& raft_state, PageGuard& page_guard,
                           const CopyRequest& request, std::vector<Bytes>& payload_parts);

}  // namespace ramvol
