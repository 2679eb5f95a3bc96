// Asks the kernel whether a page of a file is cached and up to date, without waiting for its lock.
#pragma once

#include <cstdint>

namespace ramvol {

// Returns 0 if it is, ENODATA if it is not, or another errno value. `offset` is that of a page. The
// calling thread must not hold /dev/fuse, and must own the file or be allowed to write it.
int check_page_residency(int descriptor, std::uint64_t offset);

}  // namespace ramvol
