// Owns the FileTree of the volume's writer: applies each transaction to it at once, and sends the
// transaction to the volume. The tree is therefore ahead of the volume, and whatever is read from
// it may be shown to a caller only after confirm_tree() or await_changes().
#pragma once

#include "fs/file_system_options.h"
#include "fs/reader/journal_reader.h"
#include "fs/writer/batch_pipeline.h"
#include "fs/writer/checkpointer.h"
#include "fs/writer/data_reader.h"
#include "fs/writer/orphan_queue.h"
#include "fs/writer/space_budget.h"
#include "fs/writer/used_orphans.h"
#include "wire/layers.h"

namespace ramvol {

class JournalWriter {
 public:
  // `state` must have been read under the write attachment of `channel`.
  JournalWriter(VolumeChannel& channel, const FileSystemOptions& options, JournalState state);

  // Returns the error that ended the attachment or the pipeline. Performs no I/O. An error is
  // permanent, except that kUnknownOutcome replaces any other.
  Result<void> check_failure();
  // Ends the writer unless it has ended already. The transactions so far are still sent.
  void fail_writer(Error error);

  // Fails with ENOSPC, or with EAGAIN if that depends on the files that readers have had open since
  // `call_time`, or if the whole tree must be loaded first. It then applies nothing of
  // `transaction`.
  FileResult<void> commit_transaction(Transaction& transaction, Time call_time);
  // Returns a directory other than its subject from which the last transaction took a name, or 0.
  [[nodiscard]] InodeId get_displaced_directory_id() const { return displaced_directory_id_; }
  // For a retry after EAGAIN, or after a failed access of the tree.
  void await_retry(Callback<void> callback);

  // `data` is what the layers hold of `range`, which starts at a page and ends at one or at the end
  // of the file. Stores the pages that are still inherited in the clone. No caller sees a change.
  void copy_inherited_pages(const Extent& range, Bytes data);

  // Lets the writer delete a new unnamed file as soon as it is unused.
  void add_unnamed_file(InodeId inode_id);
  // See FileSystem::record_use_change().
  void record_use_change(InodeId inode_id);
  // See OrphanQueue::take_closed_orphans().
  void delete_orphans(bool keeps_recent_orphans);

  // See Checkpointer::write_index(). For a small tree, it only updates the usage record. Does
  // nothing if the writer has ended.
  void write_index(std::function<void()> callback);

  // Calls `callback` once all transactions so far are acknowledged.
  void await_changes(Callback<void> callback);
  // For the transaction that commit_transaction() has just applied. A later batch, such as one that
  // deletes orphans, cannot fail it.
  void await_last_transaction(Callback<void> callback);
  // Like await_changes(), for the transactions up to the last one that changed `inode`.
  void await_inode(const Inode& inode, Callback<void> callback);
  // Has poll() send the transactions so far after a short delay. Returns whether the unacknowledged
  // ones fit into the buffer. The second function calls `callback` once they do.
  [[nodiscard]] bool defer_changes();
  void await_buffer_space(Callback<void> callback);
  [[nodiscard]] bool has_deferred_changes() const {
    return deferred_sequence_ > pipeline_.get_acknowledged_sequence();
  }
  // Sends all transactions so far, without waiting for them.
  void send_changes() { pipeline_.send_all_batches(); }
  // Like await_changes(), and also confirms that the attachment was current after this call began,
  // so that no successor has changed the volume.
  void confirm_tree(Callback<void> callback);
  // Reads a non-empty range within `inode`, as it is in the tree now. `needs_confirmation` adds
  // what confirm_tree() does. Otherwise it shows changes in flight, as the kernel's page cache
  // does.
  void read_data(const Inode& inode, Extent range, bool needs_confirmation, ReadPriority priority,
                 Callback<Bytes> callback);
  [[nodiscard]] bool is_cached(const Extent& range) const {
    return contents_cache_.copy_data(range, {}).empty();
  }

  // Sends deferred changes, continues a checkpoint and deletes excess orphans. Returns when to call
  // again.
  Time poll();

  ReaderBarrier& get_reader_barrier() { return barrier_; }
  Checkpointer& get_checkpointer() { return checkpointer_; }
  [[nodiscard]] bool inherits_checkpoint() const { return state_.superblock.inherits_checkpoint(); }
  // Returns whether commit_transaction() has changed anything.
  [[nodiscard]] bool has_changes() const { return has_changes_; }
  [[nodiscard]] std::size_t get_unacknowledged_bytes() const {
    return pipeline_.get_unacknowledged_bytes();
  }
  [[nodiscard]] const FileTree& get_tree() const { return state_.tree; }
  // Returns the size of the tree without the orphans that are unused, whose space counts as free.
  TreeSize get_used_size();

 private:
  [[nodiscard]] std::size_t get_buffer_bytes() const;
  [[nodiscard]] SpaceBudget get_budget_after(const Transaction& transaction) const;
  // Without the pages that are in layers, and with all records.
  [[nodiscard]] SpaceBudget get_stored_budget_after(const Transaction& transaction) const;
  FileResult<void> reclaim_space(const Transaction& transaction, Time call_time);
  // Adds the orphans that only readers keep.
  [[nodiscard]] TreeSize add_pinned_orphans(TreeSize size) const;
  // Makes the root directory of a new clone private to this writer's user, like that of a new
  // volume. It does not count for has_changes().
  void restrict_inherited_root();
  void apply_transaction(Transaction& transaction);
  TreeSize get_size_with_orphans(InodeUse min_use);
  bool delete_oldest_orphan(InodeId excluded_id);
  void delete_orphan(InodeId inode_id);
  void add_directory_barriers(const Transaction& transaction);
  void add_to_pipeline(Transaction& transaction, Bytes frames);
  void cache_hole(const Transaction& transaction, std::uint64_t old_size);
  void update_usage_record();
  void delete_private_orphans();
  Time delete_excess_orphans();

  VolumeChannel& channel_;
  const FileSystemOptions& options_;
  JournalState state_;
  ContentsCache contents_cache_;
  ReaderBarrier barrier_{channel_, state_.tree};
  BatchPipeline pipeline_;
  DataReader data_reader_;
  Checkpointer checkpointer_;
  OrphanReaders orphan_readers_{channel_, pipeline_, state_.tree, options_.may_have_readers()};
  OrphanQueue orphans_;
  UsedOrphans used_orphans_{state_.tree, options_};
  std::uint64_t last_sequence_ = 0;  // The batch of the last transaction.
  // No reader can have seen this inode or a later one: it is from that batch, or from any batch of
  // a private volume's writer.
  InodeId first_unseen_inode_id_ = 0;
  // The last frames of that batch, if each only updates one inode.
  absl::btree_map<InodeId, std::uint64_t> update_offsets_;
  std::uint64_t update_epoch_ = 0;
  InodeId displaced_directory_id_ = 0;
  std::vector<InodeId> unlinked_ids_;        // Of the transaction that is being applied.
  std::optional<UsageRecord> usage_record_;  // The last one that this writer has written.
  std::optional<Error> failure_;
  bool has_changes_ = false;
  bool awaits_whole_tree_ = false;       // The cause of the last EAGAIN.
  std::uint64_t deferred_sequence_ = 0;  // The last batch with a deferred change.
  Time deferral_end_time_ = kNever;      // When to delete the orphans of the deferred changes.
  Time send_time_ = kNever;              // Of the deferred changes.
};

}  // namespace ramvol
