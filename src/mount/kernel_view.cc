#include "mount/kernel_view.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace ramvol {
namespace {

void add_entry(std::vector<EntryName>& entries, const EntryName& entry) {
  if (std::ranges::find(entries, entry) == entries.end()) {
    entries.push_back(entry);
  }
}

const Inode& get_parent(const FileTree& tree, const Inode& directory) {
  return tree.get_inode(directory.parent_ids.front());
}

const std::string& find_name(const Inode& parent, InodeId child_id) {
  return std::ranges::find(parent.directory->entries, child_id,
                           [](const auto& pair) { return pair.second.inode_id; })
      ->first;
}

}  // namespace

const FileStatus& KernelView::record_lookup(const EntryName& entry, const FileStatus& status) {
  Record& record = records_.try_emplace(status.inode_id, Record{status}).first->second;
  ++record.reference_count;
  if (S_ISDIR(status.mode)) {
    add_entry(record.entries, entry);
  }
  return record.status;
}

const FileStatus& KernelView::record_probe_lookup(InodeId inode_id) {
  Record& record = records_.at(inode_id);
  ++record.reference_count;
  return record.status;
}

void KernelView::remove_references(InodeId inode_id, std::uint64_t count) {
  if (inode_id != kRootInodeId && (records_.at(inode_id).reference_count -= count) == 0) {
    records_.erase(inode_id);
  }
}

const FileStatus& KernelView::get_status(InodeId inode_id) const {
  return records_.at(inode_id).status;
}

KernelView::Certainty KernelView::get_certainty(InodeId inode_id) const {
  const auto iterator = records_.find(inode_id);
  return iterator == records_.end() ? Certainty::kKnown : iterator->second.certainty;
}

// The pages of a closed file do not matter, because the next open drops them.
void KernelView::record_release(InodeId inode_id) {
  if (--open_files_.at(inode_id).open_count == 0) {
    open_files_.erase(inode_id);
  }
}

void KernelView::record_page_read(InodeId inode_id, std::uint64_t version,
                                  std::optional<std::uint64_t> end_offset) {
  OpenFile& file = open_files_.at(inode_id);
  file.page_version = file.page_version.value_or(version);
  Record& record = records_.at(inode_id);
  if (end_offset && *end_offset < std::max(record.status.size, record.next_size)) {
    record.certainty = Certainty::kUnknown;
  }
}

bool KernelView::has_attributes(const Inode& inode) const {
  const auto iterator = records_.find(inode.get_id());
  if (iterator == records_.end() || iterator->second.certainty != Certainty::kKnown) {
    return false;
  }
  const InodeAttributes& recorded = iterator->second.status;
  const InodeAttributes& actual = inode.attributes;
  return recorded.mode == actual.mode && recorded.uid == actual.uid && recorded.gid == actual.gid &&
         (recorded.size == actual.size || !inode.is_regular_file());
}

bool KernelView::has_location(const FileTree& tree, const Inode& directory) const {
  if (directory.get_id() == kRootInodeId) {
    return true;
  }
  const auto iterator = records_.find(directory.get_id());
  if (iterator == records_.end() || iterator->second.certainty != Certainty::kKnown ||
      iterator->second.entries.size() != 1) {
    return false;
  }
  const EntryName& recorded = iterator->second.entries.front();
  const Inode& parent = get_parent(tree, directory);
  const Directory::Entry* entry = parent.directory->find_entry(recorded.name);
  return parent.get_id() == recorded.parent_id && entry != nullptr &&
         entry->inode_id == directory.get_id();
}

bool KernelView::has_stale_pages(const Inode& inode) const {
  const auto iterator = open_files_.find(inode.get_id());
  return iterator != open_files_.end() &&
         iterator->second.page_version.value_or(inode.version) != inode.version;
}

// A removed directory has no path by which it could be updated.
bool KernelView::is_current(const FileTree& tree, const Inode& inode) const {
  if (!inode.directory) {
    return has_attributes(inode);
  }
  if (inode.is_orphan()) {
    return true;
  }
  const Inode* ancestor = &inode;
  while (ancestor->get_id() != kRootInodeId && has_location(tree, *ancestor)) {
    ancestor = &get_parent(tree, *ancestor);
  }
  return ancestor->get_id() == kRootInodeId && has_attributes(inode);
}

bool KernelView::accept_status(const FileTree& tree, const Inode& inode) {
  const FileStatus status = inode.get_status();
  // Only the root can be new here, since it needs no lookup.
  Record& record = records_.try_emplace(inode.get_id(), Record{status}).first->second;
  if (!is_current(tree, inode)) {
    return false;
  }
  record.status = status;
  return true;
}

