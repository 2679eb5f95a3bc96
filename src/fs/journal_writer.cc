#include "fs/journal_writer.h"

#include <algorithm>
#include <cerrno>

#include "base/check.h"
#include "base/coverage.h"
#include "base/error.h"

namespace ramvol {
namespace {

// Orphans that become excess within this interval are deleted in one batch.
constexpr Duration kOrphanDeletionInterval = 250ms;
constexpr std::size_t kMaxOrphansPerCall = 250;
constexpr Duration kMaxDeferral = 20ms;
constexpr std::uint64_t kMaxDeferredBatches = 6;

}  // namespace

JournalWriter::JournalWriter(VolumeChannel& channel, const FileSystemOptions& options,
                             JournalState state)
    : channel_(channel),
      options_(options),
      state_(std::move(state)),
      pipeline_(channel, state_.log_index),
      checkpointer_(state_, pipeline_, options),
      contents_cache_(options.write_back_cache_bytes),
      orphans_(state_.tree, options, channel.get_volume().estimate_volume_time()) {
  if (state_.superblock.version == 0) {
    state_.superblock = make_superblock(/*epoch=*/0, /*checkpoint_bytes=*/0);
    InodeAttributes root = get_tree().get_inode(kRootInodeId).attributes;
    root.access_time = root.modification_time = root.change_time = options_.get_wall_time();
    root.uid = options_.root_uid;
    root.gid = options_.root_gid;
    Transaction transaction{.inode_id = kRootInodeId};
    transaction.operations.push_back(
        make_stream_write(kSuperblockStreamId, 0, get_record_bytes(state_.superblock)));
    transaction.update_inode(root);
    apply_transaction(transaction);
  } else {
    // The previous writer may have ended during a checkpoint, or left a retired journal.
    pipeline_.add_change({{make_stream_discard(get_journal_stream_id(state_.superblock.epoch + 1),
                                               {0, count_pages(channel_.get_info().size_bytes)})}});
  }
  pipeline_.send_all_batches();
}

Result<void> JournalWriter::check_failure() {
  if (const std::optional<Error>& error = pipeline_.get_failure();
      error && (!failure_ || error->code == ErrorCode::kUnknownOutcome)) {
    failure_ = error;
  } else if (!failure_) {
    Result<void> result = channel_.get_volume().check_attachment();
    if (result) {
      return {};
    }
    failure_ = std::move(result.error());
  }
  return tl::unexpected(*failure_);
}

void JournalWriter::fail_writer(Error error) {
  if (check_failure()) {
    failure_ = std::move(error);
  }
}

SpaceBudget JournalWriter::get_budget_after(const Transaction& transaction) const {
  return {.total_pages = channel_.get_info().size_bytes / kPageSize,
          .data_pages = get_tree().get_page_count() + transaction.added_page_count,
          .metadata_bytes = get_tree().get_metadata_bytes() + transaction.added_metadata_bytes};
}

FileResult<void> JournalWriter::commit_transaction(Transaction& transaction) {
  if (transaction.orphaned_id) {
    transaction.set_unlink_time(channel_.get_volume().estimate_volume_time());
  }
  const bool is_growing =
      transaction.added_page_count > 0 ||
      (transaction.added_page_count == 0 && transaction.added_metadata_bytes > 0);
  if (is_growing && !reclaim_space(transaction)) {
    mark_rare_branch("fs.no_space");
    return tl::unexpected(ENOSPC);
  }
  // The journal needs space too, or a volume full of orphans would write checkpoints continually.
  for (std::size_t count = 0; count < kMaxOrphansPerCall &&
                              checkpointer_.is_low_on_space(get_budget_after(transaction)) &&
                              delete_oldest_orphan(transaction.inode_id);) {
    ++count;
  }
  apply_transaction(transaction);
  return {};
}

// Deletes the oldest orphans that are not open, until `transaction` fits.
bool JournalWriter::reclaim_space(const Transaction& transaction) {
  while (!get_budget_after(transaction).is_within_quota()) {
    if (!delete_oldest_orphan(transaction.inode_id)) {
      return false;
    }
  }
  return true;
}

bool JournalWriter::delete_oldest_orphan(InodeId excluded_id) {
  const std::optional<InodeId> inode_id = orphans_.take_oldest_orphan(excluded_id);
  if (inode_id) {
    mark_rare_branch("fs.orphan_deleted_for_space");
    delete_orphan(*inode_id);
  }
  return inode_id.has_value();
}

void JournalWriter::apply_transaction(Transaction& transaction) {
  Bytes frames = transaction.encoder.finish_frames();
  if (frames.empty()) {
    return;
  }
  checkpointer_.prepare_change(get_budget_after(transaction), frames.size());
  // The volume does not order a read with later writes, and the read has already taken the size.
  const bool follows_reads =
      !transaction.is_append && active_read_counts_.contains(transaction.inode_id);
  transaction.operations.push_back(make_stream_write(get_journal_stream_id(state_.superblock.epoch),
                                                     state_.journal_bytes, frames));
  pipeline_.add_change(transaction.operations, follows_reads);
  state_.journal_bytes += frames.size();
  const Bytes records = frames.subspan(sizeof(FrameHeader));
  RAMVOL_CHECK(state_.tree.apply_records(records, pipeline_.get_last_sequence()), "inode_id={}",
               transaction.inode_id);
  checkpointer_.finish_change(records);
  contents_cache_.apply_transaction(transaction, get_tree());
  if (transaction.orphaned_id) {
    orphans_.add_orphan(*transaction.orphaned_id);
  }
}

void JournalWriter::delete_orphan(InodeId inode_id) {
  const Inode& inode = get_tree().get_inode(inode_id);
  if (inode.directory && !inode.directory->entries.empty()) {
    return;  // Only a journal that this program did not write has such an orphan.
  }
  Transaction transaction{.inode_id = inode_id};
  transaction.delete_inode(inode);
  apply_transaction(transaction);
}

Time JournalWriter::delete_excess_orphans() {
  if (orphans_.get_excess_time() == kNever || failure_) {
    return kNever;
  }
  const Time now = channel_.get_time();
  if (now < orphans_.get_excess_time() + kOrphanDeletionInterval) {
    return orphans_.get_excess_time() + kOrphanDeletionInterval;
  }
  for (std::size_t count = 0; count < kMaxOrphansPerCall && orphans_.get_excess_time() <= now;
       ++count) {
    if (const std::optional<InodeId> inode_id = orphans_.take_excess_orphan()) {
      mark_rare_branch("fs.excess_orphan_deleted");
      delete_orphan(*inode_id);
    }
  }
  pipeline_.send_all_batches();
  return now;
}

void JournalWriter::await_changes(Callback<void> callback) {
  pipeline_.await_batch(pipeline_.get_last_sequence(), std::move(callback));
}

void JournalWriter::await_inode(const Inode& inode, Callback<void> callback) {
  pipeline_.await_batch(inode.version, std::move(callback));
}

void JournalWriter::defer_changes(Callback<void> callback) {
  if (send_time_ == kNever) {
    send_time_ = channel_.get_time() + kMaxDeferral;
  }
  const std::uint64_t sequence = pipeline_.get_last_sequence();
  pipeline_.await_batch(sequence - std::min(sequence, kMaxDeferredBatches), std::move(callback));
}

Time JournalWriter::poll() {
  if (send_time_ != kNever && channel_.get_time() >= send_time_) {
    send_time_ = kNever;
    pipeline_.send_all_batches();
  }
  const Time deletion_time = delete_excess_orphans();
  return !failure_ && checkpointer_.poll() ? channel_.get_time()
                                           : std::min(send_time_, deletion_time);
}

void JournalWriter::confirm_tree(Callback<void> callback) {
  channel_.read_extents({},
                        [this, sequence = pipeline_.get_last_sequence(),
                         callback = std::move(callback)](const Result<ReadResult>& result) mutable {
                          if (result) {
                            pipeline_.await_batch(sequence, std::move(callback));
                          } else {
                            callback(tl::unexpected(result.error()));
                          }
                        });
}

void JournalWriter::read_data(const Inode& inode, Extent range, bool may_use_cache,
                              Callback<Bytes> callback) {
  if (const std::optional<Bytes> data = contents_cache_.find_data(range); data && may_use_cache) {
    callback(check_failure().map([&] { return *data; }));
    return;
  }
  ++active_read_counts_[range.stream_id];
  auto finish_read = [this, range, read_id = pipeline_.begin_read(),
                      callback = std::move(callback)](const Result<ReadResult>& result) {
    if (--active_read_counts_[range.stream_id] == 0) {
      active_read_counts_.erase(range.stream_id);
    }
    pipeline_.end_read(read_id);
    callback(result.map([](const ReadResult& read) { return read.data; }));
  };
  await_inode(inode, [this, range,
                      finish_read = std::move(finish_read)](const Result<void>& result) mutable {
    if (result) {
      channel_.read_extents({.extents = {range}}, std::move(finish_read));
    } else {
      finish_read(tl::unexpected(result.error()));
    }
  });
}

}  // namespace ramvol
