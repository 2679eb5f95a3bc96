#include "mount/reader/directory_planner.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace ramvol {
namespace {

// Bounds the recursion for a chain of renames, each to the former name of the next.
constexpr std::size_t kMaxWaitingCount = 256;
// Bounds the time for which the names of unlinked files delay the updates of open files.
constexpr std::size_t kMaxUnlinkedNameCount = 256;

}  // namespace

void DirectoryPlanner::plan_update(InodeId inode_id) {
  requested_id_ = inode_id;
  (find_directory(inode_id) != nullptr ? required_ids_ : removed_ids_).push_back(inode_id);
  while (!required_ids_.empty() || !removed_ids_.empty()) {
    std::vector<InodeId>& ids = required_ids_.empty() ? removed_ids_ : required_ids_;
    const InodeId next_id = ids.back();
    ids.pop_back();
    if (const Inode* directory = find_directory(next_id)) {
      add_path(*directory);
    } else if (&ids == &removed_ids_ && visited_ids_.insert(next_id).second) {
      add_removed_directory(next_id);
    }
  }
  for (const auto& [entry, child_id] : update_.old_entries) {
    const Inode* parent = find_directory(entry.parent_id);
    if (parent != nullptr && tree_.is_within(*parent, child_id)) {
      add_old_path(entry, child_id);
    }
  }
}

// The lookup of this entry may have been answered and not applied. Once its parent has moved below
// its directory, the kernel would fail it with ELOOP. So the probe first walks the old path, which
// waits for that lookup. Stale entries can form a cycle.
void DirectoryPlanner::add_old_path(const EntryName& entry, InodeId inode_id) {
  std::vector<DirectoryPlan::Directory> path = {{inode_id, entry}};
  while (path.back().entry.parent_id != kRootInodeId) {
    const InodeId parent_id = path.back().entry.parent_id;
    const auto parent = view_.records_.find(parent_id);
    if (parent == view_.records_.end() ||
        std::ranges::count(path, parent_id, &DirectoryPlan::Directory::inode_id) > 0) {
      return;
    }
    const KernelView::Record& record = parent->second;
    const auto& entries = record.moving_entries.empty() ? record.entries : record.moving_entries;
    if (entries.empty() || entries.back().name.empty()) {
      return;
    }
    view_.add_update_reference(record.status, update_);
    path.push_back({parent_id, entries.back()});
  }
  std::ranges::reverse(path);
  update_.plan.old_paths.push_back(std::move(path));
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
    step.stale_names = take_stale_names(inode_id);
    view_.add_update_status(*step.status, update_);
  }
  step.unlinked_names = take_unlinked_names(inode_id);
  update_.next_cookies.emplace_back(inode_id, tree_.get_next_cookie(*directory.directory));
  planned_ids_.insert(inode_id);
  update_.plan.directories.push_back(std::move(step));
}

// Stale entries can form a cycle, which then ends at the root.
void DirectoryPlanner::add_removed_directory(InodeId inode_id) {
  DirectoryPlan::RemovedDirectory step{.ancestor_id = inode_id};
  absl::flat_hash_set<InodeId> path_ids;
  while (find_directory(step.ancestor_id) == nullptr) {
    if (!path_ids.insert(step.ancestor_id).second) {
      step.ancestor_id = kRootInodeId;
    } else {
      step.path.push_back(step.ancestor_id);
      step.ancestor_id = place_removed_directory(step.ancestor_id);
    }
  }
  std::ranges::reverse(step.path);
  step.stale_names = take_stale_names(inode_id);
  std::ranges::move(take_unlinked_names(inode_id), std::back_inserter(step.stale_names));
  required_ids_.push_back(step.ancestor_id);
  update_.plan.removed_directories.push_back(std::move(step));
}

// Returns the parent that the directory gets. Its entry there has no name.
InodeId DirectoryPlanner::place_removed_directory(InodeId inode_id) {
  const Inode* inode = tree_.find_inode(inode_id);
  const FileStatus status = view_.has_inode(inode_id) ? view_.get_status(inode_id)
                            : inode != nullptr        ? inode->get_status()
                                               : FileStatus(*tree_.find_deleted_status(inode_id));
  if (placed_ids_.insert(inode_id).second) {
    std::vector<EntryName>& entries = view_.add_update_reference(status, update_).entries;
    view_.add_update_status(status, update_);
    InodeId parent_id = view_.find_last_parent(tree_, inode_id);
    if (parent_id == 0) {
      const bool has_parent = !entries.empty() && view_.has_inode(entries.back().parent_id);
      parent_id = has_parent ? entries.back().parent_id : kRootInodeId;
    }
    take_old_entries(inode_id);
    entries = {{parent_id, ""}};
  }
  return view_.records_.at(inode_id).entries.front().parent_id;
}

std::vector<std::string> DirectoryPlanner::take_unlinked_names(InodeId inode_id) {
  std::vector<std::string>& pending_names = view_.records_.at(inode_id).unlinked_names;
  std::vector<std::string> names;
  while (inode_id == requested_id_ && !pending_names.empty() &&
         names.size() < kMaxUnlinkedNameCount) {
    update_.unlinked_entries.push_back({inode_id, names.emplace_back(pending_names.back())});
    pending_names.pop_back();
  }
  return names;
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
  KernelView::Record& record = view_.records_.at(inode_id);
  record.moving_entries = std::exchange(record.entries, {});
  for (const EntryName& entry : record.moving_entries) {
    update_.old_entries.push_back({entry, inode_id});
    if (!view_.has_had_subdirectories(entry.parent_id) || entry.name.empty()) {
      continue;  // The kernel has forgotten it, or has it under no name.
    }
    (find_directory(entry.parent_id) != nullptr ? required_ids_ : removed_ids_)
        .push_back(entry.parent_id);
  }
}

std::vector<std::string> DirectoryPlanner::take_stale_names(InodeId inode_id) {
  const Inode* directory = find_directory(inode_id);
  KernelView::Record& record = view_.records_.at(inode_id);
  auto stale_subdirectories = std::exchange(record.displaced_subdirectories, {});
  for (const std::string& name : KernelView::list_stale_names(record, directory)) {
    if (const auto child = record.subdirectories.extract(name)) {
      stale_subdirectories.emplace_back(name, child.mapped());
    }
  }
  if (directory != nullptr) {
    record.checked_version = directory->directory->subdirectory_version;
  }
  std::vector<std::string> names;
  for (const auto& [name, child_id] : stale_subdirectories) {
    if (view_.records_.contains(child_id)) {
      names.push_back(name);
      stale_entries_.emplace(std::pair(inode_id, name), child_id);
      view_.add_update_reference(view_.get_status(child_id), update_);
      update_.old_entries.push_back({{inode_id, name}, child_id});
      required_ids_.push_back(child_id);
    }
  }
  return names;
}

}  // namespace ramvol
