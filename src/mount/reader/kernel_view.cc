#include "mount/reader/kernel_view.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "fs/tree/queries.h"
#include "mount/reader/directory_planner.h"

namespace ramvol {

bool has_entry(const Inode& parent, std::string_view name, InodeId child_id) {
  const Directory::Entry* entry = parent.directory->find_entry(name);
  return entry != nullptr && entry->inode_id == child_id;
}

bool has_name(const FileTree& tree, InodeId inode_id) {
  const Inode* inode = tree.find_inode(inode_id);
  return inode != nullptr && !inode->is_orphan();
}

const FileStatus& KernelView::record_lookup(const FileTree& tree, const EntryName& entry,
                                            const FileStatus& status) {
  records_.try_emplace(status.inode_id, Record{status});
  if (S_ISDIR(status.mode) && !is_handle_lookup(entry.name)) {
    record_entry(entry, status.inode_id);
    record_entry_id(tree, entry, status.inode_id);
  } else if (!is_handle_lookup(entry.name)) {
    record_file_name(entry, status.inode_id);
  }
  return add_reference(status.inode_id);
}

void KernelView::record_file_name(const EntryName& entry, InodeId inode_id) {
  records_.at(inode_id).file_names.emplace(entry.parent_id, entry.name);
}

// The kernel has no name in a directory that it has forgotten.
void KernelView::mark_names_unlinked(InodeId inode_id, absl::btree_set<InodeId>& parent_ids) {
  const auto record = records_.find(inode_id);
  if (record == records_.end()) {
    return;
  }
  for (const auto& [parent_id, name] : std::exchange(record->second.file_names, {})) {
    if (const auto parent = records_.find(parent_id); parent != records_.end()) {
      parent->second.unlinked_names.push_back(name);
      parent_ids.insert(parent_id);
    }
  }
}

bool KernelView::has_unlinked_names(InodeId inode_id) const {
  const auto record = records_.find(inode_id);
  return record != records_.end() && !record->second.unlinked_names.empty();
}

bool KernelView::has_directory(InodeId inode_id) const {
  const auto record = records_.find(inode_id);
  return record != records_.end() && S_ISDIR(record->second.status.mode);
}

std::vector<InodeId> KernelView::list_inodes() const {
  std::vector<InodeId> inode_ids;
  inode_ids.reserve(records_.size());
  for (const auto& [inode_id, record] : records_) {
    inode_ids.push_back(inode_id);
  }
  return inode_ids;
}

void KernelView::record_entry(const EntryName& entry, InodeId inode_id) {
  std::vector<EntryName>& entries = records_.at(inode_id).entries;
  if (std::ranges::find(entries, entry) == entries.end()) {
    location_generation_ += entries.empty() ? 0 : 1;
    entries.push_back(entry);
  }
  if (const auto parent = records_.find(entry.parent_id); parent != records_.end()) {
    parent->second.subdirectories[entry.name] = inode_id;
    parent->second.has_had_subdirectories = true;
  }
}

bool KernelView::EntryId::is_in_tree(const FileTree& tree) const {
  const Inode* parent = tree.find_inode(parent_id);
  return parent != nullptr && parent->directory &&
         parent->directory->names_by_cookie.contains(cookie);
}

// `tree` must have `entry`.
void KernelView::record_entry_id(const FileTree& tree, const EntryName& entry, InodeId inode_id) {
  const Directory& parent = *tree.get_inode(entry.parent_id).directory;
  const EntryId new_id{entry.parent_id, parent.find_entry(entry.name)->cookie};
  std::vector<EntryId>& entry_ids = records_.at(inode_id).entry_ids;
  std::erase_if(entry_ids, [&](const EntryId& id) { return id == new_id || !id.is_in_tree(tree); });
  entry_ids.push_back(new_id);
}

void KernelView::restore_entry(const EntryName& entry, InodeId inode_id) {
  if (entry.name.empty()) {
    records_.at(inode_id).entries.push_back(entry);
    return;
  }
  const InodeId successor_id = find_subdirectory(entry);
  record_entry(entry, inode_id);
  if (const auto parent = records_.find(entry.parent_id); parent != records_.end()) {
    parent->second.checked_version = 0;
    if (successor_id != 0 && successor_id != inode_id) {
      parent->second.subdirectories[entry.name] = successor_id;
      parent->second.displaced_subdirectories.emplace_back(entry.name, inode_id);
    }
  }
}

void KernelView::erase_subdirectory(const EntryName& entry, InodeId inode_id) {
  if (find_subdirectory(entry) == inode_id) {
    records_.at(entry.parent_id).subdirectories.erase(entry.name);
  }
}

InodeId KernelView::find_subdirectory(const EntryName& entry) const {
  const auto parent = records_.find(entry.parent_id);
  if (parent == records_.end()) {
    return 0;
  }
  const auto child = parent->second.subdirectories.find(entry.name);
  return child == parent->second.subdirectories.end() ? 0 : child->second;
}

bool KernelView::has_had_subdirectories(InodeId inode_id) const {
  const auto iterator = records_.find(inode_id);
  return iterator != records_.end() && iterator->second.has_had_subdirectories;
}

// Returns 0 if that parent is not known: a writer of release 0.3.0 has written the checkpoint, or
// the parent was deleted before the checkpoint that the reader has loaded.
InodeId KernelView::find_last_parent(const FileTree& tree, InodeId inode_id) const {
  const Inode* inode = tree.find_inode(inode_id);
  const DeletedInode* deleted = inode == nullptr ? tree.find_deleted_status(inode_id) : nullptr;
  const InodeId parent_id = inode != nullptr     ? inode->directory->last_parent_id
                            : deleted != nullptr ? deleted->last_parent_id
                                                 : 0;
  const auto record = records_.find(parent_id);
  const Inode* parent = tree.find_inode(parent_id);
  const FileStatus* status = record != records_.end() ? &record->second.status
                             : parent == nullptr      ? tree.find_deleted_status(parent_id)
                                                      : nullptr;
  const bool is_directory =
      status != nullptr ? S_ISDIR(status->mode) : parent != nullptr && parent->directory;
  return is_directory ? parent_id : 0;
}

bool KernelView::has_last_parent(const FileTree& tree, InodeId inode_id) const {
  const InodeId parent_id = find_last_parent(tree, inode_id);
  const std::vector<EntryName>& entries = records_.at(inode_id).entries;
  return parent_id == 0 || std::ranges::all_of(entries, [=](const EntryName& entry) {
           return entry.parent_id == parent_id;
         });
}

bool KernelView::is_removal_applied(const FileTree& tree, InodeId inode_id) const {
  const Record& record = records_.at(inode_id);
  return record.certainty == Certainty::kKnown && record.subdirectories.empty() &&
         record.displaced_subdirectories.empty() && has_last_parent(tree, inode_id);
}

// The parent's path was current during the caller's walk. If the entry has been created since, it
// was absent at some point of that walk. Otherwise the kernel must repeat the walk.
int KernelView::check_ancestry(const FileTree& tree, const EntryName& entry,
                               InodeId child_id) const {
  const auto child = records_.find(child_id);
  if (child == records_.end() || !child->second.has_had_subdirectories) {
    return 0;
  }
  absl::flat_hash_set<InodeId> visited_ids;
  for (std::vector<InodeId> pending_ids = {entry.parent_id}; !pending_ids.empty();) {
    const auto record = records_.find(pending_ids.back());
    pending_ids.pop_back();
    if (record == child) {
      const Inode* parent = tree.find_inode(entry.parent_id);
      const Directory::Entry* found =
          parent != nullptr ? parent->directory->find_entry(entry.name) : nullptr;
      return found == nullptr || found->cookie >= records_.at(entry.parent_id).checked_cookie
                 ? ENOENT
                 : ESTALE;
    }
    if (record != records_.end() && visited_ids.insert(record->first).second) {
      for (const auto* entries : {&record->second.entries, &record->second.moving_entries}) {
        for (const EntryName& parent_entry : *entries) {
          pending_ids.push_back(parent_entry.parent_id);
        }
      }
    }
  }
  return 0;
}

// Stale entries can form a cycle.
InodeId KernelView::find_named_ancestor(const FileTree& tree, InodeId inode_id) const {
  for (std::size_t depth = 0; find_removed_directory(tree, inode_id); ++depth) {
    const std::vector<EntryName>& entries = records_.at(inode_id).entries;
    inode_id = entries.empty() || depth > records_.size() ? kRootInodeId : entries.back().parent_id;
  }
  return inode_id;
}

std::optional<FileStatus> KernelView::find_removed_directory(const FileTree& tree,
                                                             InodeId inode_id) const {
  const Inode* inode = tree.find_inode(inode_id);
  if (inode != nullptr && !inode->is_orphan()) {
    return std::nullopt;
  }
  const auto record = records_.find(inode_id);
  if (record == records_.end() || !S_ISDIR(record->second.status.mode)) {
    return std::nullopt;
  }
  if (inode != nullptr) {
    return inode->get_status();
  }
  const FileStatus* last_status = tree.find_deleted_status(inode_id);
  FileStatus status = last_status != nullptr ? *last_status : record->second.status;
  status.link_count = 0;
  return status;
}

// Returns the highest removed directory at or above `inode_id` that a rename has replaced, or 0.
// Stale entries can form a cycle.
InodeId KernelView::find_replaced_tree(const FileTree& tree, InodeId inode_id) const {
  InodeId top_id = 0;
  for (std::size_t depth = 0; find_removed_directory(tree, inode_id); ++depth) {
    if (depth == records_.size()) {
      return 0;
    }
    const Record& record = records_.at(inode_id);
    if (std::ranges::any_of(record.entry_ids,
                            [&](const EntryId& id) { return id.is_in_tree(tree); })) {
      top_id = inode_id;
    }
    inode_id = record.entries.empty() ? kRootInodeId : record.entries.back().parent_id;
  }
  return top_id;
}

bool KernelView::is_path_replaced(const FileTree& tree, const Inode& directory) const {
  for (const Inode* inode = &directory; !inode->parent_ids.empty();
       inode = &tree.get_inode(inode->parent_ids.front())) {
    const auto is_replaced = [&](const EntryId& id) {
      if (!id.is_in_tree(tree)) {
        return false;
      }
      const Inode& parent = tree.get_inode(id.parent_id);
      return !has_entry(parent, parent.directory->names_by_cookie.at(id.cookie), inode->get_id());
    };
    if (const auto record = records_.find(inode->get_id());
        record != records_.end() && std::ranges::any_of(record->second.entry_ids, is_replaced)) {
      return true;
    }
  }
  return false;
}

bool KernelView::request_walk_retry(const FileTree& tree, InodeId inode_id, pid_t thread_id) {
  const InodeId top_id = find_replaced_tree(tree, inode_id);
  if (top_id != 0 && walk_retries_[top_id].insert(thread_id).second) {
    retrying_thread_ids_.insert(thread_id);
  }
  return top_id != 0 && retrying_thread_ids_.contains(thread_id);
}

const FileStatus& KernelView::add_reference(InodeId inode_id) {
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
    for (const EntryName& entry : record.entries) {
      erase_subdirectory(entry, inode_id);
    }
    records_.erase(inode_id);
    walk_retries_.erase(inode_id);
    forget_observer_(inode_id);
  }
}

