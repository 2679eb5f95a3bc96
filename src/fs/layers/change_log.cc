#include "fs/layers/change_log.h"

#include <tuple>

namespace ramvol {

void ChangeLog::record_inherited_size(const FileTree& tree) {
  if (!inherited_size_) {
    inherited_size_ = {tree.get_next_inode_id(), tree.get_page_count(),
                       tree.get_charged_metadata_bytes()};
  }
}

// A job that fills nearly the whole quota by itself needs a larger size, and not an empty cache.
void ChangeLog::record_refusal(const FileTree& tree, SpaceBudget budget) {
  constexpr std::uint64_t kMinInheritedShareDivisor = 16;
  record_inherited_size(tree);
  const std::uint64_t inherited_page_count =
      inherited_size_->page_count + 2 * count_pages(inherited_size_->metadata_bytes);
  budget.data_pages -= std::min(budget.data_pages, inherited_size_->page_count);
  budget.metadata_bytes -= std::min(budget.metadata_bytes, inherited_size_->metadata_bytes);
  has_lacked_space_ |= inherited_page_count >= budget.total_pages / kMinInheritedShareDivisor &&
                       budget.is_within_quota(/*adds_data=*/true);
}

// The plan of `transaction` has loaded every inode and entry that this accesses.
void ChangeLog::record_change(const FileTree& tree, Transaction& transaction) {
  record_inherited_size(tree);
  if (!records_paths_) {
    return;
  }
  Bytes frames = transaction.encoder.finish_frames();
  Bytes records = frames.subspan(std::min(frames.size(), sizeof(FrameHeader)));
  while (const std::optional<DecodedRecord> record = consume_journal_record(records)) {
    Bytes body = record->body;
    switch (record->type) {
      case RecordType::kUpdateInode:
        record_update(tree, load_record<InodeAttributes>(body), !transaction.operations.empty());
        break;
      case RecordType::kAddEntry:
        record_addition(tree, load_record<EntryRecord>(body),
                        to_string_view(body.subspan(sizeof(EntryRecord))));
        break;
      case RecordType::kRemoveEntry:
        record_removal(tree, load_record<InodeId>(body),
                       to_string_view(body.subspan(sizeof(InodeId))));
        break;
      case RecordType::kUnlinkTime:
        break;
      default:  // Each of the others starts with the id of the inode that it changes.
        record_inode(tree, load_record<InodeId>(body), /*has_new_contents=*/true);
    }
  }
}

void ChangeLog::record_inode(const FileTree& tree, InodeId inode_id, bool has_new_contents) {
  if (is_inherited(inode_id)) {
    const InodeAttributes& attributes = tree.get_inode(inode_id).attributes;
    changed_inodes_
        .try_emplace(inode_id, InodeChange{false, attributes.size, attributes.modification_time})
        .first->second.has_new_contents |= has_new_contents;
  }
}

void ChangeLog::record_update(const FileTree& tree, const InodeAttributes& attributes,
                              bool has_data) {
  if (!is_inherited(attributes.inode_id)) {
    return;
  }
  const InodeAttributes& previous = tree.get_inode(attributes.inode_id).attributes;
  const bool has_new_contents =
      has_data || std::tie(attributes.size, attributes.mode, attributes.uid, attributes.gid) !=
                      std::tie(previous.size, previous.mode, previous.uid, previous.gid);
  const bool has_new_times = attributes.modification_time != previous.modification_time ||
                             attributes.access_time != previous.access_time;
  if (has_new_contents || (has_new_times && !S_ISDIR(attributes.mode))) {
    record_inode(tree, attributes.inode_id, has_new_contents);
  }
}

// A file with a new name is written under all its names, so that they stay links to one inode.
void ChangeLog::record_addition(const FileTree& tree, const EntryRecord& entry,
                                std::string_view name) {
  if (is_inherited(entry.inode_id) && !tree.get_inode(entry.inode_id).directory) {
    record_inode(tree, entry.inode_id, /*has_new_contents=*/true);
  }
  if (is_inherited(entry.parent_id)) {
    changed_names_[entry.parent_id].try_emplace(std::string(name));
  }
}

void ChangeLog::record_removal(const FileTree& tree, InodeId parent_id, std::string_view name) {
  if (!is_inherited(parent_id)) {
    return;
  }
  InheritedEntries& entries = changed_names_[parent_id];
  const auto [entry, is_first_change] = entries.try_emplace(std::string(name));
  if (is_first_change) {
    const InodeId inode_id = tree.find_entry(tree.get_inode(parent_id), name).value().inode_id;
    entry->second = {inode_id, tree.get_inode(inode_id).directory != nullptr};
  } else if (entry->second.inode_id == 0) {
    entries.erase(entry);
  }
}

}  // namespace ramvol
