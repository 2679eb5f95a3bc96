// Faults in the buffer of a large write() that the kernel sends page by page.
//
// The kernel ends a FUSE_WRITE at each page of an unaligned buffer that is not resident, and each
// request waits for the file's readers. See journal/bugs/write-from-new-buffer-was-slow.md.
//
// Test: test_large_write_from_non_resident_pages_is_not_late.
// Removable once fuse_fill_write_pages() continues its request after a partial copy.
#pragma once

#include "mount/writer/writer_mount.h"

namespace ramvol {

// Call it for each FUSE_WRITE of a write(). A helper thread inspects the caller, because reading
// its memory waits for its mmap lock, whose holder can be waiting for this mount.
void populate_write_buffer(const FuseRequest& request, const Extent& range);

}  // namespace ramvol
