#include "fs/prefetch/tree_cursor.h"

#include <algorithm>

namespace ramvol {

void TreeCursor::record_access(const Inode& file) {
  skip_file(file);
  directory_id_ = file.is_orphan() ? directory_id_ : file.parent_ids.front();
}

// A listing starts with the newest name, which has the highest cookie.
TreeCursor::Siblings* TreeCursor::find_siblings(const FileTree& tree, const Inode* directory) {
  if (directory == nullptr || !directory->directory) {
    return nullptr;
  }
  if (const auto known = directories_.find(directory->get_id()); known != directories_.end()) {
    return &known->second;
  }
  std::optional<std::vector<InodeId>> child_ids = tree.list_child_ids(*directory);
  return child_ids ? &(directories_[directory->get_id()] = {.later_ids = std::move(*child_ids)})
                   : nullptr;
}

void TreeCursor::move_to_file(const FileTree& tree, const Inode& file) {
  record_access(file);
  for (const Inode* child = &file; Siblings* found = find_siblings(tree, tree.find_parent(*child));
       child = tree.find_parent(*child)) {
    Siblings& siblings = *found;
    for (const bool is_earlier : {false, true}) {
      std::vector<InodeId>& side = is_earlier ? siblings.earlier_ids : siblings.later_ids;
      std::vector<InodeId>& other_side = is_earlier ? siblings.later_ids : siblings.earlier_ids;
      if (const auto position = std::find(side.rbegin(), side.rend(), child->get_id());
          position != side.rend()) {
        other_side.insert(other_side.end(), side.rbegin(), position);
        side.erase(position.base(), side.end());
        siblings.prefers_earlier = is_earlier;
        break;
      }
    }
  }
}

void TreeCursor::restore_file(const FileTree& tree, InodeId inode_id) {
  for (const Inode* child = tree.find_inode(inode_id);
       child != nullptr && skipped_ids_.erase(child->get_id()) > 0;
       child = tree.find_parent(*child)) {
    if (Siblings* siblings = find_siblings(tree, tree.find_parent(*child))) {
      siblings->later_ids.insert(siblings->later_ids.begin(), child->get_id());
    }
  }
}

// Descends into the nearest sibling, and ascends from a directory that has none left.
const Inode* TreeCursor::find_next_file(const FileTree& tree) {
  const Inode* directory = tree.find_inode(directory_id_);
  while (Siblings* found = find_siblings(tree, directory)) {
    directory_id_ = directory->get_id();
    Siblings& siblings = *found;
    std::vector<InodeId>& side = siblings.select_side();
    if (side.empty()) {
      skipped_ids_.insert(directory_id_);
      directory = tree.find_parent(*directory);
      continue;
    }
    const Inode* child =
        skipped_ids_.contains(side.back()) ? nullptr : tree.find_inode(side.back());
    if (child != nullptr ? child->is_regular_file() : !tree.is_inode_loaded(side.back())) {
      return child;
    }
    if (child != nullptr && child->directory && !child->is_orphan() &&
        child->parent_ids.front() == directory_id_) {
      directory = child;
    } else {
      side.pop_back();
      siblings.prefers_earlier = !siblings.prefers_earlier;
    }
  }
  return nullptr;
}

}  // namespace ramvol
