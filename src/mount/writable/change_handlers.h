// The parts of the handlers of changes that are the same in every writable mount.
#pragma once

#include "mount/fuse_request.h"

namespace ramvol {

// Adds the handlers of `mknod`, `mkdir`, `symlink`, `setxattr` and `removexattr` to those of
// make_read_only_operations().
fuse_lowlevel_ops make_writable_operations();

// These three perform FUSE_CREATE, FUSE_RENAME and FUSE_LSEEK. `callback` must send the reply.
void create_file(const FuseRequest& request, const EntryName& entry, mode_t mode,
                 FileSystem::ChangeCallback callback);
void rename_entry(const FuseRequest& request, const EntryName& source, const EntryName& target,
                  unsigned int flags, FileSystem::ChangeCallback callback);
// For a file that may have a shared mapping. The kernel does not write its stores back before
// SEEK_HOLE or SEEK_DATA, so this reports no holes.
void seek_in_mapped_file(const FuseRequest& request, InodeId inode_id, off_t offset, int whence);

// `fields` has the FUSE_SET_ATTR flags of the members of `values` that change.
AttributeChange decode_attribute_change(const struct stat& values, int fields);
// Fails with EOPNOTSUPP for any `flags` of fallocate() but those of an AllocateMode.
FileResult<AllocateMode> decode_allocate_mode(int flags);

}  // namespace ramvol
