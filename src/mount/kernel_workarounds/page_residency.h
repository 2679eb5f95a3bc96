// Inspects the kernel's cached pages of a file through a mapping. The calling thread must not hold
// /dev/fuse, and must own the file or be allowed to write it. The file's dirty pages are written
// back. The result is 0 or an errno value.
//
// Test: test_extension_exposes_no_store_beyond_the_previous_end.
// Removable once a retrieval can return the bytes beyond the size, and Linux 7.3 is the oldest
// supported kernel.
#pragma once

#include <cstdint>

#include "fs/tree/page_set.h"

namespace ramvol {

// Adds the pages that are cached and up to date to `pages`, without waiting for their locks.
// `offset` is that of a page.
int list_resident_pages(int descriptor, std::uint64_t offset, std::uint64_t length, PageSet& pages);
// Finds whether the last page is cached with a byte other than zero beyond `file_size`.
int check_page_tail(int descriptor, std::uint64_t file_size, bool& has_data);
// Stores zeros, which may be beyond the end of the file in its last page. `descriptor` has O_RDWR.
int zero_mapped_bytes(int descriptor, std::uint64_t offset, std::uint64_t length);

}  // namespace ramvol
