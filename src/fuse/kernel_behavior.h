// The behaviours of the kernel's FUSE module that no flag of FUSE_INIT reveals.
//
// Distributions report X.Y.0 for kernels with any number of later patches. So a version proves that
// a kernel has a change, but hardly ever that it lacks one. Each function returns the answer that
// is safe on every kernel, unless the source of `version` shows the other one.
// journal/bugs/version-gate-disabled-append-guard.md lists the sources that were read.
#pragma once

#include "os/kernel_version.h"

namespace ramvol {

// Returns whether a write-back can zero the last page beyond the kernel's file size, as those that
// use iomap do. The long-term series 6.1 and 6.12 do not. Enterprise kernels, which take whole
// subsystems from later versions, report 6.12.0.
constexpr bool may_zero_beyond_size(KernelVersion version = get_kernel_version()) {
  return !(version[0] == 6 && (version[1] == 1 || (version[1] == 12 && version[2] > 0)));
}

// Returns whether munmap() can return before the mount has received the write-backs of its pages.
// Linux 6.16 removed the temporary copies of those pages.
constexpr bool may_queue_write_backs(KernelVersion version = get_kernel_version()) {
  return version < KernelVersion{6, 16};
}

// Returns whether FUSE_NOTIFY_RETRIEVE returns exactly the pages that a mapping can show. Earlier
// kernels return a page that is not up to date, or clear that flag of a mapped page.
constexpr bool retrieves_only_current_pages(KernelVersion version = get_kernel_version()) {
  return version >= KernelVersion{7, 3};
}

// Returns whether a late reply to a lookup or a listing can create an inode with valid attributes,
// although the kernel has changed and evicted that inode since the request. Linux 6.13 added
// `evict_ctr` against this, and 6.12.124 has it too.
constexpr bool may_cache_evicted_attributes(KernelVersion version = get_kernel_version()) {
  return version < KernelVersion{6, 12, 124};
}

// Returns whether a mount of the type fuseblk gets FUSE_SYNCFS.
constexpr bool sends_syncfs(KernelVersion version = get_kernel_version()) {
  return version >= KernelVersion{6, 18};
}

}  // namespace ramvol
