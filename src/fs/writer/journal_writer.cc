#include "fs/writer/journal_writer.h"

#include <algorithm>
#include <cerrno>

#include "base/check.h"
#include "base/coverage.h"
#include "base/error.h"
#include "fs/layers/change_log.h"
#include "fs/layers/layer_reads.h"

namespace ramvol {
namespace {

// Orphans that become excess within this interval are deleted in one batch.
constexpr Duration kOrphanDeletionInterval = 250ms;
constexpr std::size_t kMaxOrphansPerCall = 250;
// With the delay of a wake-up, a deferred change is sent within 20 ms.
constexpr Duration kMaxDeferral = 16ms;
// A private volume sends a change once it is this old, or this many bytes have followed it. That
// outlasts many temporary files, and adds 80 ms to the last flush on a link of 50 MB/s.
constexpr Duration kMaxPrivateDeferral = 1s;
constexpr std::size_t kMaxPrivateHeldBytes = 4 * kMiB;
// Outside WriterMode::kAsync, each close waits behind the changes of other files.
constexpr std::size_t kMaxWriteBackBytes = 12 * kMiB;

// Returns a transaction for each inherited part of `range`, whose bytes are `data`.
std::vector<Transaction> plan_copies(const FileTree& tree, const Extent& range, Bytes data) {
  std::vector<Transaction> transactions;
  const Inode* inode = tree.find_inode(range.stream_id);
  if (inode == nullptr) {
    return transactions;
  }
  inode->pages.visit_ranges(
      get_touched_pages(range.offset, range.length), [&](const StoredRange& pages) {
        if (pages.depth == kOwnDepth) {
          return;
        }
        Transaction& transaction =
            transactions.emplace_back(Transaction{.inode_id = range.stream_id, .is_append = true});
        transaction.replace_pages(*inode, pages);
        const std::uint64_t offset = pages.first * kPageSize;
        const std::uint64_t end = std::min(pages.end * kPageSize, range.offset + range.length);
        transaction.operations.push_back(make_stream_write(
            range.stream_id, offset, data.subspan(offset - range.offset, end - offset)));
      });
  return transactions;
}

}  // namespace

JournalWriter::JournalWriter(VolumeChannel& channel, const FileSystemOptions& options,
                             JournalState state)
    : channel_(channel),
      options_(options),
      state_(std::move(state)),
      contents_cache_(options.cache_bytes),
      pipeline_(channel, contents_cache_, barrier_, state_.log_index,
                options.is_private ? kMaxPrivateHeldBytes : 0),
      data_reader_(channel, pipeline_, contents_cache_),
      checkpointer_(channel, state_, pipeline_, options, [this] { update_usage_record(); }),
      orphans_(state_.tree, options, orphan_readers_, channel.get_volume().estimate_volume_time()) {
  // A clone's parent may never have been written either.
  InodeAttributes root = get_tree().get_inode(kRootInodeId).attributes;
  if (state_.superblock.version == 0 ||
      (inherits_checkpoint() && get_tree().get_inode(kRootInodeId).version == 0)) {
    state_.superblock = make_superblock(std::max(state_.superblock.version, kBaseFormatVersion),
                                        /*epoch=*/0, state_.superblock.checkpoint_bytes);
    root.access_time = root.modification_time = root.change_time = options_.get_wall_time();
    root.uid = options_.root_uid;
    root.gid = options_.root_gid;
    root.mode = S_IFDIR | S_IRWXU;
    Transaction transaction{.inode_id = kRootInodeId};
    transaction.operations.push_back(
        make_stream_write(kSuperblockStreamId, 0, get_record_bytes(state_.superblock)));
    transaction.update_inode(root);
    usage_record_.emplace();
    apply_transaction(transaction);
  } else {
    // The previous writer may have ended during a checkpoint, or left a retired journal. One of
    // version 0.1.0 may also have left the rest of an older journal beyond the current one.
    const std::uint64_t epoch = state_.superblock.epoch;
    constexpr std::uint64_t kEndPage = count_pages(kMaxStreamBytes);
    if (!options_.is_private) {
      pipeline_.add_change({{make_stream_discard(get_journal_stream_id(epoch + 1), {0, kEndPage}),
                             make_stream_discard(get_journal_stream_id(epoch),
                                                 {count_pages(state_.journal_bytes), kEndPage})}});
      update_usage_record();  // The replicas distrust the record of an earlier writer.
    }
    if ((inherits_checkpoint() || epoch == kImportEpoch) && !options_.keeps_root_directory &&
        state_.journal_bytes == state_.superblock.get_min_journal_bytes()) {
      restrict_inherited_root();
    }
  }
  pipeline_.send_all_batches();
}

// A writer with uid 0 needs no ownership, so it leaves the root directory to the parent's user.
void JournalWriter::restrict_inherited_root() {
  InodeAttributes root = get_tree().get_inode(kRootInodeId).attributes;
  const bool needs_owner = options_.root_uid != 0 && root.uid != options_.root_uid;
  if (!needs_owner && (root.mode & (S_IRWXG | S_IRWXO)) == 0) {
    return;
  }
  root.mode &= ~(S_IRWXG | S_IRWXO);
  root.change_time = options_.get_wall_time();
  if (needs_owner) {
    root.uid = options_.root_uid;
    root.gid = options_.root_gid;
  }
  Transaction transaction{.inode_id = kRootInodeId};
  transaction.update_inode(root);
  apply_transaction(transaction);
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
  return {
      .total_pages = channel_.get_info().size_bytes / kPageSize,
      .data_pages = get_tree().get_page_count() + transaction.added_page_count,
      .metadata_bytes = get_tree().get_charged_metadata_bytes() + transaction.added_metadata_bytes};
}

SpaceBudget JournalWriter::get_stored_budget_after(const Transaction& transaction) const {
  SpaceBudget budget = get_budget_after(transaction);
  budget.data_pages -=
      get_tree().get_inherited_page_count() - transaction.removed_inherited_page_count;
  budget.metadata_bytes = get_tree().get_metadata_bytes() + transaction.added_metadata_bytes +
                          transaction.added_split_bytes;
  return budget;
}

FileResult<void> JournalWriter::commit_transaction(Transaction& transaction, Time call_time) {
  if (transaction.orphaned_id) {
    transaction.set_unlink_time(channel_.get_volume().estimate_volume_time());
  }
  const bool is_growing =
      transaction.added_page_count > 0 ||
      (transaction.added_page_count == 0 && transaction.added_metadata_bytes > 0);
  if (is_growing) {
    const FileResult<void> space = reclaim_space(transaction, call_time);
    if (!space && space.error() == ENOSPC && options_.change_log) {
      options_.change_log->record_refusal(get_tree(), get_budget_after(transaction));
    }
    RAMVOL_RETURN_IF_ERROR(space);
  }
  // The journal needs space too, or a volume full of orphans would write checkpoints continually.
  for (std::size_t count = 0; count < kMaxOrphansPerCall &&
                              checkpointer_.is_low_on_space(get_stored_budget_after(transaction)) &&
                              delete_oldest_orphan(transaction.inode_id);) {
    ++count;
  }
  if (checkpointer_.needs_whole_tree(
          get_budget_after(transaction),
          transaction.encoder.get_size() + transaction.added_split_bytes)) {
    mark_rare_branch("fs.change_waits_for_whole_tree");
    awaits_whole_tree_ = true;
    return tl::unexpected(EAGAIN);
  }
  if (transaction.names_inode) {
    orphans_.remove_unnamed_file(transaction.inode_id);
  }
  const Inode* inode = get_tree().find_inode(transaction.inode_id);
  const std::uint64_t old_size = inode == nullptr ? 0 : inode->attributes.size;
  const bool is_file = inode != nullptr && inode->is_regular_file();
  const bool has_operations = !transaction.operations.empty();
  const bool was_incomplete = is_file && inode->attributes.is_incomplete();
  if (options_.change_log) {
    options_.change_log->record_inherited_size(get_tree());
  }
  apply_transaction(transaction);
  // A file that becomes incomplete has no operation, but its holes stop reading as zeros.
  const auto has_changed_contents = [&](const InodeAttributes& attributes) {
    return has_operations || transaction.removed_inherited_page_count > 0 ||
           attributes.size != old_size || attributes.is_incomplete() != was_incomplete;
  };
  if (is_file && has_changed_contents(get_tree().get_inode(transaction.inode_id).attributes)) {
    barrier_.add_change(last_sequence_, transaction.inode_id, has_operations,
                        transaction.is_deferred);
  }
  has_changes_ |= transaction.encoder.get_size() > 0;
  return {};
}

void JournalWriter::await_retry(Callback<void> callback) {
  if (std::exchange(awaits_whole_tree_, false)) {
    checkpointer_.await_whole_tree(std::move(callback));
  } else if (get_tree().has_failed_access()) {
    get_tree().await_index(std::move(callback));
  } else {
    orphan_readers_.await_check(std::move(callback));
  }
}

void JournalWriter::copy_inherited_pages(const Extent& range, Bytes data) {
  if (!check_failure()) {
    return;
  }
  for (Transaction& transaction : plan_copies(get_tree(), range, data)) {
    apply_transaction(transaction);
  }
}

// Deletes the oldest unused orphans until `transaction` fits, and none if it cannot fit.
FileResult<void> JournalWriter::reclaim_space(const Transaction& transaction, Time call_time) {
  const bool adds_data = transaction.added_page_count > 0;
  SpaceBudget budget = get_budget_after(transaction);
  if (budget.is_within_quota(adds_data)) {
    return {};
  }
  const auto fits_beside = [&](const TreeSize& used_size) {
    budget.data_pages = used_size.page_count + transaction.added_page_count;
    budget.metadata_bytes = used_size.metadata_bytes + transaction.added_metadata_bytes;
    return budget.is_within_quota(adds_data);
  };
  if (!fits_beside(add_pinned_orphans(get_size_with_orphans(InodeUse::kReferenced))) &&
      !fits_beside(get_used_size())) {
    mark_rare_branch("fs.no_space");
    const bool may_fit = fits_beside(get_size_with_orphans(InodeUse::kReferenced)) &&
                         !orphan_readers_.are_holds_confirmed(call_time);
    return tl::unexpected(may_fit ? EAGAIN : ENOSPC);
  }
  while (!get_budget_after(transaction).is_within_quota(adds_data)) {
    if (delete_oldest_orphan(transaction.inode_id)) {
      continue;
    }
    if (orphan_readers_.has_unchecked_orphans()) {
      return tl::unexpected(EAGAIN);
    }
    const std::optional<InodeId> inode_id = orphans_.take_revocable_orphan(transaction.inode_id);
    if (!inode_id) {
      return tl::unexpected(ENOSPC);
    }
    delete_orphan(*inode_id);
  }
  return {};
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
  const std::uint64_t max_added_bytes = std::max(
      std::ssize(frames), transaction.added_metadata_bytes + transaction.added_split_bytes);
  checkpointer_.prepare_change(get_stored_budget_after(transaction), max_added_bytes);
  const Inode* inode = get_tree().find_inode(transaction.inode_id);
  const std::uint64_t old_size = inode == nullptr ? 0 : inode->attributes.size;
  if (Superblock& superblock = state_.superblock; transaction.format_version > superblock.version) {
    // In the batch of the record, so a reader that cannot decode that one finds the version first.
    superblock =
        make_superblock(transaction.format_version, superblock.epoch, superblock.checkpoint_bytes);
    transaction.operations.push_back(
        make_stream_write(kSuperblockStreamId, 0, get_record_bytes(superblock)));
  }
  add_to_pipeline(transaction, frames);
  if (pipeline_.get_last_sequence() != last_sequence_) {
    last_sequence_ = pipeline_.get_last_sequence();
    if (!options_.is_private || first_unseen_inode_id_ == 0) {
      first_unseen_inode_id_ = get_tree().get_next_inode_id();
    }
  }
  const Bytes records = frames.subspan(sizeof(FrameHeader));
  RAMVOL_CHECK(state_.tree.apply_records(
                   records, {.version = last_sequence_, .unlinked_ids = &unlinked_ids_}),
               "inode_id={}", transaction.inode_id);
  add_directory_barriers(transaction);
  cache_hole(transaction, old_size);
  checkpointer_.finish_change(records, max_added_bytes);
  if (const std::optional<InodeId> orphaned_id = transaction.orphaned_id) {
    orphans_.add_orphan(*orphaned_id, /*is_private=*/*orphaned_id >= first_unseen_inode_id_);
    used_orphans_.add_orphan(*orphaned_id);
  }
  used_orphans_.record_change(transaction.inode_id);
  update_usage_record();
}

// A reader's getcwd() uses the names of directories without a request. No reader can know a
// directory that was created in the same batch.
void JournalWriter::add_directory_barriers(const Transaction& transaction) {
  displaced_directory_id_ = 0;
  for (const InodeId inode_id : unlinked_ids_) {
    if (get_tree().get_inode(inode_id).directory && inode_id < first_unseen_inode_id_) {
      barrier_.add_change(last_sequence_, inode_id, /*is_visible_to_leader=*/false,
                          transaction.is_deferred);
      if (inode_id != transaction.inode_id) {
        displaced_directory_id_ = inode_id;
      }
    }
  }
  unlinked_ids_.clear();
}

void JournalWriter::add_unnamed_file(InodeId inode_id) {
  orphans_.add_unnamed_file(inode_id);
  used_orphans_.add_orphan(inode_id);
}

void JournalWriter::record_use_change(InodeId inode_id) {
  orphans_.record_use_change(inode_id);
  used_orphans_.record_change(inode_id);
}

TreeSize JournalWriter::get_size_with_orphans(InodeUse min_use) {
  return used_orphans_.add_sizes(get_tree().get_named_size(), min_use);
}

TreeSize JournalWriter::get_used_size() {
  options_.update_inode_uses();
  return add_pinned_orphans(get_size_with_orphans(InodeUse::kReferenced));
}

TreeSize JournalWriter::add_pinned_orphans(TreeSize size) const {
  for (const auto& [inode_id, use] : orphan_readers_.get_uses()) {
    const Inode* inode = get_tree().find_inode(inode_id);
    if (inode != nullptr && use == ReaderUse::kHeld &&
        options_.get_inode_use(inode_id) == InodeUse::kUnused) {
      size.add_inode(*inode);
    }
  }
  return size;
}

namespace {

// Until its first checkpoint, a clone stores only its own changes of the metadata. The rest is
// rounded down, so that few changes rewrite the usage record. A layer may have compressed it.
std::uint64_t estimate_inherited_bytes(const JournalState& state,
                                       std::span<const LayerInfo> layers) {
  constexpr std::uint64_t kGranularityBytes = 64 * kKiB;
  const std::uint64_t data_bytes = state.tree.get_inherited_page_count() * kPageSize;
  const std::uint64_t metadata_bytes =
      state.superblock.inherits_checkpoint() ? state.tree.get_metadata_bytes() : 0;
  const std::uint64_t missing_bytes =
      metadata_bytes - std::min(metadata_bytes, state.journal_bytes);
  std::uint64_t stored_bytes = 0;
  for (const LayerInfo& layer : layers) {
    stored_bytes += layer.stored_bytes;
  }
  return std::clamp(stored_bytes, data_bytes,
                    data_bytes + missing_bytes / kGranularityBytes * kGranularityBytes);
}

}  // namespace

// Only beside a transaction or a seal: a batch of its own could fail a mount that has nothing to
// save.
void JournalWriter::update_usage_record() {
  const std::uint64_t used_bytes = get_size_with_orphans(InodeUse::kOpen).page_count * kPageSize;
  const std::uint64_t reclaimable_bytes = get_tree().get_page_count() * kPageSize - used_bytes;
  const UsageRecord record{
      .inherited_bytes = estimate_inherited_bytes(state_, channel_.get_layers()),
      .reclaimable_bytes = reclaimable_bytes,
      .min_used_bytes = used_bytes / kMiB * kMiB,
      .writer_term = WriterTerm{channel_.get_info().writer_term},
      .reclaimable_bytes_copy = reclaimable_bytes};
  if (std::exchange(usage_record_, record) != record) {
    pipeline_.add_change(
        {{make_stream_write(kSuperblockStreamId, kUsageRecordOffset, get_record_bytes(record))}});
  }
}

// Of consecutive writes to a file that allocate no page, a batch needs only the last frame.
void JournalWriter::add_to_pipeline(Transaction& transaction, Bytes frames) {
  const bool follows_reads =
      !transaction.is_append && data_reader_.has_active_read(transaction.inode_id);
  Extent& frame =
      transaction.operations
          .emplace_back(make_stream_write(get_journal_stream_id(state_.superblock.epoch),
                                          state_.journal_bytes, frames))
          .extent;
  Bytes records = frames.subspan(sizeof(FrameHeader));
  const bool is_update =
      consume_journal_record(records).value().type == RecordType::kUpdateInode && records.empty();
  if (!is_update || pipeline_.get_last_sequence() != last_sequence_ ||
      state_.superblock.epoch != update_epoch_ ||
      !pipeline_.can_join_last_batch(transaction.operations, follows_reads)) {
    update_offsets_.clear();
    update_epoch_ = state_.superblock.epoch;
  }
  if (is_update) {
    frame.offset = update_offsets_.try_emplace(transaction.inode_id, frame.offset).first->second;
  }
  state_.journal_bytes = std::max(state_.journal_bytes, frame.offset + frame.length);
  pipeline_.add_change(transaction.operations, follows_reads);
}

// A file that grows has zeros up to the start of the write, if there is one.
void JournalWriter::cache_hole(const Transaction& transaction, std::uint64_t old_size) {
  const Inode* inode = get_tree().find_inode(transaction.inode_id);
  if (inode == nullptr || !inode->is_regular_file() || inode->attributes.size <= old_size) {
    return;
  }
  const Extent& first_extent = transaction.operations.front().extent;
  const std::uint64_t end =
      first_extent.stream_id == inode->get_id() ? first_extent.offset : inode->attributes.size;
  if (old_size < end) {
    auto hole = std::make_shared<StreamBuffer>(Extent{inode->get_id(), old_size, end - old_size});
    contents_cache_.map_range(hole->extent, *hole);
    contents_cache_.add_buffer(std::move(hole), last_sequence_);
  }
}

void JournalWriter::delete_orphan(InodeId inode_id) {
  const Inode& inode = get_tree().get_inode(inode_id);
  if (inode.directory && inode.directory->entry_count > 0) {
    return;  // Only a journal that this program did not write has such an orphan.
  }
  Transaction transaction{.inode_id = inode_id};
  transaction.delete_inode(inode);
  apply_transaction(transaction);
}

Time JournalWriter::delete_excess_orphans() {
  if (orphans_.get_excess_time() == kNever || failure_ || checkpointer_.has_index()) {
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

// If the batch is still unsent, the deletion removes the orphan's data from it.
void JournalWriter::delete_private_orphans() {
  while (const std::optional<InodeId> inode_id = orphans_.take_private_orphan()) {
    mark_rare_branch("fs.private_orphan_deleted");
    delete_orphan(*inode_id);
  }
}

void JournalWriter::delete_orphans(bool keeps_recent_orphans) {
  if (!check_failure()) {
    return;
  }
  for (const InodeId inode_id : orphans_.take_closed_orphans(keeps_recent_orphans)) {
    delete_orphan(inode_id);
  }
}

// The other changes are sent first, so that they travel while the index is encoded. This can be the
// only work of a writer, and a usage record counts only if it is from the last one.
void JournalWriter::write_index(std::function<void()> callback) {
  if (!check_failure() || !checkpointer_.needs_index()) {
    if (check_failure() && has_changes()) {
      update_usage_record();  // The last close of an unlinked file is no transaction.
    }
    callback();
    return;
  }
  delete_private_orphans();
  update_usage_record();
  pipeline_.send_all_batches();
  checkpointer_.write_index(std::move(callback));
}

void JournalWriter::await_changes(Callback<void> callback) {
  delete_private_orphans();
  pipeline_.await_batch(pipeline_.get_last_sequence(), std::move(callback));
}

void JournalWriter::await_last_transaction(Callback<void> callback) {
  const std::uint64_t sequence = last_sequence_;
  delete_private_orphans();
  pipeline_.send_all_batches();
  pipeline_.await_batch(sequence, std::move(callback));
}

void JournalWriter::await_inode(const Inode& inode, Callback<void> callback) {
  pipeline_.await_batch(inode.version, std::move(callback));
}

bool JournalWriter::defer_changes() {
  deferred_sequence_ = pipeline_.get_last_sequence();
  if (deferral_end_time_ == kNever) {
    const Time now = channel_.get_time();
    deferral_end_time_ = now + kMaxDeferral;
    send_time_ =
        std::min(send_time_, now + (options_.is_private ? kMaxPrivateDeferral : kMaxDeferral));
  }
  return pipeline_.get_unacknowledged_bytes() <= get_buffer_bytes();
}

void JournalWriter::await_buffer_space(Callback<void> callback) {
  pipeline_.await_batch(pipeline_.find_excess_sequence(get_buffer_bytes()), std::move(callback));
}

std::size_t JournalWriter::get_buffer_bytes() const {
  if (!options_.may_defer_changes()) {
    return 0;
  }
  return options_.mode == WriterMode::kAsync ? options_.async_buffer_bytes : kMaxWriteBackBytes;
}

Time JournalWriter::poll() {
  const Time check_time = orphan_readers_.poll();
  if (const Time now = send_time_ == kNever ? Time() : channel_.get_time();
      now >= std::min(send_time_, deferral_end_time_)) {
    deferral_end_time_ = kNever;
    delete_private_orphans();
    if (now >= send_time_) {
      send_time_ = kNever;
      pipeline_.send_all_batches();
    }
  }
  const Time barrier_time = barrier_.poll();
  const Time deletion_time = delete_excess_orphans();
  return !failure_ && checkpointer_.poll()
             ? channel_.get_time()
             : std::min({deferral_end_time_, send_time_, check_time, barrier_time, deletion_time});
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

// The kernel keeps the pages of a file until it changes, so only changed files are read again.
void JournalWriter::read_data(const Inode& inode, Extent range, bool needs_confirmation,
                              ReadPriority priority, Callback<Bytes> callback) {
  const bool is_inherited = has_inherited_bytes(inode, range);
  if (is_inherited) {
    callback = read_inherited_bytes(channel_, inode, range, std::move(callback), priority);
  }
  if (has_only_inherited_bytes(inode, range)) {
    if (needs_confirmation) {
      confirm_tree([callback = std::move(callback)](const Result<void>& result) {
        callback(result.map([] { return Bytes(); }));
      });
    } else {
      callback(Bytes());
    }
    return;
  }
  data_reader_.read_data({.range = range,
                          .needs_confirmation = needs_confirmation,
                          .fills_cache = inode.version > state_.log_index && !is_inherited,
                          .priority = priority,
                          .awaited_sequence = needs_confirmation ? inode.version : 0},
                         std::move(callback));
}

}  // namespace ramvol
