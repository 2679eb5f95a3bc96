#include "fs/tree/file_tree.h"

#include <algorithm>

#include "base/check.h"
#include "fs/format/frame_compression.h"
#include "fs/writer/space_budget.h"
#include "wire/layers.h"

namespace ramvol {
namespace {

// Calls apply(body, text) if `bytes` starts with a Body.
template <Record Body, typename Apply>
bool decode_and_apply(Bytes bytes, Apply apply) {
  const std::optional<Body> body = consume_record<Body>(bytes);
  return body && apply(*body, to_string_view(bytes));
}

// Returns the size of the checkpoint records of `inode`, without its names and entries.
std::uint64_t get_inode_metadata_bytes(const Inode& inode) {
  return get_record_size<InodeAttributes>(inode.get_link_target().size()) +
         (inode.pages.get_range_count() - inode.pages.get_split_count()) *
             get_record_size<PageRecord>() +
         inode.extended_attributes.get_record_bytes() +
         (inode.unlink_time == kNoUnlinkTime
              ? 0
              : get_record_size<UnlinkTimeRecord>(inode.directory ? sizeof(InodeId) : 0));
}

// Call it before Directory::subdirectory_version changes.
void log_removed_subdirectory(Directory& directory, std::string_view name, std::uint64_t version) {
  constexpr std::size_t kMaxLoggedCount = 8;
  auto& log = directory.removed_subdirectories;
  if (log.empty()) {
    directory.removal_log_version = directory.subdirectory_version;
  } else if (log.size() == kMaxLoggedCount) {
    directory.removal_log_version = log.front().first;
    log.erase(log.begin());
  }
  log.emplace_back(version, name);
}

}  // namespace

void TreeSize::add_inode(const Inode& inode) {
  ++inode_count;
  page_count += inode.pages.get_page_count();
  inherited_page_count += inode.pages.get_inherited_count();
  metadata_bytes += get_inode_metadata_bytes(inode);
  split_bytes += inode.pages.get_split_count() * get_record_size<PageRecord>();
}

void TreeSize::subtract_inode(const Inode& inode) {
  --inode_count;
  page_count -= inode.pages.get_page_count();
  inherited_page_count -= inode.pages.get_inherited_count();
  metadata_bytes -= get_inode_metadata_bytes(inode);
  split_bytes -= inode.pages.get_split_count() * get_record_size<PageRecord>();
}

FileTree::FileTree()
    : named_size_{.metadata_bytes = get_record_size<InodeId>(sizeof(next_cookie_))} {
  Inode& root = *(inodes_[kRootInodeId] = std::make_unique<Inode>());
  root.attributes = {.inode_id = kRootInodeId, .mode = S_IFDIR | 0755};
  root.directory = std::make_unique<Directory>();
  named_size_.add_inode(root);
}

const Inode* FileTree::find_inode(InodeId inode_id) const {
  const auto iterator = inodes_.find(inode_id);
  if (iterator != inodes_.end()) {
    return iterator->second.get();
  }
  return needs_index(inode_id) ? load_inode(inode_id) : nullptr;
}

Inode* FileTree::find_mutable_inode(InodeId inode_id) {
  const Inode* inode = find_inode(inode_id);
  if (inode != nullptr && base_ && base_->has_id(inode_id)) {
    base_->changed_ids.insert(inode_id);
  }
  return const_cast<Inode*>(inode);
}

const Inode& FileTree::get_inode(InodeId inode_id) const {
  const Inode* inode = find_inode(inode_id);
  RAMVOL_CHECK(inode != nullptr, "inode_id={}", inode_id);
  return *inode;
}

const Inode* FileTree::find_parent(const Inode& inode) const {
  const Inode* parent = inode.parent_ids.empty() ? nullptr : find_inode(inode.parent_ids.front());
  return parent != nullptr && parent->directory ? parent : nullptr;
}

bool FileTree::is_within(const Inode& directory, InodeId ancestor_id) const {
  const Inode* current = &directory;
  while (current != nullptr && current->get_id() != ancestor_id) {
    current = find_parent(*current);
  }
  return current != nullptr;
}

bool FileTree::apply_records(Bytes records, RecordOrigin origin) {
  while (const std::optional<DecodedRecord> record = consume_journal_record(records)) {
    if (!(record->type == RecordType::kCompressedRecords
              ? apply_compressed_records(record->body, origin)
              : apply_record(record->type, record->body, origin))) {
      return false;
    }
  }
  return records.empty();
}

// The size of the volume does not bound the memory that these take. Only a checkpoint has them.
bool FileTree::apply_compressed_records(Bytes body, RecordOrigin origin) {
  const std::optional<std::vector<std::byte>> buffer = decompress_block(body);
  if (!buffer || !is_whole() || get_charged_metadata_bytes() > 2 * kMaxMetadataBytes) {
    return false;
  }
  Bytes records = *buffer;
  while (const std::optional<DecodedRecord> record = consume_journal_record(records)) {
    if (!apply_record(record->type, record->body, origin)) {
      return false;
    }
  }
  return records.empty();
}

DecodedFrame::Status FileTree::apply_frames(Bytes& frames, RecordOrigin origin) {
  using Status = DecodedFrame::Status;
  for (Bytes remainder = frames;; frames = remainder) {
    const DecodedFrame frame = consume_frame(remainder);
    if (frame.status != Status::kComplete) {
      return frame.status;
    }
    if (!apply_records(frame.records, origin)) {
      return Status::kCorrupt;
    }
  }
}

void FileTree::delete_orphans() {
  for (const InodeId inode_id : absl::btree_set<InodeId>(orphan_ids_)) {
    delete_inode(inode_id);
  }
}

bool FileTree::apply_record(RecordType type, Bytes body, RecordOrigin origin) {
  const std::uint64_t version = origin.version;
  switch (type) {
    case RecordType::kCreateInode:
      return decode_and_apply<InodeAttributes>(body, [&](const auto& attributes, auto target) {
        return create_inode(attributes, target, version);
      });
    case RecordType::kUpdateInode:
      return decode_and_apply<InodeAttributes>(
          body, [&](const auto& attributes, auto) { return update_inode(attributes, version); });
    case RecordType::kDeleteInode:
      return decode_and_apply<InodeId>(
          body, [&](InodeId inode_id, auto) { return delete_inode(inode_id); });
    case RecordType::kAddEntry:
      return decode_and_apply<EntryRecord>(
          body, [&](const auto& record, auto name) { return add_entry(record, name, version); });
    case RecordType::kRemoveEntry:
      return decode_and_apply<InodeId>(body, [&](InodeId parent_id, auto name) {
        return remove_entry(parent_id, name, origin);
      });
    case RecordType::kAddPages:
    case RecordType::kRemovePages:
      return decode_and_apply<PageRecord>(body, [&](const auto& record, auto) {
        return change_pages(record, type == RecordType::kAddPages, origin);
      });
    case RecordType::kAddInheritedPages:
      return decode_and_apply<InheritedPageRecord>(body, [&](const auto& record, auto) {
        return record.depth > 0 && record.depth <= kMaxLayerCount &&
               change_pages({record.inode_id, record.first_page, record.end_page},
                            /*is_addition=*/true,
                            {version, origin.depth + static_cast<LayerDepth>(record.depth)});
      });
    case RecordType::kNextInodeId:
      return decode_and_apply<InodeId>(body, [&](InodeId inode_id, auto text) {
        Bytes remainder = to_bytes(text);
        min_new_cookie_ =
            std::max(min_new_cookie_, consume_record<std::uint64_t>(remainder).value_or(0));
        next_cookie_ = std::max(next_cookie_, min_new_cookie_);
        next_inode_id_ = std::max(next_inode_id_, inode_id);
        return inode_id <= kMaxCounterValue && min_new_cookie_ <= kMaxCounterValue;
      });
    case RecordType::kUnlinkTime:
      return decode_and_apply<UnlinkTimeRecord>(body, [&](const auto& record, auto text) {
        return set_unlink_time(record, to_bytes(text));
      });
    case RecordType::kSetExtendedAttribute:
    case RecordType::kRemoveExtendedAttribute:
      return decode_and_apply<InodeId>(body, [&](InodeId inode_id, auto text) {
        return change_extended_attribute(inode_id, text, type == RecordType::kSetExtendedAttribute);
      });
    case RecordType::kCompressedRecords:
      break;
  }
  return false;
}

bool FileTree::create_inode(const InodeAttributes& attributes, std::string_view link_target,
                            std::uint64_t version) {
  const InodeId inode_id = attributes.inode_id;
  if (inode_id < kFirstInodeId || inode_id >= kMaxCounterValue ||
      (inode_id < next_inode_id_ && inodes_.contains(inode_id)) ||
      (base_ && base_->has_id(inode_id)) || !are_attributes_valid(attributes) ||
      link_target.size() > kMaxLinkTargetBytes || S_ISLNK(attributes.mode) == link_target.empty()) {
    return false;
  }
  Inode& inode = *inodes_.emplace_hint(inodes_.end(), inode_id, std::make_unique<Inode>())->second;
  inode.attributes = attributes;
  if (!link_target.empty()) {
    inode.link_target = std::make_unique<std::string>(link_target);
  }
  inode.version = version;
  if (S_ISDIR(attributes.mode)) {
    inode.directory = std::make_unique<Directory>();
  }
  if (attributes.is_incomplete()) {
    incomplete_ids_.insert(inode_id);
  }
  orphan_ids_.insert(orphan_ids_.end(), inode_id);
  next_inode_id_ = std::max(next_inode_id_, inode_id + 1);
  orphan_size_.add_inode(inode);
  return true;
}

bool FileTree::update_inode(const InodeAttributes& attributes, std::uint64_t version) {
  Inode* inode = find_mutable_inode(attributes.inode_id);
  if (inode == nullptr || !are_attributes_valid(attributes) ||
      (inode->attributes.mode & S_IFMT) != (attributes.mode & S_IFMT)) {
    return false;
  }
  if (attributes.is_incomplete()) {
    incomplete_ids_.insert(attributes.inode_id);
  } else {
    incomplete_ids_.erase(attributes.inode_id);
  }
  inode->attributes = attributes;
  inode->version = version;
  return true;
}

bool FileTree::delete_inode(InodeId inode_id) {
  const Inode* inode = find_inode(inode_id);
  if (inode == nullptr || !inode->is_orphan() ||
      (inode->directory && inode->directory->entry_count > 0)) {
    return false;
  }
  constexpr std::size_t kMaxDeletedStatusCount = 1024;
  if (deleted_statuses_.size() == kMaxDeletedStatusCount) {
    deleted_statuses_.pop_front();
  }
  deleted_statuses_.push_back(
      {inode->get_status(), inode->directory ? inode->directory->last_parent_id : 0});
  orphan_size_.subtract_inode(*inode);
  orphan_ids_.erase(inode_id);
  incomplete_ids_.erase(inode_id);
  inodes_.erase(inode_id);
  return true;
}

const DeletedInode* FileTree::find_deleted_status(InodeId inode_id) const {
  const auto status = std::ranges::find(deleted_statuses_, inode_id, &FileStatus::inode_id);
  return status == deleted_statuses_.end() ? nullptr : &*status;
}

bool FileTree::add_entry(const EntryRecord& record, std::string_view name, std::uint64_t version) {
  Inode* parent = find_mutable_inode(record.parent_id);
  Inode* inode = find_mutable_inode(record.inode_id);
  if (parent == nullptr || !parent->directory || inode == nullptr || !is_valid_name(name) ||
      record.cookie < kFirstEntryCookie || record.cookie >= kMaxCounterValue ||
      inode->parent_ids.size() >= kMaxLinkCount) {
    return false;
  }
  // An empty directory contains only itself, so the load of a deep tree takes linear time.
  if (inode->directory &&
      (!inode->is_orphan() || parent == inode ||
       (inode->directory->entry_count > 0 && is_within(*parent, record.inode_id)))) {
    return false;
  }
  Directory& directory = *parent->directory;
  // Nothing checks that the cookies of an index are distinct, so that of a replaced name may not
  // be.
  if ((needs_index(record.parent_id) && find_entry(*parent, name)) ||
      !directory.entries.emplace(name, Directory::Entry{record.inode_id, record.cookie}).second ||
      (!directory.names_by_cookie.emplace(record.cookie, name).second && !base_)) {
    return false;
  }
  if (base_) {
    base_->record_added_name(record.parent_id, name);
  }
  ++directory.entry_count;
  directory.next_cookie = std::max(directory.next_cookie, record.cookie + 1);
  next_cookie_ = std::max(next_cookie_, directory.next_cookie);
  if (inode->directory) {
    ++directory.subdirectory_count;
    directory.subdirectory_version = subdirectory_version_ = version;
  }
  if (inode->is_orphan()) {
    orphan_ids_.erase(record.inode_id);
    orphan_size_.subtract_inode(*inode);
    named_size_.add_inode(*inode);
  }
  inode->parent_ids.push_back(record.parent_id);
  named_size_.metadata_bytes += get_record_size<EntryRecord>(name.size());
  return true;
}

bool FileTree::remove_entry(InodeId parent_id, std::string_view name, RecordOrigin origin) {
  Inode* parent = find_mutable_inode(parent_id);
  if (parent == nullptr || !parent->directory) {
    return false;
  }
  Directory& directory = *parent->directory;
  const std::optional<Directory::Entry> entry = find_entry(*parent, name);
  if (!entry || find_child(*parent, entry->inode_id) == nullptr) {
    return false;
  }
  Inode& inode = *find_mutable_inode(entry->inode_id);
  directory.names_by_cookie.erase(entry->cookie);
  directory.entries.erase(absl::string_view(name.data(), name.size()));
  if (base_) {
    base_->record_removed_name(parent_id, name, entry->cookie);
  }
  --directory.entry_count;
  if (inode.directory) {
    inode.directory->last_parent_id = parent_id;
    --directory.subdirectory_count;
    log_removed_subdirectory(directory, name, origin.version);
    directory.subdirectory_version = subdirectory_version_ = origin.version;
  }
  if (origin.unlinked_ids != nullptr) {
    origin.unlinked_ids->push_back(inode.get_id());
  }
  inode.parent_ids.erase(std::ranges::find(inode.parent_ids, parent_id));
  if (inode.is_orphan()) {
    orphan_ids_.insert(inode.get_id());
    named_size_.subtract_inode(inode);
    orphan_size_.add_inode(inode);
  }
  named_size_.metadata_bytes -= get_record_size<EntryRecord>(name.size());
  return true;
}

bool FileTree::change_pages(const PageRecord& record, bool is_addition, RecordOrigin origin) {
  Inode* inode = find_mutable_inode(record.inode_id);
  if (inode == nullptr || !inode->is_regular_file() || record.first_page >= record.end_page ||
      record.end_page > count_pages(kMaxFileBytes)) {
    return false;
  }
  select_size(*inode).subtract_inode(*inode);
  if (is_addition) {
    inode->pages.add_range({record.first_page, record.end_page}, origin.depth);
  } else {
    inode->pages.remove_range({record.first_page, record.end_page});
  }
  inode->page_version = origin.version;
  select_size(*inode).add_inode(*inode);
  return true;
}

bool FileTree::change_extended_attribute(InodeId inode_id, std::string_view text,
                                         bool is_addition) {
  Inode* inode = find_mutable_inode(inode_id);
  const std::string_view name = text.substr(0, text.find('\0'));
  const bool has_value = name.size() < text.size();
  if (inode == nullptr || !ExtendedAttributes::is_valid_name(name) || has_value != is_addition) {
    return false;
  }
  ExtendedAttributes& attributes = inode->extended_attributes;
  const std::string_view value = text.substr(name.size() + (has_value ? 1 : 0));
  if (is_addition
          ? value.size() > kMaxExtendedAttributeValueBytes || !attributes.has_space(name, value)
          : attributes.find_value(name) == nullptr) {
    return false;
  }
  select_size(*inode).subtract_inode(*inode);
  if (is_addition) {
    attributes.set_value(name, value);
  } else {
    attributes.remove_value(name);
  }
  select_size(*inode).add_inode(*inode);
  return true;
}

bool FileTree::set_unlink_time(const UnlinkTimeRecord& record, Bytes text) {
  Inode* inode = find_mutable_inode(record.inode_id);
  if (inode == nullptr || !inode->is_orphan()) {
    return false;
  }
  orphan_size_.subtract_inode(*inode);
  inode->unlink_time = Duration(record.volume_time_ns);
  if (const auto parent_id = consume_record<InodeId>(text); parent_id && inode->directory) {
    inode->directory->last_parent_id = *parent_id;
  }
  orphan_size_.add_inode(*inode);
  return true;
}

}  // namespace ramvol
