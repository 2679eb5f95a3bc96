// Questions about a FileTree, with POSIX permission checks. An inode that is not in the tree was
// deleted, and gives ESTALE.
#pragma once

#include <vector>

#include "fs/file_tree.h"

namespace ramvol {

// `access_mask` is a combination of R_OK, W_OK and X_OK.
bool has_permission(const Inode& inode, const Caller& caller, int access_mask);
bool is_in_group(const Caller& caller, std::uint32_t gid);
bool is_owner_or_root(const Inode& inode, const Caller& caller);

// Returns the inode if `caller` can reach it and has the permissions in `access_mask`.
FileResult<const Inode*> access_inode(const FileTree& tree, const Caller& caller, InodeId inode_id,
                                      int access_mask = 0);

struct ResolvedEntry {
  const Inode* parent;
  const Inode* inode;    // Null if the name does not exist.
  std::uint64_t cookie;  // Of the entry, or for a new entry.
};

// Needs search permission on the directory.
FileResult<ResolvedEntry> resolve_entry(const FileTree& tree, const Caller& caller,
                                        const EntryName& entry);

// Returns at most `max_count` entries after `cookie`. Cookie 0 starts with "." and "..".
FileResult<std::vector<DirectoryEntry>> list_entries(const FileTree& tree, InodeId inode_id,
                                                     std::uint64_t cookie, std::size_t max_count);

// Implements lseek with SEEK_HOLE or SEEK_DATA.
FileResult<std::uint64_t> find_hole_or_data(const Inode& inode, std::uint64_t offset, bool is_hole);

}  // namespace ramvol