bool KernelView::needs_update(const FileTree& tree, const Inode& inode) const {
  return records_.contains(inode.get_id()) && (!is_current(tree, inode) || has_stale_pages(inode));
}

// The pages of a deleted file stay: a running program may still need them.
std::vector<InodeId> KernelView::list_changed_files(const FileTree& tree) const {
  std::vector<InodeId> inode_ids;
  for (const auto& [inode_id, file] : open_files_) {
    if (const Inode* inode = tree.find_inode(inode_id);
        inode != nullptr && needs_update(tree, *inode)) {
      inode_ids.push_back(inode_id);
    }
  }
  return inode_ids;
}

std::optional<InodePath> KernelView::find_recorded_path(EntryName entry, InodeId inode_id) const {
  InodePath path = {{entry.name, inode_id}};
  while (entry.parent_id != kRootInodeId) {
    const auto parent = records_.find(entry.parent_id);
    if (parent == records_.end() || path.size() > records_.size()) {
      return std::nullopt;
    }
    entry = parent->second.entries.front();
    path.push_back({entry.name, parent->first});
  }
  std::ranges::reverse(path);
  return path;
}

void KernelView::plan_directory_steps(const FileTree& tree, const Inode& target,
                                      InodeUpdate& update) const {
  std::vector<const Inode*> directories = {&target};
  while (directories.back()->get_id() != kRootInodeId) {
    directories.push_back(&get_parent(tree, *directories.back()));
  }
  InodePath path;
  for (const Inode* directory : directories | std::views::reverse) {
    const InodeId inode_id = directory->get_id();
    const auto record = records_.find(inode_id);
    const bool has_moved = !has_location(tree, *directory);
    if (inode_id != kRootInodeId) {
      path.push_back({has_moved ? find_name(get_parent(tree, *directory), inode_id)
                                : record->second.entries.front().name,
                      inode_id});
    }
    if (!has_moved && has_attributes(*directory) && directory != &target) {
      continue;
    }
    InodeUpdate::Step& step = update.steps.emplace_back(path, directory->get_status());
    if (has_moved && record != records_.end()) {
      step.old_entries = record->second.entries;
    }
    for (const EntryName& entry : step.old_entries) {
      if (std::optional<InodePath> old_path = find_recorded_path(entry, inode_id)) {
        update.old_paths.push_back(std::move(*old_path));
      }
    }
  }
}

InodeUpdate KernelView::begin_update(const FileTree& tree, const Inode& inode) {
  InodeUpdate update;
  if (inode.directory) {
    plan_directory_steps(tree, inode, update);
  } else {
    update.steps.push_back({InodeProbe::make_file_path(inode.get_id()), inode.get_status()});
  }
  if (const auto file = open_files_.find(inode.get_id()); file != open_files_.end()) {
    update.drops_pages = std::exchange(file->second.page_version, std::nullopt).has_value();
  }
  for (const auto& [path, status, old_entries] : update.steps) {
    Record& record = records_.try_emplace(status.inode_id, Record{status}).first->second;
    record.certainty = Certainty::kUpdating;
    record.next_size = status.size;
    if (S_ISDIR(status.mode) && !path.empty()) {
      record.entries = {
          {path.size() > 1 ? path[path.size() - 2].inode_id : kRootInodeId, path.back().name}};
    }
  }
  for (const InodeId inode_id : update.list_inode_ids()) {
    ++records_.at(inode_id).reference_count;
  }
  return update;
}

void KernelView::record_statuses(const InodeUpdate& update) {
  for (const InodeUpdate::Step& step : update.steps) {
    records_.at(step.status.inode_id).status = step.status;
  }
}

void KernelView::end_update(const InodeUpdate& update, bool has_succeeded) {
  for (const InodeUpdate::Step& step : update.steps) {
    Record& record = records_.at(step.status.inode_id);
    if (!has_succeeded) {
      record.certainty = Certainty::kUnknown;
      for (const EntryName& entry : step.old_entries) {
        add_entry(record.entries, entry);
      }
    } else if (record.certainty == Certainty::kUpdating) {
      record.certainty = Certainty::kKnown;
    }
  }
  if (const auto file = open_files_.find(update.get_status().inode_id);
      !has_succeeded && update.drops_pages && file != open_files_.end()) {
    file->second.page_version = 0;
  }
  for (const InodeId inode_id : update.list_inode_ids()) {
    remove_references(inode_id, 1);
  }
}

std::vector<InodeId> InodeUpdate::list_inode_ids() const {
  std::vector<InodeId> inode_ids;
  const auto add_path = [&](const InodePath& path) {
    std::ranges::transform(path, std::back_inserter(inode_ids), &PathComponent::inode_id);
  };
  std::ranges::for_each(old_paths, add_path);
  add_path(steps.back().path);
  return inode_ids;
}

}  // namespace ramvol
