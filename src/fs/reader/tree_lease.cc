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

bool TreeLease::has_index(LogIndex log_index) const {
  return reader_.is_current() && lease_->is_valid(channel_.get_time()) &&
         reader_.get_confirmed_index() >= std::max(log_index, lease_->get_min_index());
}

bool TreeLease::covers_inode(InodeId inode_id) const {
  return lease_->covers_volume() && has_index(std::max(changed_inodes_.get_change_index(inode_id),
                                                       changed_data_.get_change_index(inode_id)));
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
    changed_inodes_.clear();
    changed_data_.clear();
    noticed_index_ = acknowledged_index_ = 0;
  }
  noticed_index_ = std::max(noticed_index_, notice.last_index);
  if (notice.has_unnamed_changes) {
    changed_data_.record_change_of_all(notice.last_index);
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
      changed_inodes_.record_change_of_all(log_index);
      changes_.has_all_inodes = true;
    }
  }
  if (change_handler_ && !change_handler_(changes_)) {
    return false;
  }
  changes_ = {};
  acknowledged_index_ = noticed_index_;
  return true;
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
      const std::optional<InodeId> inode_id = consume_record<InodeId>(record->body);
      if (!inode_id || record->type >= RecordType::kCompressedRecords) {
        return false;
      }
      changed_inodes_.record_change(*inode_id, log_index);
      changes_.inode_ids.insert(*inode_id);
    }
    if (!frame.records.empty()) {
      return false;
    }
  }
  return true;
}

}  // namespace ramvol
