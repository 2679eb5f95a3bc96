#include "fs/reader/tree_lease.h"

#include "base/coverage.h"
#include "fs/reader/journal_reader.h"

namespace ramvol {
namespace {

constexpr StreamInterval kJournalStreams{get_journal_stream_id(0), get_journal_stream_id(1)};

// The switch to a checkpoint writes it, which changes no inode.
bool is_retired_journal_header(const Extent& extent, Bytes bytes) {
  return extent.offset == 0 && bytes.size() == sizeof(RetiredJournalHeader) &&
         load_record<RetiredJournalHeader>(bytes).zero_header.length == 0;
}

std::uint64_t get_entry_key(InodeId parent_id, std::string_view name) {
  return (parent_id << 32) + compute_crc32c(to_bytes(name));
}

}  // namespace

TreeLease::TreeLease(VolumeChannel& channel, const JournalReader& reader)
    : channel_(channel),
      reader_(reader),
      lease_(channel.get_volume().get_reader_session_io()->create_read_lease(*this)) {}

void TreeLease::lease_tree() {
  is_tree_leased_ = true;
  lease_->lease_volume();
}

// The leader does not know which of the two has the journal. The slices of a checkpoint in the
// other one only make their inodes seem changed.
StreamInterval TreeLease::get_followed_streams() const { return kJournalStreams; }

bool TreeLease::is_tree_behind(LogIndex log_index) const {
  return !reader_.is_current() ||
         reader_.get_confirmed_index() < std::max(log_index, lease_->get_min_index());
}

bool TreeLease::has_index(LogIndex log_index) const {
  return !is_tree_behind(log_index) && lease_->is_valid(channel_.get_time());
}

bool TreeLease::is_directory_changed(InodeId inode_id) const {
  return is_tree_behind(changed_directories_.get_change_index(inode_id));
}

bool TreeLease::covers_subdirectories(InodeId inode_id) const {
  return lease_->covers_volume() && has_index(changed_directories_.get_change_index(inode_id));
}

bool TreeLease::is_entry_changed(const EntryName& entry) const {
  return is_tree_leased_ && !reader_.is_sealed() &&
         is_tree_behind(
             changed_entries_.get_change_index(get_entry_key(entry.parent_id, entry.name)));
}

bool TreeLease::covers_inode(InodeId inode_id) const {
  return lease_->covers_volume() && has_index(std::max(changed_inodes_.get_change_index(inode_id),
                                                       changed_data_.get_change_index(inode_id)));
}

bool TreeLease::is_file_leased(InodeId inode_id) const {
  return acknowledged_index_ != 0 && lease_->covers_stream(inode_id) &&
         lease_->is_valid(channel_.get_time());
}

bool TreeLease::may_cache_file(InodeId inode_id) const {
  return lease_->is_unavailable() ||
         (lease_->covers_stream(inode_id) &&
          has_index(std::min(changed_data_.get_change_index(inode_id), acknowledged_index_)));
}

Time TreeLease::get_expiry_time() const {
  return lease_->is_unavailable() ? kNever : lease_->find_expiry_time().value_or(kNever);
}

void TreeLease::acknowledge_changes() {
  changes_ = {};
  acknowledged_index_ = noticed_index_;
  lease_->acknowledge_notice();
}

bool TreeLease::handle_notice(const Notice& notice) {
  if (notice.replaces_changes) {
    changed_inodes_ = changed_data_ = changed_directories_ = changed_entries_ = {};
    noticed_index_ = acknowledged_index_ = 0;
  }
  noticed_index_ = std::max(noticed_index_, notice.last_index);
  if (notice.has_unnamed_changes) {
    changed_data_.record_change_of_all(notice.last_index);
    record_change_of_tree(notice.last_index);
    changes_.has_all_data = true;
  }
  Bytes payload = notice.payload;
  for (const auto& [log_index, extent, payload_bytes, is_discard] : notice.changes) {
    const Bytes bytes = payload.first(std::min<std::size_t>(payload_bytes, payload.size()));
    payload = payload.subspan(bytes.size());
    bool is_named = true;
    if (extent.stream_id == kSuperblockStreamId) {
      is_named = extent.offset >= sizeof(Superblock);
    } else if (!kJournalStreams.contains(extent.stream_id)) {
      changed_data_.record_change(extent.stream_id, log_index);
      changes_.data_ids.insert(extent.stream_id);
    } else if (is_discard == 0) {
      is_named = bytes.size() == extent.length &&
                 (is_retired_journal_header(extent, bytes) || record_frames(bytes, log_index));
    }
    if (!is_named) {
      mark_rare_branch("fs.notice_changes_all_inodes");
      record_change_of_tree(log_index);
    }
  }
  if (change_handler_ && !change_handler_(changes_)) {
    return false;
  }
  changes_ = {};
  acknowledged_index_ = noticed_index_;
  return true;
}

void TreeLease::record_change_of_tree(LogIndex log_index) {
  for (ChangeFilter* filter : {&changed_inodes_, &changed_directories_, &changed_entries_}) {
    filter->record_change_of_all(log_index);
  }
  changes_.has_all_inodes = true;
}

// The tree shows what a record changes only if it has the directory's earlier changes. Otherwise
// each record counts.
void TreeLease::record_directory_change(InodeId inode_id, DecodedRecord record,
                                        LogIndex log_index) {
  const FileTree& tree = reader_.get_tree();
  const auto may_be_directory = [&](InodeId child_id) {
    const Inode* child = tree.find_inode(child_id);
    return child != nullptr ? child->directory != nullptr : is_directory_changed(child_id);
  };
  const Inode* inode = is_directory_changed(inode_id) ? nullptr : tree.find_inode(inode_id);
  bool is_changed = inode == nullptr || !inode->directory;
  if (record.type == RecordType::kCreateInode || record.type == RecordType::kUpdateInode) {
    const auto attributes =
        consume_record<InodeAttributes>(record.body).value_or(InodeAttributes());
    is_changed =
        S_ISDIR(attributes.mode) &&
        (is_changed || attributes.mode != inode->attributes.mode ||
         attributes.uid != inode->attributes.uid || attributes.gid != inode->attributes.gid);
  } else if (record.type == RecordType::kAddEntry) {
    const InodeId child_id =
        consume_record<EntryRecord>(record.body).value_or(EntryRecord()).inode_id;
    changed_entries_.record_change(get_entry_key(inode_id, to_string_view(record.body)), log_index);
    if (may_be_directory(child_id)) {
      changed_directories_.record_change(child_id, log_index);
      is_changed = true;
    }
  } else if (record.type == RecordType::kRemoveEntry) {
    const std::string_view name = to_string_view(record.body.subspan(sizeof(InodeId)));
    changed_entries_.record_change(get_entry_key(inode_id, name), log_index);
    const Directory::Entry* entry = is_changed ? nullptr : inode->directory->find_entry(name);
    is_changed |= entry != nullptr && may_be_directory(entry->inode_id);
  } else {
    is_changed = may_be_directory(inode_id);
  }
  if (is_changed) {
    changed_directories_.record_change(inode_id, log_index);
  }
}

// A record starts with the id of the inode that it changes. A change that adds or removes an entry
// also has a kUpdateInode for the entry's inode.
bool TreeLease::record_frames(Bytes frames, LogIndex log_index) {
  while (!frames.empty()) {
    DecodedFrame frame = consume_frame(frames);
    if (frame.status != DecodedFrame::Status::kComplete) {
      return false;
    }
    while (std::optional<DecodedRecord> record = consume_journal_record(frame.records)) {
      Bytes body = record->body;
      const std::optional<InodeId> inode_id = consume_record<InodeId>(body);
      if (!inode_id || record->type >= RecordType::kCompressedRecords) {
        return false;
      }
      changed_inodes_.record_change(*inode_id, log_index);
      changes_.inode_ids.insert(*inode_id);
      record_directory_change(*inode_id, *record, log_index);
    }
    if (!frame.records.empty()) {
      return false;
    }
  }
  return true;
}

}  // namespace ramvol
