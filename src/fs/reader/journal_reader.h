// Keeps a FileTree current by following the journal.
//
// Every volume read fetches the superblock, the journal tail and the requested file data together,
// so metadata and data always belong to one log index. A few reads may be in flight; the requests
// that arrive beyond that share the next one.
#pragma once

#include <deque>
#include <vector>

#include "fs/reader/tree_lease.h"
#include "fs/tree/file_tree.h"
#include "fs/volume_channel.h"

namespace ramvol {

struct JournalState {
  FileTree tree;
  Superblock superblock;
  std::uint64_t journal_bytes = 0;           // The part of the journal that `tree` reflects.
  std::uint64_t inherited_change_bytes = 0;  // See InheritedTree.
  std::uint64_t log_index = 0;               // Of the latest read that was applied.
};

class JournalReader {
 public:
  // See FileSystemOptions::reads_index. With `is_unwritten`, the volume stays as it was created
  // until take_state(), so only its layers are read.
  explicit JournalReader(VolumeChannel& channel, bool reads_index = false,
                         bool is_unwritten = false)
      : channel_(channel), reads_index_(reads_index), is_unwritten_(is_unwritten) {}

  // Calls `callback` with the bytes of `file_range` that are before the end of the file. During
  // that call the tree contains every change that was acknowledged before this one. An empty range
  // only updates the tree. Inherited bytes are zeros, and if has_only_inherited_bytes() there are
  // none at all. With ReadPriority::kBulk, the tree need only be as recent as it is now.
  void fetch(Extent file_range, Callback<Bytes> callback,
             ReadPriority priority = ReadPriority::kForeground);

  // Only for a read attachment.
  TreeLease& get_lease();
  [[nodiscard]] bool is_tree_leased() const { return lease_ && lease_->is_tree_leased(); }
  // Returns whether fetch() of the inode needs no confirmation, and for an empty range no read.
  [[nodiscard]] bool is_leased(InodeId inode_id) const;

  // Consistent only during a callback of fetch(), or if is_current().
  [[nodiscard]] const FileTree& get_tree() const { return state_.tree; }
  // Returns whether the tree is whole, and at least as recent as during every callback so far.
  [[nodiscard]] bool is_current() const { return is_current_; }
  [[nodiscard]] std::uint64_t get_log_index() const { return state_.log_index; }
  // Returns the latest index at which a read has found no write after get_log_index().
  [[nodiscard]] std::uint64_t get_confirmed_index() const { return confirmed_index_; }
  // Returns whether the tree is final. fetch() then needs no round trip for an empty range.
  [[nodiscard]] bool is_sealed() const { return is_sealed_; }

  // Returns the inodes that have lost a name since the last call, or nothing if that is not known.
  // Call it only while is_current().
  std::optional<std::vector<InodeId>> take_unlinked_ids() {
    return std::exchange(unlinked_ids_, std::vector<InodeId>());
  }

  // The reader must not be used afterwards.
  JournalState take_state() { return std::move(state_); }

 private:
  struct Request {
    Extent file_range;
    Callback<Bytes> callback;
    ReadPriority priority;
    bool needs_confirmation = true;
    std::uint64_t fetched_length = 0;
    bool is_retry = false;
  };

  struct ActiveRead {
    std::uint64_t epoch;
    Extent journal_window;
    std::size_t header_bytes;  // Of the superblock, and of a RetiredJournalHeader after it.
    std::vector<Request> requests;
  };

  [[nodiscard]] std::uint64_t get_available_length(const Extent& file_range) const;
  void fetch_sealed(Extent file_range, Callback<Bytes> callback, ReadPriority priority);
  void start_read();
  void read_initial_contents(ActiveRead& read);
  void handle_read(ActiveRead& read, const Result<ReadResult>& result);
  // Returns whether the tree reached the end of the journal.
  Result<bool> apply_metadata(const ActiveRead& read, const ReadResult& result);
  Result<bool> follow_retired_journal(const ActiveRead& read, const ReadResult& result,
                                      const Superblock& superblock);
  // Returns whether the window reaches the end of its journal.
  Result<bool> apply_window(const ActiveRead& read, const ReadResult& result);
  // Returns false, or an error if the loads keep being overtaken by checkpoints.
  Result<bool> restart_load(const Superblock& superblock);
  void start_load(const Superblock& superblock);
  void load_layers();
  void load_changed_inodes();
  void finish_load_step(const Result<void>& result);
  [[nodiscard]] tl::unexpected<Error> make_corruption_error() const;
  void fail_load(ActiveRead& read, Error error);
  // Leaves the requests that need another read in `read`.
  void complete_requests(ActiveRead& read, const ReadResult& result);
  void fail_requests(ActiveRead& read, const Error& error);

  VolumeChannel& channel_;
  bool reads_index_;  // Only the first load may.
  bool is_unwritten_;
  JournalState state_;
  std::shared_ptr<void> tree_loader_;
  std::vector<std::byte> unprepared_frames_;  // They change inodes that are not loaded.
  std::deque<Request> waiting_requests_;
  std::optional<std::vector<InodeId>> unlinked_ids_;
  std::size_t window_bytes_ = 0;  // Of the journal tail in the next read.
  std::size_t active_read_count_ = 0;
  std::uint64_t confirmed_index_ = 0;
  std::unique_ptr<TreeLease> lease_;  // From its first use.
  std::size_t load_count_ = 0;        // Since requests last completed or failed.
  Duration reload_duration_{};        // Of those loads, as far as it counts toward their timeout.
  Time load_time_{};                  // When the latest one began.
  bool is_current_ = false;           // The tree reflects the whole journal at state_.log_index.
  bool is_loading_ = true;  // The size of the last window says nothing about the next change.
  bool is_journal_retired_ = false;  // The volume is one epoch ahead of state_.
  bool is_sealed_ = false;
  bool needs_layers_ = false;    // The tree that the journal continues is not loaded yet.
  bool is_sealed_load_ = false;  // That load includes the volume's own journal or index.
};

}  // namespace ramvol
