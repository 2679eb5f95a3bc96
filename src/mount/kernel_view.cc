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

bool has_entry(const Inode& parent, std::string_view name, InodeId child_id) {
  const Directory::Entry* entry = parent.directory->find_entry(name);
  return entry != nullptr && entry->inode_id == child_id;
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
    record_subdirectory(entry, status.inode_id);
  }
  return record.status;
}

void KernelView::record_subdirectory(const EntryName& entry, InodeId inode_id) {
  records_.at(entry.parent_id).subdirectories.emplace(entry.name, inode_id);
}

bool KernelView::has_subdirectories(InodeId inode_id) const {
  const auto iterator = records_.find(inode_id);
  return iterator != records_.end() && !iterator->second.subdirectories.empty();
}

const FileStatus& KernelView::record_probe_lookup(InodeId inode_id) {
  Record& record = records_.at(inode_id);
  ++record.reference_count;
  return record.status;
}

void KernelView::remove_references(InodeId inode_id, std::uint64_t count) {
  if (inode_id == kRootInodeId) {
    return;
  }
  Record& record = records_.at(inode_id);
  record.reference_count -= count;
  if (record.reference_count == 0) {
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

void KernelView::record_page_read(InodeId inode_id, std::uint64_t version) {
  OpenFile& file = open_files_.at(inode_id);
  file.page_version = file.page_version.value_or(version);
}

std::uint64_t KernelView::get_max_size(InodeId inode_id) const {
  const Record& record = records_.at(inode_id);
  return std::max(record.status.size, record.max_size);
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
  return parent.get_id() == recorded.parent_id &&
         has_entry(parent, recorded.name, directory.get_id());
}

bool KernelView::has_stale_subdirectories(const Inode& directory) const {
  const Record& record = records_.at(directory.get_id());
  const std::uint64_t version = directory.directory->subdirectory_version;
  if ((version == 0 || version != record.checked_version) &&
      !std::ranges::all_of(record.subdirectories, [&](const auto& subdirectory) {
        return has_entry(directory, subdirectory.first, subdirectory.second);
      })) {
    return true;
  }
  record.checked_version = version;
  return false;
}

bool KernelView::has_stale_pages(const Inode& inode) const {
  const auto iterator = open_files_.find(inode.get_id());
  return iterator != open_files_.end() &&
         iterator->second.page_version.value_or(inode.version) != inode.version;
}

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
  return ancestor->get_id() == kRootInodeId && has_attributes(inode) &&
         !has_stale_subdirectories(inode);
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

KernelView::Record& KernelView::add_update_reference(const FileStatus& status,
                                                     InodeUpdate& update) {
  Record& record = records_.try_emplace(status.inode_id, Record{status}).first->second;
  ++record.reference_count;
  update.referenced_ids.push_back(status.inode_id);
  return record;
}

void KernelView::plan_step(const Inode& inode, const InodePath& path, InodeUpdate& update) {
  Record& record = records_.at(inode.get_id());
  record.certainty = Certainty::kUpdating;
  record.max_size = std::max(get_max_size(inode.get_id()), inode.attributes.size);
  update.steps.push_back({path, inode.get_status(), std::exchange(record.entries, {})});
  if (inode.directory && !path.empty()) {
    record.entries = {{inode.parent_ids.front(), path.back().name}};
  }
  absl::erase_if(record.subdirectories, [&](const auto& subdirectory) {
    const auto& [name, child_id] = subdirectory;
    if (has_entry(inode, name, child_id)) {
      return false;
    }
    update.stale_entries.push_back({path, {inode.get_id(), name}, child_id});
    // The kernel will take the child for removed, even if it returns to this name.
    if (const auto child = records_.find(child_id);
        child != records_.end() && child->second.certainty == Certainty::kKnown &&
        child->second.entries == std::vector{update.stale_entries.back().entry}) {
      child->second.certainty = Certainty::kUnknown;
    }
    return true;
  });
}

void KernelView::plan_directory(const FileTree& tree, const Inode& directory, InodeUpdate& update) {
  std::vector<const Inode*> ancestors = {&directory};
  while (ancestors.back()->get_id() != kRootInodeId) {
    ancestors.push_back(&get_parent(tree, *ancestors.back()));
  }
  InodePath path;
  for (const Inode* ancestor : ancestors | std::views::reverse) {
    const InodeId inode_id = ancestor->get_id();
    const Record& record = add_update_reference(ancestor->get_status(), update);
    const bool is_planned = record.certainty == Certainty::kUpdating;
    const bool has_moved = !is_planned && !has_location(tree, *ancestor);
    if (inode_id != kRootInodeId) {
      path.push_back({has_moved ? find_name(get_parent(tree, *ancestor), inode_id)
                                : record.entries.front().name,
                      inode_id});
      record_subdirectory({ancestor->parent_ids.front(), path.back().name}, inode_id);
    }
    if (!is_planned &&
        (has_moved || !has_attributes(*ancestor) || has_stale_subdirectories(*ancestor))) {
      plan_step(*ancestor, path, update);
    }
  }
}

// A lookup in a former parent may have been answered and not applied, and would move the directory
// back. A removed parent is reached by the private path, which is then dropped again.
void KernelView::plan_old_parent(const FileTree& tree, const EntryName& old_entry,
                                 InodeUpdate& update) {
  if (!has_subdirectories(old_entry.parent_id)) {
    return;
  }
  if (const Inode* parent = tree.find_inode(old_entry.parent_id);
      parent != nullptr && !parent->is_orphan()) {
    plan_directory(tree, *parent, update);
    return;
  }
  add_update_reference(FileStatus(get_status(old_entry.parent_id)), update);
  const InodePath path = InodeProbe::make_private_path(old_entry.parent_id);
  update.stale_entries.push_back({path, old_entry});
  update.stale_entries.push_back({{}, {kRootInodeId, path.front().name}});
}

InodeUpdate KernelView::begin_update(const FileTree& tree, const Inode& inode) {
  InodeUpdate update{.status = inode.get_status()};
  if (inode.directory) {
    plan_directory(tree, inode, update);
  } else {
    add_update_reference(update.status, update);
    plan_step(inode, InodeProbe::make_private_path(inode.get_id()), update);
  }
  for (std::size_t index = 0; index < update.steps.size(); ++index) {  // This adds steps.
    for (const EntryName& entry : std::vector(update.steps[index].old_entries)) {
      plan_old_parent(tree, entry, update);
    }
  }
  if (const auto file = open_files_.find(inode.get_id()); file != open_files_.end()) {
    update.drops_pages = std::exchange(file->second.page_version, std::nullopt).has_value();
  }
  return update;
}

void KernelView::record_statuses(const InodeUpdate& update) {
  for (const InodeUpdate::Step& step : update.steps) {
    records_.at(step.status.inode_id).status = step.status;
  }
}

void KernelView::end_update(const InodeUpdate& update, bool has_succeeded) {
  if (!has_succeeded) {
    restore_records(update);
  }
  for (const InodeUpdate::Step& step : update.steps) {
    Record& record = records_.at(step.status.inode_id);
    record.certainty = has_succeeded ? Certainty::kKnown : Certainty::kUnknown;
    record.max_size = has_succeeded ? 0 : record.max_size;
  }
  for (const InodeId inode_id : update.referenced_ids) {
    remove_references(inode_id, 1);
  }
}

void KernelView::restore_records(const InodeUpdate& update) {
  for (const InodeUpdate::Step& step : update.steps) {
    for (const EntryName& entry : step.old_entries) {
      add_entry(records_.at(step.status.inode_id).entries, entry);
    }
  }
  for (const InodeUpdate::StaleEntry& stale : update.stale_entries) {
    if (stale.inode_id != 0) {
      record_subdirectory(stale.entry, stale.inode_id);
      records_.at(stale.entry.parent_id).checked_version = 0;
    }
  }
  if (const auto file = open_files_.find(update.status.inode_id);
      update.drops_pages && file != open_files_.end()) {
    file->second.page_version = 0;
  }
}

}  // namespace ramvol
