// Plans the update of one directory in a KernelView: its ancestors, each directory that has left
// one of those, and the former parents of all that have moved. The work is linear in their number.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "mount/reader/kernel_view.h"

namespace ramvol {

class DirectoryPlanner {
 public:
  DirectoryPlanner(KernelView& view, const FileTree& tree, InodeUpdate& update)
      : view_(view), tree_(tree), update_(update) {}

  // The directory may have been removed.
  void plan_update(InodeId inode_id);

 private:
  // Returns null if the directory has been removed.
  [[nodiscard]] const Inode* find_directory(InodeId inode_id) const;
  std::string find_name(const Inode& directory);
  void add_path(const Inode& directory);
  void add_directory(const Inode& directory);
  void add_old_path(const EntryName& entry, InodeId inode_id);
  void add_removed_directory(InodeId inode_id);
  InodeId place_removed_directory(InodeId inode_id);
  std::vector<std::string> take_unlinked_names(InodeId inode_id);
  void vacate_entry(const EntryName& entry, InodeId successor_id);
  void take_old_entries(InodeId inode_id);
  std::vector<std::string> take_stale_names(InodeId inode_id);

  KernelView& view_;
  const FileTree& tree_;
  InodeUpdate& update_;
  absl::flat_hash_set<InodeId> planned_ids_;
  absl::flat_hash_set<InodeId> waiting_ids_;  // For another directory to leave their name.
  std::vector<InodeId> required_ids_;         // Must be planned too, unless they have been removed.
  std::vector<InodeId> removed_ids_;          // Removed directories that must be visited.
  absl::flat_hash_set<InodeId> visited_ids_;  // Those that have been planned.
  absl::flat_hash_set<InodeId> placed_ids_;   // The same, and the removed directories above them.
  InodeId requested_id_ = 0;
  absl::flat_hash_map<std::pair<InodeId, std::string>, InodeId> stale_entries_;
  absl::flat_hash_map<InodeId, std::string_view> names_;  // Of directories, in `tree_`.
};

}  // namespace ramvol
