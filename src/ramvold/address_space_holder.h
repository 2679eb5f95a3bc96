// Takes the teardown of the daemon's page tables off the path of a restart (journal/huge-pages.md).
// The last process that uses an address space frees it, before its sockets close and before it can
// be reaped. That takes 0.5 ms per mapped GiB of huge pages, and 100 ms per GiB of small ones.
#pragma once

#include "ramvol/error.h"

namespace ramvol {

// Starts a process that shares the caller's address space, stores nothing to the segment, holds no
// other descriptor than a pidfd, and exits once all threads of the caller have. Call it only once.
Result<void> spawn_address_space_holder();

}  // namespace ramvol
