// The notifications that change what the kernel caches of a file.
//
// `device` is a descriptor of the FUSE connection, in the table of any thread. Each function
// returns 0 or an errno value. All but the last wait uninterruptibly for the locks of pages.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "ramvol/volume_io.h"

namespace ramvol {

// Raises the kernel's size to the end of `data`, and copies that into the page cache.
int store_cached_bytes(int device, std::uint64_t inode_id, std::uint64_t offset, Bytes data);

// Only raises the size, and waits for the lock of the last page after that.
void raise_cached_size(int device, std::uint64_t inode_id, std::uint64_t size);

// Writes back and drops the pages that `range` touches, in ascending order.
int invalidate_cached_pages(int device, const Extent& range);

// Makes the kernel ask for the attributes again, and discard those in the replies to its earlier
// requests. Fails if the kernel does not have the inode.
int invalidate_cached_attributes(int device, std::uint64_t inode_id);

}  // namespace ramvol
