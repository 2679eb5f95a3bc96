// A reader's read lease (wire/read_lease.h) in terms of inodes: which of them its tree, and which
// files its kernel's pages, may answer for without a confirmation.
//
// A notice has the streams that a write changes, and the frames that it adds to the journal. So it
// names each changed inode before the write commits.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "fs/file_types.h"
#include "fs/format/format.h"
#include "fs/volume_channel.h"
#include "wire/read_lease_io.h"

namespace ramvol {

class JournalReader;

class TreeLease final : private LeaseListener {
 public:
  // What a notice outdates.
  struct Changes {
    [[nodiscard]] bool has_data(InodeId inode_id) const {
      return has_all_data || data_ids.contains(inode_id);
    }

    absl::flat_hash_set<InodeId> inode_ids;
    absl::flat_hash_set<InodeId> data_ids;
    bool has_all_inodes = false;
    bool has_all_data = false;
  };

  // Returns false if a copy outside the process can still use what the changes outdate. Then
  // acknowledge_changes() must follow. Until that call, each further call has the earlier changes
  // too.
  using ChangeHandler = std::function<bool(const Changes&)>;

  TreeLease(VolumeChannel& channel, const JournalReader& reader);

  void set_change_handler(ChangeHandler handler) { change_handler_ = std::move(handler); }
  [[nodiscard]] const Changes& get_unacknowledged_changes() const { return changes_; }
  void acknowledge_changes();

  // From now on, the reader needs no confirmation for an inode that no notice has named.
  void lease_tree();
  [[nodiscard]] bool is_tree_leased() const { return is_tree_leased_; }
  // Returns whether the tree has the inode as a confirmed read could return it now.
  [[nodiscard]] bool covers_inode(InodeId inode_id) const;
  // The same for only the mode, the owner, the parent and the subdirectories of a directory.
  [[nodiscard]] bool covers_subdirectories(InodeId inode_id) const;
  // Returns whether the tree may lack a change of the entry that has been noticed.
  [[nodiscard]] bool is_entry_changed(const EntryName& entry) const;

  // For a file whose pages the kernel caches.
  void add_file(InodeId inode_id) { lease_->add_stream(inode_id); }
  void remove_file(InodeId inode_id) { lease_->remove_stream(inode_id); }
  // See ReadLeaseIo::is_full().
  [[nodiscard]] bool is_full() const { return lease_->is_full(); }
  // Returns whether may_cache_file() needs only the commit of the acknowledged changes, and those
  // need no further acknowledgement. The first entry of a new leader can.
  [[nodiscard]] bool is_file_leased(InodeId inode_id) const;
  // Returns whether the kernel may cache the file's data as the tree has it: each later change is
  // among the unacknowledged ones, or will be. It is also true if no lease is available.
  [[nodiscard]] bool may_cache_file(InodeId inode_id) const;

  // Returns the time by which the kernel must drop what it caches under the lease, or kNever.
  [[nodiscard]] Time get_expiry_time() const;
  void end_lease(std::function<void()> callback) { lease_->end_lease(std::move(callback)); }

 private:
  bool handle_notice(const Notice& notice) override;
  [[nodiscard]] StreamInterval get_followed_streams() const override;
  // Returns false unless `frames` are whole, and have only records that name their inodes.
  bool record_frames(Bytes frames, LogIndex log_index);
  void record_change_of_tree(LogIndex log_index);
  void record_directory_change(InodeId inode_id, DecodedRecord record, LogIndex log_index);
  [[nodiscard]] bool is_directory_changed(InodeId inode_id) const;
  [[nodiscard]] bool is_tree_behind(LogIndex log_index) const;
  [[nodiscard]] bool has_index(LogIndex log_index) const;

  VolumeChannel& channel_;
  const JournalReader& reader_;
  std::shared_ptr<ReadLeaseIo> lease_;
  ChangeHandler change_handler_;
  ChangeFilter changed_inodes_;
  ChangeFilter changed_data_;
  ChangeFilter changed_directories_;  // See covers_subdirectories().
  ChangeFilter changed_entries_;
  Changes changes_;
  LogIndex noticed_index_ = 0;
  LogIndex acknowledged_index_ = 0;
  bool is_tree_leased_ = false;  // The lease can still be missing at times.
};

}  // namespace ramvol
