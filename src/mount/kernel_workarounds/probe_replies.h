// The replies to the FUSE requests of an InodeProbe, on a reader or a writer. They come from
// memory, also after the volume has failed, and the kernel caches no attribute of a file from them.
//
// Test: test_inotify_reports_no_call_of_the_mount_itself.
// Removable once InodeProbe is.
#pragma once

#include "mount/fuse_request.h"
#include "mount/kernel_workarounds/inode_probe.h"

namespace ramvol {

inline bool is_private_directory(InodeId inode_id) {
  return inode_id == kPrivateDirectoryId || inode_id == kPrivateSubdirectoryId;
}

void reply_private_directory_entry(const FuseRequest& request, InodeId inode_id);
void reply_private_directory_status(const FuseRequest& request, InodeId inode_id);

// Answers FUSE_LOOKUP with the probe's target. The caller has counted the reference.
void reply_probe_entry(const FuseRequest& request, InodeId parent_id, std::string_view name,
                       const FileStatus& status);
// Answers FUSE_GETATTR with `status`, as `probe` adjusts it.
void reply_probe_status(const FuseRequest& request, InodeProbe& probe,
                        const FileResult<FileStatus>& status);

}  // namespace ramvol
