#include "mount/reader/directory_planner.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace ramvol {
namespace {

// Bounds the recursion for a chain of renames, each to the former name of the next.
constexpr std::size_t kMaxWaitingCount = 256;

}  // namespace

void DirectoryPlanner::plan_update(const Inode& directory) {
  required_ids_.push_back(directory.get_id());
  while (!required_ids_.empty()) {
    const Inode* required = find_directory(required_ids_.back());
    required_ids_.pop_back();
    if (required != nullptr) {
      add_path(*required);
    }
  }
}

const Inode* DirectoryPlanner::find_directory(InodeId inode_id) const {
  const Inode* directory = tree_.find_inode(inode_id);
  return directory == nullptr || directory->is_orphan() ? nullptr : directory;
}

// Each parent is scanned once, however many directories have moved into it.
std::string DirectoryPlanner::find_name(const Inode& directory) {
  if (!names_.contains(directory.get_id())) {
    for (const auto& [name, entry] :
         tree_.get_inode(directory.parent_ids.front()).directory->entries) {
      if (tree_.get_inode(entry.inode_id).directory) {
        names_.emplace(entry.inode_id, name);
      }
    }
  }
  return std::string(names_.at(directory.get_id()));
}

// Does nothing if the path leads through a waiting directory.
void DirectoryPlanner::add_path(const Inode& directory) {
  std::vector<const Inode*> path;
  for (const Inode* ancestor = &directory; !planned_ids_.contains(ancestor->get_id());
       ancestor = &tree_.get_inode(ancestor->parent_ids.front())) {
    if (waiting_ids_.contains(ancestor->get_id())) {
      return;
    }
    path.push_back(ancestor);
    if (ancestor->get_id() == kRootInodeId) {
      break;
    }
  }
  for (const Inode* ancestor : path | std::views::reverse) {
    add_directory(*ancestor);
  }
}

void DirectoryPlanner::add_directory(const Inode& directory) {
  const InodeId inode_id = directory.get_id();
  const KernelView::Record& record = view_.add_update_reference(directory.get_status(), update_);
  const bool has_moved = !view_.has_location(tree_, directory);
  DirectoryPlan::Directory step{.inode_id = inode_id};
  if (has_moved) {
    step.entry = {directory.parent_ids.front(), find_name(directory)};
    vacate_entry(step.entry, inode_id);
    take_old_entries(inode_id);
    view_.record_entry_id(tree_, step.entry, inode_id);
  } else if (inode_id != kRootInodeId) {
    step.entry = record.entries.front();
  }
  if (inode_id != kRootInodeId) {
    view_.record_entry(step.entry, inode_id);
  }
  if (has_moved || !view_.has_attributes(directory.attributes) ||
      view_.has_stale_subdirectories(directory)) {
    step.status = directory.get_status();
    step.stale_names = take_stale_names(directory);
    view_.add_update_status(*step.status, update_);
  }
  planned_ids_.insert(inode_id);
  update_.plan.directories.push_back(std::move(step));
}

// The kernel takes a directory for removed while another one has its name, so it moves first.
void DirectoryPlanner::vacate_entry(const EntryName& entry, InodeId successor_id) {
  const auto stale = stale_entries_.find(std::pair(entry.parent_id, entry.name));
  const Inode* predecessor =
      stale == stale_entries_.end() ? nullptr : find_directory(stale->second);
  if (predecessor != nullptr && waiting_ids_.size() < kMaxWaitingCount) {
    waiting_ids_.insert(successor_id);
    add_path(*predecessor);
    waiting_ids_.erase(successor_id);
  }
}

// A lookup in a former parent may have been answered and not applied, and would move the directory
// back. So each former name is looked up again, which waits for that.
void DirectoryPlanner::take_old_entries(InodeId inode_id) {
  for (const EntryName& entry : std::exchange(view_.records_.at(inode_id).entries, {})) {
    update_.old_entries.push_back({entry, inode_id});
    if (!view_.has_had_subdirectories(entry.parent_id)) {  // The kernel has forgotten it.
      continue;
    }
    if (find_directory(entry.parent_id) != nullptr) {
      required_ids_.push_back(entry.parent_id);
    } else {
      view_.add_update_reference(view_.get_status(entry.parent_id), update_).has_had_private_name =
          true;
      view_.erase_subdirectory(entry, inode_id);
      update_.plan.removed_entries.push_back(entry);
    }
  }
}

std::vector<std::string> DirectoryPlanner::take_stale_names(const Inode& directory) {
  KernelView::Record& record = view_.records_.at(directory.get_id());
  auto stale_subdirectories = std::exchange(record.displaced_subdirectories, {});
  absl::erase_if(record.subdirectories, [&](const auto& subdirectory) {
    const bool is_stale = !has_entry(directory, subdirectory.first, subdirectory.second);
    if (is_stale) {
      stale_subdirectories.emplace_back(subdirectory);
    }
    return is_stale;
  });
  std::vector<std::string> names;
  for (const auto& [name, child_id] : stale_subdirectories) {
    if (view_.records_.contains(child_id)) {
      names.push_back(name);
      stale_entries_.emplace(std::pair(directory.get_id(), name), child_id);
      view_.add_update_reference(view_.get_status(child_id), update_);
      update_.old_entries.push_back({{directory.get_id(), name}, child_id});
      required_ids_.push_back(child_id);
    }
  }
  return names;
}

}  // namespace ramvol
