// Questions about a FileTree. An inode that is not in the tree was deleted, and gives ESTALE.
#pragma once

#include <vector>

#include "fs/tree/file_tree.h"

namespace ramvol {

FileResult<const Inode*> access_inode(const FileTree& tree, InodeId inode_id);

struct ResolvedEntry {
  const Inode* parent;
  const Inode* inode;    // Null if the name does not exist.
  std::uint64_t cookie;  // Of the entry, or for a new entry.
};

FileResult<ResolvedEntry> resolve_entry(const FileTree& tree, const EntryName& entry);

// Returns whether `name` is "." or "..", which the kernel looks up only to decode a file handle.
inline bool is_handle_lookup(std::string_view name) { return name == "." || name == ".."; }

// Returns the inode that `entry` names. "." names `parent_id` itself, which can be of any type.
FileResult<const Inode*> look_up_inode(const FileTree& tree, const EntryName& entry);

// Returns at most `max_count` entries after `cookie`. Cookie 0 starts with "." and "..".
FileResult<std::vector<DirectoryEntry>> list_entries(const FileTree& tree, InodeId inode_id,
                                                     std::uint64_t cookie, std::size_t max_count);

// Returns the attribute `name` if it exists, or without a `name` all of them.
FileResult<ExtendedAttributes::Values> copy_extended_attributes(
    const FileTree& tree, InodeId inode_id, const std::optional<std::string>& name);

// Implements lseek with SEEK_HOLE or SEEK_DATA.
FileResult<std::uint64_t> find_hole_or_data(const Inode& inode, std::uint64_t offset, bool is_hole);

// Returns one of the paths of `inode`, or an empty string for the root or an orphan. Scans each
// directory of that path.
std::string find_path(const FileTree& tree, const Inode& inode);

}  // namespace ramvol
