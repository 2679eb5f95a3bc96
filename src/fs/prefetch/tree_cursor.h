// Enumerates the regular files of a tree, the nearest to the last access first. A tool that walks a
// tree finishes a directory before it leaves it, so this predicts every order of siblings. The tree
// may change between calls.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <vector>

#include "fs/tree/file_tree.h"

namespace ramvol {

class TreeCursor {
 public:
  // Continues in the directory of `file`, which is not returned any more.
  void record_access(const Inode& file);
  // Also continues at the position of `file` in that directory and its ancestors. That takes time
  // in proportion to their entries, so it is for an access that was not predicted.
  void move_to_file(const FileTree& tree, const Inode& file);

  // Returns null if no file is left, or the next one is not loaded yet. Any other result is the
  // same until skip_file() or an access.
  const Inode* find_next_file(const FileTree& tree);
  void skip_file(const Inode& file) { skipped_ids_.insert(file.get_id()); }
  [[nodiscard]] bool is_skipped(const Inode& file) const {
    return skipped_ids_.contains(file.get_id());
  }
  // Undoes skip_file(). The file becomes the farthest of its directory.
  void restore_file(const FileTree& tree, InodeId inode_id);

 private:
  // The entries that are left on each side of the position, the nearest last.
  struct Siblings {
    std::vector<InodeId>& select_side() {
      return earlier_ids.empty() || (!later_ids.empty() && !prefers_earlier) ? later_ids
                                                                             : earlier_ids;
    }

    std::vector<InodeId> earlier_ids;
    std::vector<InodeId> later_ids;
    bool prefers_earlier = false;
  };

  // Returns null if `directory` is null, or its entries are not loaded yet.
  Siblings* find_siblings(const FileTree& tree, const Inode* directory);

  absl::node_hash_map<InodeId, Siblings> directories_;
  absl::flat_hash_set<InodeId> skipped_ids_;  // Files, and directories with no file left.
  InodeId directory_id_ = kRootInodeId;
};

}  // namespace ramvol
