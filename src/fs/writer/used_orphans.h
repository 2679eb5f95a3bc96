// The total size of the orphans that the writer's kernel has used since their unlink. Each query
// visits only those that have changed since the previous one.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "fs/file_system_options.h"
#include "fs/tree/file_tree.h"

namespace ramvol {

class UsedOrphans {
 public:
  UsedOrphans(const FileTree& tree, const FileSystemOptions& options)
      : tree_(tree), options_(options) {}

  // It counts until it is unused, deleted or linked.
  void add_orphan(InodeId inode_id);
  // Call it for each change of an inode or of its use.
  void record_change(InodeId inode_id);

  // Adds the orphans with at least `min_use`, which is kReferenced or kOpen, to `size`.
  TreeSize add_sizes(TreeSize size, InodeUse min_use);

 private:
  struct Orphan {
    TreeSize referenced_size;
    TreeSize open_size;  // Empty unless it is open.
  };

  void update_orphan(InodeId inode_id);

  const FileTree& tree_;
  const FileSystemOptions& options_;
  absl::flat_hash_map<InodeId, Orphan> orphans_;
  absl::flat_hash_set<InodeId> changed_ids_;
  Orphan total_;
};

}  // namespace ramvol
