// The scenario in which five jobs on every node read one sealed volume of 1 GB.
//
// The volume stores one page of each 256 KiB, the range that shares its owners. So each node owns
// the same share as of a full volume, and each page that it sends counts as 256 KiB. The links
// carry only the stored pages, so the scenario shows the bytes of the nodes, and not the time of
// the jobs.
#pragma once

#include "sim/fleet/fleet.h"

namespace ramvol::sim {

// All stored pages are equal, so the slabs of all nodes can be the same memory.
NodeCacheOptions make_shared_slab_options();

void run_hot_volume(Fleet& fleet);

}  // namespace ramvol::sim