const FileStatus& KernelView::get_status(InodeId inode_id) const {
  return records_.at(inode_id).status;
}

KernelView::Certainty KernelView::get_certainty(InodeId inode_id) const {
  const auto iterator = records_.find(inode_id);
  if (iterator == records_.end()) {
    return Certainty::kKnown;
  }
  return iterator->second.override_count > 0 ? Certainty::kUpdating : iterator->second.certainty;
}

// The pages of a closed file do not matter, because the next open drops them.
void KernelView::record_release(InodeId inode_id) {
  if (--open_files_.at(inode_id).open_count == 0) {
    open_files_.erase(inode_id);
  }
}

void KernelView::record_page_version(InodeId inode_id, std::uint64_t version) {
  OpenFile& file = open_files_.at(inode_id);
  file.page_version = file.page_version.value_or(version);
}

void KernelView::record_dropped_pages(InodeId inode_id) {
  if (const auto file = open_files_.find(inode_id); file != open_files_.end()) {
    file->second.page_version.reset();
  }
}

std::uint64_t KernelView::get_max_size(InodeId inode_id) const {
  const Record& record = records_.at(inode_id);
  return std::max(record.status.size, record.max_size);
}

bool KernelView::has_attributes(const InodeAttributes& actual) const {
  const auto iterator = records_.find(actual.inode_id);
  if (iterator == records_.end() || iterator->second.certainty != Certainty::kKnown) {
    return false;
  }
  const InodeAttributes& recorded = iterator->second.status;
  return recorded.mode == actual.mode && recorded.uid == actual.uid && recorded.gid == actual.gid &&
         (recorded.size == actual.size || !S_ISREG(actual.mode));
}

