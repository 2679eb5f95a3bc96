// The steps of the FUSE requests that open, inspect, read and release one inode. Without handlers
// for locks, the kernel implements those per mount.
//
// file_handlers.cc has the whole path of an ordinary call. The workarounds that some files need in
// addition are in kernel_workarounds/guarded_file_handlers.cc, which calls these functions.
#pragma once

#include "mount/writer/writer_mount.h"

namespace ramvol {

// Begins a FUSE_GETATTR, and returns false if it has answered it. A request that names an
// open file is that of a read() or an lseek().
bool begin_status_query(const FuseRequest& request, InodeId inode_id, bool has_file_info);
// Unless `has_confirmed`, the default mode confirms the attachment before it calls `callback`.
void query_status(const FuseRequest& request, InodeId inode_id, bool has_confirmed,
                  FileCallback<FileStatus> callback);

// Performs FUSE_OPEN or FUSE_OPENDIR, except for its reply. `is_own_thread` is set if this process
// has sent it.
FileResult<void> open_inode(const FuseRequest& request, InodeId inode_id, int open_flags,
                            bool is_own_thread);
void release_inode(const FuseRequest& request, InodeId inode_id, int open_flags);

// These two perform FUSE_READ. The first returns the `read_id` for the second.
std::uint64_t begin_file_read(const FuseRequest& request, const Extent& range, bool is_direct);
void reply_with_data(const FuseRequest& request, const Extent& range, std::uint64_t read_id);

}  // namespace ramvol
