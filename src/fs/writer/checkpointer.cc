#include "fs/writer/checkpointer.h"

#include <algorithm>

#include "base/coverage.h"
#include "fs/format/frame_compression.h"
#include "fs/index/index_encoder.h"

namespace ramvol {
namespace {

// A call waits behind the slices that are in flight.
constexpr std::size_t kMaxSlicesInFlight = 4;
constexpr std::uint64_t kMinRetiredPages = 256;

}  // namespace

std::int64_t Checkpointer::count_spare_pages(SpaceBudget budget, std::uint64_t frame_bytes) const {
  if (encoder_) {
    budget.metadata_bytes =
        written_bytes_ + buffer_.get_size() + encoder_->get_remaining_bytes() + frame_bytes;
  }
  return budget.count_spare_pages(state_.journal_bytes + frame_bytes);
}

bool Checkpointer::is_low_on_space(const SpaceBudget& budget) const {
  return std::cmp_less(count_spare_pages(budget, 0), budget.get_checkpoint_pages());
}

// Every job that starts from a published version loads its changes, which are not compressed.
bool Checkpointer::is_costly_to_load(std::uint64_t change_bytes) const {
  return change_bytes >
         state_.tree.get_metadata_bytes() / 8 + options_.checkpoint_interval_bytes / 4;
}

bool Checkpointer::needs_index() const {
  return state_.tree.get_index_base() != nullptr ||
         state_.tree.get_named_size().metadata_bytes >= options_.min_indexed_metadata_bytes;
}

// The margin is for the changes that do not ask first: deletions of orphans, and copies of the
// inherited pages that a change overwrites in part.
bool Checkpointer::needs_whole_tree(SpaceBudget budget, std::uint64_t frame_bytes) const {
  constexpr std::int64_t kMarginPages = 4;
  budget.metadata_bytes = state_.tree.get_metadata_bytes() + frame_bytes;
  return !state_.tree.is_whole() && count_spare_pages(budget, frame_bytes) < kMarginPages;
}

void Checkpointer::prepare_change(const SpaceBudget& budget, std::uint64_t frame_bytes) {
  if (has_index_) {
    discard_retired_journal();
  }

  // A checkpoint that has overlapped changes is larger than the tree, so a second one may follow.
  for (int count = encoder_ ? 2 : 1; count > 0 && count_spare_pages(budget, frame_bytes) < 0;
       --count) {
    mark_rare_branch("fs.change_waits_for_checkpoint");
    complete_checkpoint();
  }

  const std::uint64_t tree_bytes = state_.tree.get_metadata_bytes();
  if (state_.journal_bytes > 2 * tree_bytes + options_.checkpoint_interval_bytes ||
      (state_.journal_bytes > tree_bytes + tree_bytes / 8 + kPageSize && is_low_on_space(budget))) {
    start_checkpoint();
  }
  if (options_.may_publish && state_.superblock.inherits_checkpoint() && !needs_index() &&
      is_costly_to_load(state_.inherited_change_bytes + state_.journal_bytes)) {
    start_checkpoint();
  }

  // The retired journal, with the page of its header, has the space of the next checkpoint.
  const auto checkpoint_pages = static_cast<std::int64_t>(budget.get_checkpoint_pages());
  const std::int64_t spare_page_count = count_spare_pages(budget, frame_bytes);
  if (std::cmp_greater(retired_pages_.end - retired_pages_.first + 1,
                       spare_page_count + checkpoint_pages)) {
    discard_retired_journal();
  }

  // A change adds at most its own size to the checkpoint, so any factor above 1 ends it without
  // poll(). The factor grows if writers keep unmounting before their checkpoints end.
  const std::uint64_t journal_ratio = std::clamp<std::uint64_t>(
      state_.journal_bytes / (tree_bytes + options_.checkpoint_interval_bytes), 2, 32);
  due_bytes_ = journal_ratio * journal_ratio * frame_bytes;

  // A change that takes a share of the spare pages writes that share of the remaining checkpoint.
  const std::int64_t previous_count = std::exchange(
      spare_page_count_, std::clamp<std::int64_t>(spare_page_count, 0, checkpoint_pages));
  if (encoder_ && spare_page_count < checkpoint_pages && spare_page_count_ < previous_count) {
    due_bytes_ +=
        encoder_->get_remaining_bytes() * (previous_count - spare_page_count_) / previous_count;
  }
}

void Checkpointer::finish_change(Bytes records, std::uint64_t frame_bytes) {
  if (encoder_) {
    mark_rare_branch("fs.change_during_checkpoint");
    encoder_->encode_change(records, frame_bytes);
  }
  while (encoder_ && due_bytes_ > 0) {
    const std::uint64_t byte_count = std::min<std::uint64_t>(due_bytes_, kMaxJournalFrameBytes);
    due_bytes_ -= byte_count;
    write_slice(byte_count);
  }
}

bool Checkpointer::poll() {
  if (!encoder_) {
    return false;
  }
  const bool has_capacity =
      pipeline_.get_unacknowledged_bytes() < kMaxSlicesInFlight * kMaxJournalFrameBytes;
  if (has_capacity) {
    write_slice(options_.checkpoint_slice_bytes);
  }
  pipeline_.send_all_batches();
  return has_capacity && encoder_;
}

void Checkpointer::start_checkpoint() {
  if (!state_.tree.is_whole()) {
    tree_loader_.start_loading();
  }
  if (!encoder_ && state_.tree.is_whole()) {
    mark_rare_branch("fs.checkpoint");
    discard_retired_journal();
    written_bytes_ = 0;
    encoder_.emplace(state_.tree, buffer_);
  }
}

void Checkpointer::complete_checkpoint() {
  start_checkpoint();
  while (encoder_) {
    write_slice(kMaxJournalFrameBytes);
  }
}

// The wait is in proportion to the changes of this job, never to the inherited tree alone. No mount
// of this release loads a journal that has an index, so then only its memory matters.
void Checkpointer::prepare_publishing(std::function<void()> callback) {
  const std::uint64_t change_bytes =
      state_.journal_bytes - state_.superblock.get_min_journal_bytes();
  if (!is_costly_to_load(change_bytes) ||
      (needs_index() && change_bytes <= state_.tree.get_page_count() * kPageSize / 4)) {
    abandon_checkpoint();
    callback();
    return;
  }
  mark_rare_branch("fs.publishing_waits_for_checkpoint");
  await_whole_tree([this, callback = std::move(callback)](const Result<void>& result) {
    if (result) {
      complete_checkpoint();
    }
    abandon_checkpoint();
    callback();
  });
}

void Checkpointer::abandon_checkpoint() {
  if (encoder_) {
    encoder_.reset();
    buffer_ = {};
    retired_pages_.end = count_pages(written_bytes_);
  }
  discard_retired_journal();
}

// A volume with its own checkpoint can lose its layers at the seal, so its index refers to none.
void Checkpointer::write_index(std::function<void()> callback) {
  const auto stream = std::make_shared<std::vector<std::byte>>();
  state_.tree.retry_access(
      [this, stream] {
        *stream =
            encode_index(state_.tree, {.epoch = state_.superblock.epoch,
                                       .journal_bytes = state_.journal_bytes,
                                       .extends_base = state_.superblock.inherits_checkpoint(),
                                       .node_bytes = options_.index_node_bytes});
      },
      [this, stream, callback = std::move(callback)](const Result<void>& result) {
        if (result && !stream->empty()) {
          store_index(*stream);
        }
        callback();
      });
}

// The index takes the space of the next checkpoint.
void Checkpointer::store_index(Bytes stream) {
  const SpaceBudget budget{
      .total_pages = channel_.get_info().size_bytes / kPageSize,
      .data_pages = state_.tree.get_page_count() - state_.tree.get_inherited_page_count(),
      .metadata_bytes = stream.size()};
  if (budget.count_spare_pages(state_.journal_bytes) < 0) {
    return;
  }
  mark_rare_branch("fs.writes_index");
  abandon_checkpoint();
  write_unused_stream(sizeof(IndexHeader), stream.subspan(sizeof(IndexHeader)));
  write_unused_stream(0, stream.first(sizeof(IndexHeader)));
  retired_pages_ = {0, count_pages(stream.size())};
  has_index_ = true;
}

void Checkpointer::write_unused_stream(std::uint64_t offset, Bytes data) {
  const std::uint64_t stream_id = get_journal_stream_id(state_.superblock.epoch + 1);
  while (!data.empty()) {
    const Bytes part = data.first(std::min(kMaxTransferBytes, data.size()));
    pipeline_.add_change({{make_stream_write(stream_id, offset, part)}});
    offset += part.size();
    data = data.subspan(part.size());
  }
}

// Short frames would exceed the allowance of SpaceBudget for frame headers.
void Checkpointer::write_slice(std::uint64_t byte_count) {
  const bool is_complete = encoder_->encode_slice(byte_count);
  if (!is_complete && buffer_.get_size() < kMaxJournalFrameBytes / 2) {
    return;
  }
  Bytes frames = buffer_.finish_frames();
  std::vector<std::byte> compressed_frames;
  if (options_.may_publish) {
    frames = compressed_frames = compress_frames(frames);
  }
  write_unused_stream(written_bytes_, frames);
  written_bytes_ += frames.size();
  buffer_ = {};
  if (is_complete) {
    encoder_.reset();
    const bool is_first = state_.superblock.inherits_checkpoint();
    switch_epoch();
    if (is_first) {
      handle_first_checkpoint_();
    }
  }
}

// One change makes the checkpoint visible, and retires the journal.
void Checkpointer::switch_epoch() {
  const std::uint64_t stream_id = get_journal_stream_id(state_.superblock.epoch);
  const std::uint64_t end_page = std::max<std::uint64_t>(count_pages(state_.journal_bytes), 1);
  const std::uint64_t kept_count = std::max(count_pages(written_bytes_) / 2, kMinRetiredPages);
  retired_pages_ = {end_page - std::min(end_page, kept_count), end_page};
  std::uint32_t min_version = options_.may_publish ? kCloneFormatVersion : kBaseFormatVersion;
  if (!state_.tree.get_incomplete_ids().empty()) {  // A clone can have inherited them.
    min_version = kIncompleteFileFormatVersion;
  }
  state_.superblock = make_superblock(std::max(state_.superblock.version, min_version),
                                      state_.superblock.epoch + 1, written_bytes_);
  const RetiredJournalHeader header{
      .next_epoch = state_.superblock.epoch,
      .first_offset = std::max(retired_pages_.first * kPageSize, sizeof(RetiredJournalHeader)),
      .end_offset = std::exchange(state_.journal_bytes, written_bytes_)};

  absl::InlinedVector<StreamOperation, 3> operations = {
      make_stream_write(kSuperblockStreamId, 0, get_record_bytes(state_.superblock))};
  if (retired_pages_.first > 0) {
    operations.push_back(make_stream_discard(stream_id, {0, retired_pages_.first}));
  }
  operations.push_back(make_stream_write(stream_id, 0, get_record_bytes(header)));
  pipeline_.add_change(operations);
}

void Checkpointer::discard_retired_journal() {
  has_index_ = false;
  if (const std::uint64_t end_page = std::exchange(retired_pages_, {}).end; end_page > 0) {
    pipeline_.add_change(
        {{make_stream_discard(get_journal_stream_id(state_.superblock.epoch + 1), {0, end_page})}});
  }
}

}  // namespace ramvol