const FileStatus* KernelView::find_deleted_status(const FileTree& tree, InodeId inode_id) const {
  const FileStatus* status = tree.find_deleted_status(inode_id);
  return status != nullptr && !S_ISDIR(status->mode) && has_attributes(*status) ? status : nullptr;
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
  const auto& [parent_id, name] = iterator->second.entries.front();
  return parent_id == directory.parent_ids.front() &&
         has_entry(tree.get_inode(parent_id), name, directory.get_id());
}

// Remembers its result, so that the walk of a path checks each component once.
bool KernelView::has_path(const FileTree& tree, const Inode& directory) {
  if (std::exchange(tree_subdirectory_version_, tree.get_subdirectory_version()) !=
      tree.get_subdirectory_version()) {
    ++location_generation_;
  }
  std::vector<Record*> checked_records;
  for (const Inode* ancestor = &directory; ancestor->get_id() != kRootInodeId;
       ancestor = &tree.get_inode(ancestor->parent_ids.front())) {
    if (!has_location(tree, *ancestor)) {
      return false;
    }
    Record& record = records_.at(ancestor->get_id());
    if (record.checked_generation == location_generation_) {
      break;
    }
    checked_records.push_back(&record);
  }
  for (Record* record : checked_records) {
    record->checked_generation = location_generation_;
  }
  return true;
}

