// The permission rules that the kernel leaves to the mount, although a request lacks the groups
// and capabilities that they need. Those come from /proc. A sender that it does not show is
// privileged only with uid 0. One that acts with other credentials than its own counts as
// privileged, except in a change that overlayfs passes on.
//
// Test: the setgid cases of test_file_writer_calls.py, and test_file_permissions.py.
// Removable once the kernel clears setgid and filters trusted.* itself, as for a local file system.
#pragma once

#include "mount/fuse_request.h"

namespace ramvol {

bool may_list_trusted_attributes(const FuseRequest& request);

// Repeats the kernel's check, which may have used the mode that an InodeProbe gave it.
bool may_search_directory(const FuseRequest& request, InodeId inode_id);

// A write, truncation or chown by a user outside the file's group clears setgid, but the kernel
// asks for that only if the group may execute the file. Returns `change` with the missing mode.
FileResult<AttributeChange> apply_setgid_rule(const FuseRequest& request, InodeId inode_id,
                                              AttributeChange change);

}  // namespace ramvol
