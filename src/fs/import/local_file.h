// Reads one file of a local file system for an import. No function follows a symbolic link.
#pragma once

#include <sys/stat.h>

#include <vector>

#include "fs/import/volume_builder.h"

namespace ramvol {

InodeAttributes convert_file_status(const struct stat& status);

// `descriptor` is open for reading if it is a regular file or a directory, and otherwise has
// O_PATH. Fails for an ACL, or another extended attribute that a volume does not store.
Result<ImportedInode> read_local_inode(int descriptor, const struct stat& status);

// Returns the parts of a regular file that are not holes. Their stream_id is 0.
Result<std::vector<Extent>> list_data_extents(int descriptor, const struct stat& status);

// Fails if the file ends before `destination` is full.
Result<void> read_local_bytes(int descriptor, std::uint64_t offset, MutableBytes destination);

}  // namespace ramvol