// `directory` is null if it has been removed. A name that was current at checked_version, or was
// recorded later, is stale only if it has been removed since.
std::vector<std::string> KernelView::list_stale_names(const Record& record,
                                                      const Inode* directory) {
  std::vector<std::string> names;
  const auto check_name = [&](const std::string& name, InodeId child_id) {
    if (directory == nullptr || !has_entry(*directory, name, child_id)) {
      names.push_back(name);
    }
  };
  if (directory == nullptr || record.checked_version == 0 ||
      record.checked_version < directory->directory->removal_log_version) {
    for (const auto& [name, child_id] : record.subdirectories) {
      check_name(name, child_id);
    }
    return names;
  }
  for (const auto& [version, name] : directory->directory->removed_subdirectories) {
    if (const auto child = record.subdirectories.find(name); child != record.subdirectories.end()) {
      check_name(name, child->second);
    }
  }
  return names;
}

bool KernelView::has_stale_subdirectories(const Inode& directory) {
  Record& record = records_.at(directory.get_id());
  const std::uint64_t version = directory.directory->subdirectory_version;
  if (!record.displaced_subdirectories.empty()) {
    return true;
  }
  if ((version == 0 || version != record.checked_version) &&
      !list_stale_names(record, &directory).empty()) {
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

bool KernelView::is_current(const FileTree& tree, const Inode& inode) {
  if (!inode.directory) {
    return has_attributes(inode.attributes);
  }
  return has_attributes(inode.attributes) && has_path(tree, inode) &&
         !has_stale_subdirectories(inode);
}

bool KernelView::accept_status(const FileTree& tree, const Inode& inode) {
  const FileStatus status = inode.get_status();
  // The root needs no lookup. The kernel can forget any other inode once its caller has been
  // killed, and then ignores the reply.
  if (inode.get_id() != kRootInodeId && !has_inode(inode.get_id())) {
    return true;
  }
  Record& record = records_.try_emplace(inode.get_id(), Record{status}).first->second;
  if (!is_current(tree, inode)) {
    return false;
  }
  record.status = status;
  record.checked_cookie = inode.directory ? tree.get_next_cookie(*inode.directory) : 0;
  return true;
}

bool KernelView::needs_update(const FileTree& tree, const Inode& inode) {
  return records_.contains(inode.get_id()) &&
         (!is_current(tree, inode) || has_stale_pages(inode) || has_unlinked_names(inode.get_id()));
}

std::vector<InodeId> KernelView::list_open_files() const {
  std::vector<InodeId> inode_ids;
  inode_ids.reserve(open_files_.size());
  for (const auto& [inode_id, file] : open_files_) {
    inode_ids.push_back(inode_id);
  }
  return inode_ids;
}

// The pages of a deleted file stay: a running program may still need them.
std::vector<InodeId> KernelView::list_changed_files(const FileTree& tree) {
  std::vector<InodeId> inode_ids = list_open_files();
  std::erase_if(inode_ids, [&](InodeId inode_id) {
    const Inode* inode = tree.find_inode(inode_id);
    return inode == nullptr || !needs_update(tree, *inode);
  });
  return inode_ids;
}

KernelView::Record& KernelView::add_update_reference(const FileStatus& status,
                                                     InodeUpdate& update) {
  Record& record = records_.try_emplace(status.inode_id, Record{status}).first->second;
  ++record.reference_count;
  update.referenced_ids.push_back(status.inode_id);
  return record;
}

void KernelView::add_update_status(const FileStatus& status, InodeUpdate& update) {
  Record& record = records_.at(status.inode_id);
  record.certainty = Certainty::kUpdating;
  record.max_size = std::max(get_max_size(status.inode_id), status.size);
  if (std::exchange(record.is_size_expired, false)) {
    record.status.size = status.size;
  }
  update.statuses.push_back(status);
}

InodeUpdate KernelView::begin_update(const FileTree& tree, const FileStatus& status) {
  InodeUpdate update{.status = status};
  if (S_ISDIR(status.mode)) {
    DirectoryPlanner(*this, tree, update).plan_update(status.inode_id);
    ++location_generation_;
    return update;
  }
  add_update_reference(update.status, update);
  add_update_status(update.status, update);
  if (const auto file = open_files_.find(status.inode_id); file != open_files_.end()) {
    update.drops_pages = std::exchange(file->second.page_version, std::nullopt).has_value();
  }
  return update;
}

// An override has made its file unknown.
bool KernelView::record_statuses(const InodeUpdate& update) {
  for (const FileStatus& status : update.statuses) {
    Record& record = records_.at(status.inode_id);
    if (record.certainty != Certainty::kUpdating) {
      return false;
    }
    record.status = status;
  }
  return true;
}

bool KernelView::end_update(const InodeUpdate& update, bool has_succeeded) {
  for (const FileStatus& status : update.statuses) {
    Record& record = records_.at(status.inode_id);
    has_succeeded &= record.certainty == Certainty::kUpdating;
    record.certainty = has_succeeded ? Certainty::kKnown : Certainty::kUnknown;
    record.max_size = has_succeeded ? 0 : record.max_size;
  }
  for (const auto& [entry, inode_id] : update.old_entries) {
    records_.at(inode_id).moving_entries.clear();
  }
  for (const auto& [inode_id, cookie] : update.next_cookies) {
    std::uint64_t& checked_cookie = records_.at(inode_id).checked_cookie;
    checked_cookie = std::max(checked_cookie, has_succeeded ? cookie : 0);
  }
  if (!has_succeeded) {
    for (const auto& [parent_id, name] : update.unlinked_entries) {
      records_.at(parent_id).unlinked_names.push_back(name);
    }
    for (const auto& [entry, inode_id] : update.old_entries) {
      restore_entry(entry, inode_id);
    }
    if (const auto file = open_files_.find(update.status.inode_id);
        update.drops_pages && file != open_files_.end()) {
      file->second.page_version = 0;
    }
  }
  for (const InodeId inode_id : update.referenced_ids) {
    remove_references(inode_id, 1);
  }
  return has_succeeded;
}

KernelView::Record& KernelView::begin_override(InodeId inode_id) {
  Record& record = records_.at(inode_id);
  record.certainty = Certainty::kUnknown;
  record.max_size = get_max_size(inode_id);
  ++record.reference_count;
  ++record.override_count;
  ++override_count_;
  return record;
}

void KernelView::begin_truncation(InodeId inode_id, std::uint64_t size) {
  Record& record = begin_override(inode_id);
  record.status.size =
      std::exchange(record.is_size_expired, false) ? size : std::min(record.status.size, size);
}

bool KernelView::begin_expiry(InodeId inode_id) {
  const auto record = records_.find(inode_id);  // FUSE_FORGET can overtake FUSE_RELEASE.
  if (record == records_.end() || record->second.is_deleted) {
    return false;
  }
  begin_override(inode_id);
  // The int of FIONREAD stays the same.
  record->second.max_size =
      std::max(record->second.max_size, record->second.status.size + kMaxFileBytes);
  record->second.is_size_expired = true;
  return true;
}

bool KernelView::is_size_expired(InodeId inode_id) const {
  const auto record = records_.find(inode_id);
  return record != records_.end() && record->second.is_size_expired;
}

void KernelView::record_deletion(InodeId inode_id) {
  if (const auto record = records_.find(inode_id); record != records_.end()) {
    record->second.is_deleted = true;
  }
}

void KernelView::end_override(InodeId inode_id) {
  --records_.at(inode_id).override_count;
  --override_count_;
  remove_references(inode_id, 1);
}

}  // namespace ramvol
