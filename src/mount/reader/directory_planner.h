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

  void plan_update(const Inode& directory);

 private:
  // Returns null if the directory has been removed.
  [[nodiscard]] const Inode* find_directory(InodeId inode_id) const;
  std::string find_name(const Inode& directory);
  void add_path(const Inode& directory);
  void add_directory(const Inode& directory);
  void vacate_entry(const EntryName& entry, InodeId successor_id);
  void take_old_entries(InodeId inode_id);
  std::vector<std::string> take_stale_names(const Inode& directory);

  KernelView& view_;
  const FileTree& tree_;
  InodeUpdate& update_;
  absl::flat_hash_set<InodeId> planned_ids_;
  absl::flat_hash_set<InodeId> waiting_ids_;  // For another directory to leave their name.
  std::vector<InodeId> required_ids_;         // Must be planned too, unless they have been removed.
  absl::flat_hash_map<std::pair<InodeId, std::string>, InodeId> stale_entries_;
  absl::flat_hash_map<InodeId, std::string_view> names_;  // Of directories, in `tree_`.
};

}  // namespace ramvol
