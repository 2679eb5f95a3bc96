#include "fs/format/checkpoint_encoder.h"

#include <algorithm>

namespace ramvol {
namespace {

void subtract_saturating(std::uint64_t& value, std::uint64_t subtrahend) {
  value -= std::min(value, subtrahend);
}

}  // namespace

template <Record Body>
void CheckpointEncoder::add_scanned_record(RecordType type, const Body& body,
                                           std::string_view text) {
  encoder_.add_record(type, body, text);
  subtract_saturating(slice_bytes_, get_record_size<Body>(text.size()));
  subtract_saturating(remaining_bytes_, get_record_size<Body>(text.size()));
}

bool CheckpointEncoder::encode_slice(std::uint64_t byte_count) {
  slice_bytes_ = byte_count;
  if (!scan_inodes() || !scan_entries()) {
    return false;
  }
  const std::uint64_t next_cookie = tree_.get_next_cookie();
  add_scanned_record(RecordType::kNextInodeId, tree_.get_next_inode_id(),
                     to_string_view(get_record_bytes(next_cookie)));
  return true;
}

bool CheckpointEncoder::scan_inodes() {
  const FileTree::Inodes& inodes = tree_.get_inodes();
  for (auto iterator = inodes.lower_bound(next_inode_id_); iterator != inodes.end(); ++iterator) {
    const auto& [inode_id, inode] = *iterator;
    if (slice_bytes_ == 0) {
      next_inode_id_ = inode_id;
      return false;
    }
    add_scanned_record(
        inode_id == kRootInodeId ? RecordType::kUpdateInode : RecordType::kCreateInode,
        inode->attributes, inode->get_link_target());
    for (const auto& [end_page, start] : inode->pages.get_ranges()) {
      if (start.depth == kOwnDepth) {
        add_scanned_record(RecordType::kAddPages, PageRecord{inode_id, start.first, end_page});
      } else {
        add_scanned_record(RecordType::kAddInheritedPages,
                           InheritedPageRecord{inode_id, start.first,
                                               static_cast<std::uint32_t>(end_page), start.depth});
      }
    }
    for (const auto& [name, value] : inode->extended_attributes.get_values()) {
      add_scanned_record(RecordType::kSetExtendedAttribute, inode_id,
                         encode_extended_attribute(name, value));
    }
    if (inode->unlink_time != kNoUnlinkTime) {
      add_scanned_record(
          RecordType::kUnlinkTime, UnlinkTimeRecord{inode_id, inode->unlink_time.count()},
          inode->directory ? to_string_view(get_record_bytes(inode->directory->last_parent_id))
                           : "");
    }
  }
  next_inode_id_ = kMaxCounterValue;
  return true;
}

bool CheckpointEncoder::scan_entries() {
  const FileTree::Inodes& inodes = tree_.get_inodes();
  for (auto parent = inodes.lower_bound(next_entry_.first); parent != inodes.end(); ++parent) {
    const auto& [parent_id, inode] = *parent;
    if (parent_id != next_entry_.first) {
      next_entry_ = {parent_id, ""};
    }
    if (slice_bytes_ == 0) {
      return false;
    }
    if (!inode->directory) {
      subtract_saturating(slice_bytes_, sizeof(InodeId));  // Skipping takes time too.
      continue;
    }
    const auto& entries = inode->directory->entries;
    for (auto entry = entries.lower_bound(next_entry_.second); entry != entries.end(); ++entry) {
      const auto& [name, target] = *entry;
      if (slice_bytes_ == 0) {
        next_entry_.second = name;
        return false;
      }
      add_scanned_record(RecordType::kAddEntry,
                         EntryRecord{parent_id, target.inode_id, target.cookie}, name);
    }
  }
  return true;
}

// Every record starts with the id of its inode or directory.
bool CheckpointEncoder::is_scanned(RecordType type, Bytes body) const {
  Bytes remainder = body;
  const InodeId inode_id = consume_record<InodeId>(remainder).value();
  if (type != RecordType::kAddEntry && type != RecordType::kRemoveEntry) {
    return inode_id < next_inode_id_;
  }
  const Bytes name = type == RecordType::kAddEntry ? body.subspan(sizeof(EntryRecord)) : remainder;
  return inode_id == next_entry_.first ? to_string_view(name) < next_entry_.second
                                       : inode_id < next_entry_.first;
}

// A record makes a checkpoint grow by at most its own size, except for a kAddPages that fills
// several gaps between inherited ranges.
void CheckpointEncoder::encode_change(Bytes records, std::uint64_t max_added_bytes) {
  remaining_bytes_ += max_added_bytes - records.size();
  while (const std::optional<DecodedRecord> record = consume_journal_record(records)) {
    if (is_scanned(record->type, record->body)) {
      encoder_.add_record_bytes(record->type, record->body);
    } else {
      remaining_bytes_ += sizeof(RecordHeader) + record->body.size();
    }
  }
  remaining_bytes_ = std::min(remaining_bytes_, tree_.get_metadata_bytes());
}

}  // namespace ramvol
