// Removes the bytes of a killed write() from the kernel's page cache.
//
// The kernel copies them into its pages, and withdraws the FUSE_WRITE if a fatal signal arrives
// before the mount has read it. The mount then knows only that some request is missing. The dying
// process closes its files before it releases its locks and before wait() returns, so that close
// waits until the file's pages are dropped.
#pragma once

#include <functional>

#include "mount/fuse_request.h"

namespace ramvol {

// For FUSE_FLUSH of `thread_id`, whose reply must wait for `callback`.
void revert_killed_writes_at_close(MountState& mount, InodeId inode_id, pid_t thread_id,
                                   std::function<void()> callback);
// After FUSE_RELEASE of a writable file, which can outlive the descriptors of the killed process.
void revert_killed_writes_at_release(MountState& mount, InodeId inode_id);

}  // namespace ramvol
