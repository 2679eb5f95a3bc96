// Finds out which orphans the readers hold (wire/reader_session.h), so that the writer keeps them.
//
// A new orphan is unchecked until its unlink is stored, and every session has passed that unlink.
// No reader can get a reference to it after that.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "fs/tree/file_tree.h"
#include "fs/writer/batch_pipeline.h"

namespace ramvol {

enum class ReaderUse : std::uint8_t {
  kUnused,
  kUnknown,    // A session has timed out before it passed the unlink.
  kRevocable,  // Held only by readers that must not cause ENOSPC.
  kHeld,
  kUnchecked,
};

class OrphanReaders {
 public:
  // Without `may_have_readers`, every orphan is unused.
  OrphanReaders(VolumeChannel& channel, BatchPipeline& pipeline, const FileTree& tree,
                bool may_have_readers);

  // For an inode that the last batch unlinks, or that has no name before the first batch.
  void add_orphan(InodeId inode_id);
  [[nodiscard]] ReaderUse get_use(InodeId inode_id) const;
  [[nodiscard]] bool has_unchecked_orphans() const { return !unchecked_orphans_.empty(); }
  // Returns the orphans that were not kUnused in the last list.
  [[nodiscard]] const absl::btree_map<InodeId, ReaderUse>& get_uses() const { return uses_; }
  // Returns whether a running reader held each orphan with kHeld well after `call_time`.
  [[nodiscard]] bool are_holds_confirmed(Time call_time) const;

  // Calls `callback` once the uses may have changed, and never inside this call.
  void await_check(Callback<void> callback);
  // Returns when to call again.
  Time poll();

 private:
  struct UncheckedOrphan {
    InodeId inode_id = 0;
    std::uint64_t sequence = 0;
    LogIndex log_index = 0;  // Not before its unlink, once that is stored.
  };

  void record_stored_orphans();
  std::vector<InodeId> take_checked_orphans(LogIndex passed_index);
  [[nodiscard]] Time get_request_time() const;
  void handle_list(const Result<ReaderHolds>& holds);
  void add_uses(const ReaderHolds& holds);
  void run_callbacks(const Result<void>& result);

  VolumeChannel& channel_;
  BatchPipeline& pipeline_;
  const FileTree& tree_;
  ReaderSessionIo* session_io_;
  std::deque<UncheckedOrphan> unchecked_orphans_;  // Oldest first.
  absl::flat_hash_set<InodeId> unchecked_ids_;
  std::size_t stored_count_ = 0;  // Of the unchecked orphans.
  absl::btree_map<InodeId, ReaderUse> uses_;
  std::vector<Callback<void>> callbacks_;
  HoldQuery last_query_;
  Time last_request_time_{};
  Time confirmation_time_{};
  bool has_request_ = false;
};

}  // namespace ramvol
