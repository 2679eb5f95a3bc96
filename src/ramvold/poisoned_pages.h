// Recovery from an uncorrectable memory error in the segment (journal/design/poisoned-pages.md).
//
// The kernel keeps a poisoned page in the memfd, and raises SIGBUS at each access by any daemon.
// The handler replaces it with zeros and ends the daemon, so the next one sees a corrupt page that
// its checksums detect. The fixed regions have no checksum and belong to all replicas: for a page
// among them, the handler ends the anchor, and the node's successor is a new incarnation.
#pragma once

#include "ramvold/segment_mapping.h"

namespace ramvol {

// Call it once, before the first access to `mapping`, which must stay valid. Only the calling
// thread may access the mapping.
void install_poisoned_page_handler(const SegmentMapping& mapping, pid_t anchor_pid);

}  // namespace ramvol
