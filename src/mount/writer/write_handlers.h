// The steps of the FUSE requests that write a file and acknowledge its changes.
//
// write_handlers.cc has the whole path of an ordinary write. The workarounds that some writes need
// in addition are in kernel_workarounds/guarded_write_handlers.cc, which calls these functions.
#pragma once

#include "mount/writer/writer_mount.h"

namespace ramvol {

// Answers the FUSE_GETXATTR for the length of the file's capabilities, with which the kernel begins
// each write, truncation and chown. getxattr() sends the same request.
void reply_capability_length(const FuseRequest& request, InodeId inode_id);

// These two must precede each change of a file's data or attributes.
//
// The sender of the change holds the inode's lock, so the kernel has dropped the pages that an
// earlier change had left. The rest of its call changes no byte before `next_offset`.
Caller begin_change(const FuseRequest& request, InodeId inode_id, bool defers_acknowledgement,
                    std::uint64_t next_offset = UINT64_MAX);
// The request may extend the file to `end`.
void record_modification(const FuseRequest& request, InodeId inode_id, std::uint64_t end = 0,
                         bool is_by_path = false);

// Performs the FUSE_WRITE of a write(). It calls the next two, and FileSystem::write_file() between
// them.
void write_file_data(const FuseRequest& request, const Extent& range, Bytes data, int open_flags);
Caller begin_write(const FuseRequest& request, const Extent& range, int open_flags);
void complete_write(const FuseRequest& request, const Caller& caller, const Extent& range,
                    const FileResult<FileStatus>& status);

// Performs the FUSE_WRITE with which the kernel saves the stores to a mapping.
void write_back_file_data(const FuseRequest& request, const Extent& range, Bytes data);

// These perform FUSE_FLUSH, which is a close(), FUSE_FSYNC or FUSE_FSYNCDIR, and FUSE_SYNCFS.
void flush_file(const FuseRequest& request, InodeId inode_id);
void synchronize_file(const FuseRequest& request, InodeId inode_id);
void synchronize_file_system(const FuseRequest& request);

}  // namespace ramvol
