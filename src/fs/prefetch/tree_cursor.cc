#include "fs/prefetch/tree_cursor.h"

#include <algorithm>

namespace ramvol {

void TreeCursor::record_access(const Inode& file) {
  skip_file(file);
  directory_id_ = file.is_orphan() ? directory_id_ : file.parent_ids.front();
}

// A listing starts with the newest name, which has the highest cookie.
TreeCursor::Siblings& TreeCursor::get_siblings(const Inode& directory) {
  const auto [iterator, is_new] = directories_.try_emplace(directory.get_id());
  if (is_new) {
    for (const auto& [cookie, name] : directory.directory->names_by_cookie) {
      iterator->second.later_ids.push_back(directory.directory->find_entry(name)->inode_id);
    }
  }
  return iterator->second;
}

void TreeCursor::move_to_file(const FileTree& tree, const Inode& file) {
  record_access(file);
  for (const Inode* child = &file; !child->parent_ids.empty();) {
    const Inode& parent = tree.get_inode(child->parent_ids.front());
    Siblings& siblings = get_siblings(parent);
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
    child = &parent;
  }
}

void TreeCursor::restore_file(const FileTree& tree, InodeId inode_id) {
  for (const Inode* child = tree.find_inode(inode_id);
       child != nullptr && skipped_ids_.erase(child->get_id()) > 0 && !child->parent_ids.empty();) {
    const Inode& parent = tree.get_inode(child->parent_ids.front());
    std::vector<InodeId>& side = get_siblings(parent).later_ids;
    side.insert(side.begin(), child->get_id());
    child = &parent;
  }
}

// Descends into the nearest sibling, and ascends from a directory that has none left.
const Inode* TreeCursor::find_next_file(const FileTree& tree) {
  const Inode* directory = tree.find_inode(directory_id_);
  while (directory != nullptr) {
    directory_id_ = directory->get_id();
    Siblings& siblings = get_siblings(*directory);
    std::vector<InodeId>& side = siblings.select_side();
    if (side.empty()) {
      skipped_ids_.insert(directory_id_);
      directory =
          directory->parent_ids.empty() ? nullptr : &tree.get_inode(directory->parent_ids.front());
      continue;
    }
    const Inode* child =
        skipped_ids_.contains(side.back()) ? nullptr : tree.find_inode(side.back());
    if (child != nullptr && child->is_regular_file()) {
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
