#include "fs/reader/journal_reader.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "base/error.h"
#include "fs/layers/inherited_tree_loader.h"
#include "fs/layers/layer_reads.h"

namespace ramvol {
namespace {

constexpr std::size_t kMinWindowBytes = 1 * kKiB;
constexpr std::size_t kMaxWindowBytes =
    kMaxBatchBytes - kMaxTransferBytes - sizeof(Superblock) - sizeof(RetiredJournalHeader);
constexpr std::size_t kWindowGrowthFactor = 16;
constexpr std::size_t kMaxActiveReads = 8;
// A load starts again whenever the writer completes a checkpoint. The waiting requests fail after
// kReloadTimeout of such loads. Each counts for a part only, so one outage or pause fails none.
constexpr Duration kReloadTimeout = 6s;
constexpr Duration kMaxCountedLoadTime = kReloadTimeout / 3;

}  // namespace

void JournalReader::fetch(Extent file_range, Callback<Bytes> callback, ReadPriority priority) {
  if (is_sealed_) {
    fetch_sealed(file_range, std::move(callback), priority);
    return;
  }
  const bool has_lease = is_leased(file_range.stream_id);
  if (has_lease && get_available_length(file_range) == 0) {
    callback(Bytes());
    return;
  }
  waiting_requests_.push_back(
      {file_range, std::move(callback), priority, !has_lease && priority != ReadPriority::kBulk});
  start_read();
}

TreeLease& JournalReader::get_lease() {
  if (!lease_) {
    lease_ = std::make_unique<TreeLease>(channel_, *this);
  }
  return *lease_;
}

bool JournalReader::is_leased(InodeId inode_id) const {
  return lease_ != nullptr && inode_id != 0 && !is_sealed_ && lease_->covers_inode(inode_id);
}

std::uint64_t JournalReader::get_available_length(const Extent& file_range) const {
  const Inode* inode = state_.tree.find_inode(file_range.stream_id);
  if (inode == nullptr) {
    return 0;
  }
  const std::uint64_t length = inode->clamp_length(file_range.offset, file_range.length);
  return has_only_inherited_bytes(*inode, {file_range.stream_id, file_range.offset, length})
             ? 0
             : length;
}

void JournalReader::fetch_sealed(Extent file_range, Callback<Bytes> callback,
                                 ReadPriority priority) {
  file_range.length = get_available_length(file_range);
  if (file_range.length == 0) {
    callback(Bytes());
    return;
  }
  channel_.read_extents(
      {.extents = {file_range}, .is_prefetch = priority == ReadPriority::kBulk},
      [callback = std::move(callback)](const Result<ReadResult>& result) {
        callback(result.map([](const ReadResult& read) { return read.data; }));
      },
      /*min_log_index=*/state_.log_index);
}

void JournalReader::start_read() {
  if (waiting_requests_.empty() || active_read_count_ >= (is_current_ ? kMaxActiveReads : 1)) {
    return;
  }
  if (needs_layers_) {
    load_layers();
    return;
  }
  if (!unprepared_frames_.empty()) {
    load_changed_inodes();
    return;
  }
  window_bytes_ = std::clamp(window_bytes_, kMinWindowBytes, kMaxWindowBytes);
  const std::uint64_t epoch = state_.superblock.epoch;
  const std::uint64_t stream_id = get_journal_stream_id(epoch);
  ActiveRead read{epoch, {stream_id, state_.journal_bytes, window_bytes_}, sizeof(Superblock)};
  ReadRequest volume_read{.extents = {{kSuperblockStreamId, 0, sizeof(Superblock)}}};
  if (is_journal_retired_) {
    volume_read.extents.push_back({stream_id, 0, sizeof(RetiredJournalHeader)});
    read.header_bytes += sizeof(RetiredJournalHeader);
  }
  volume_read.extents.push_back(read.journal_window);
  std::uint64_t free_bytes = kMaxBatchBytes - read.header_bytes - window_bytes_;
  while (!waiting_requests_.empty() && volume_read.extents.size() < kMaxBatchExtents) {
    Request& request = waiting_requests_.front();
    const Extent& range = request.file_range;
    // A retry ignores the known size, so that a growing file cannot make it fail again.
    request.fetched_length = request.is_retry ? range.length : get_available_length(range);
    if (request.fetched_length > free_bytes) {
      break;
    }
    if (request.fetched_length > 0) {
      volume_read.extents.push_back({range.stream_id, range.offset, request.fetched_length});
      free_bytes -= request.fetched_length;
    }
    read.requests.push_back(std::move(request));
    waiting_requests_.pop_front();
  }
  if (is_current_ && volume_read.extents.size() == 2) {
    volume_read.unchanged_since_index = state_.log_index;
  }
  // A large read would wait for a round among the replicas, and the link would be idle meanwhile.
  volume_read.is_prefetch =
      is_current_ && std::ranges::all_of(read.requests, [](const Request& request) {
        return request.priority == ReadPriority::kBulk;
      });
  const bool needs_confirmation =
      !channel_.has_seen_seal() &&
      (!is_current_ || std::ranges::any_of(read.requests, &Request::needs_confirmation));
  const auto min_log_index = needs_confirmation ? std::nullopt : std::optional(state_.log_index);
  ++active_read_count_;
  if (is_unwritten_) {
    return read_initial_contents(read);
  }
  channel_.read_extents(
      std::move(volume_read),
      [this, read = std::move(read)](const Result<ReadResult>& result) mutable {
        handle_read(read, result);
      },
      min_log_index);
}

// Every write follows the grant, and so has a higher log index than 1.
void JournalReader::read_initial_contents(ActiveRead& read) {
  std::vector<std::byte> data(read.header_bytes + read.journal_window.length);
  if (!channel_.get_layers().empty()) {
    std::ranges::copy(get_clone_superblock(), data.begin());
  }
  handle_read(read, ReadResult{.log_index = 1, .data = data});
}

// Reads complete in any order. One that is older than the tree still confirms it.
void JournalReader::handle_read(ActiveRead& read, const Result<ReadResult>& result) {
  if (!result) {
    fail_requests(read, result.error());
  } else if (!result->is_unchanged && result->log_index >= state_.log_index) {
    Result<bool> is_current = apply_metadata(read, *result);
    is_current_ = is_current.value_or(false);
    state_.log_index = result->log_index;
    if (!is_current) {
      fail_load(read, std::move(is_current.error()));
    }
  }
  if (result && is_current_) {
    load_count_ = 0;
    reads_index_ = false;
    confirmed_index_ = std::max(confirmed_index_, result->log_index);
    is_sealed_ |= result->is_sealed;
    complete_requests(read, *result);
  }
  waiting_requests_.insert(waiting_requests_.begin(),
                           std::make_move_iterator(read.requests.begin()),
                           std::make_move_iterator(read.requests.end()));
  --active_read_count_;
  start_read();
}

Result<bool> JournalReader::apply_metadata(const ActiveRead& read, const ReadResult& result) {
  const Result<Superblock> superblock = decode_superblock(result.data.first(sizeof(Superblock)));
  RAMVOL_RETURN_IF_ERROR(superblock);
  if (result.is_sealed && reads_index_) {
    start_load(*superblock);
    needs_layers_ = is_sealed_load_ = true;
    return false;
  }
  if (superblock->epoch == state_.superblock.epoch + 1 && state_.journal_bytes > 0) {
    return follow_retired_journal(read, result, *superblock);
  }
  if (superblock->epoch != state_.superblock.epoch ||
      superblock->inherits_checkpoint() != state_.superblock.inherits_checkpoint() ||
      needs_layers_) {
    return restart_load(*superblock);
  }
  state_.superblock = *superblock;
  Result<bool> has_ended = apply_window(read, result);
  if (has_ended.value_or(false) && state_.journal_bytes < superblock->get_min_journal_bytes()) {
    return make_corruption_error();
  }
  return has_ended;
}

Result<bool> JournalReader::restart_load(const Superblock& superblock) {
  const Time now = channel_.get_time();
  const Duration duration = std::min(now - std::exchange(load_time_, now), kMaxCountedLoadTime);
  reload_duration_ = load_count_++ == 0 ? Duration::zero() : reload_duration_ + duration;
  if (reload_duration_ >= kReloadTimeout) {
    return make_error(ErrorCode::kSystem,
                      "its writer changes the metadata faster than this mount can read it: "
                      "load_count={} loads of a checkpoint did not reach the journal's end",
                      load_count_ - 1);
  }
  start_load(superblock);
  return false;
}

void JournalReader::start_load(const Superblock& superblock) {
  mark_rare_branch("fs.reader_loads_checkpoint");
  state_ = {.superblock = superblock};
  confirmed_index_ = 0;
  unlinked_ids_.reset();
  is_loading_ = true;
  is_journal_retired_ = false;
  window_bytes_ =
      std::min(superblock.get_min_journal_bytes(), kMaxWindowBytes) + kMaxJournalFrameBytes;
  needs_layers_ = superblock.inherits_checkpoint();
  is_sealed_load_ = false;
}

// This counts as a read, so no other one is in flight. The mount of a live reader needs the whole
// tree.
void JournalReader::load_layers() {
  ++active_read_count_;
  const TreeSources sources{
      .first_depth = is_sealed_load_ ? kOwnDepth : 1,
      .last_depth = state_.superblock.inherits_checkpoint()
                        ? static_cast<LayerDepth>(channel_.get_layers().size())
                        : kOwnDepth,
      .log_index = state_.log_index,
      .reads_index = reads_index_ && (is_sealed_load_ || channel_.get_info().writer_term != 0)};
  tree_loader_ = load_inherited_tree(channel_, sources, [this](Result<InheritedTree> inherited) {
    tree_loader_.reset();
    if (inherited) {
      state_.tree = std::move(inherited->tree);
      state_.inherited_change_bytes = inherited->change_bytes;
      needs_layers_ = false;
      is_current_ = is_sealed_ = is_sealed_load_;
    }
    finish_load_step(inherited ? Result<void>() : tl::unexpected(inherited.error()));
  });
}

// This counts as a read too. The next one fetches the same frames again.
void JournalReader::load_changed_inodes() {
  ++active_read_count_;
  state_.tree.retry_access([this] { state_.tree.prepare_frames(unprepared_frames_); },
                           [this](const Result<void>& result) {
                             unprepared_frames_ = {};
                             finish_load_step(result);
                           });
}

void JournalReader::finish_load_step(const Result<void>& result) {
  if (!result) {
    ActiveRead read{};
    fail_load(read, result.error());
  } else if (is_sealed_) {
    for (Request& request : std::exchange(waiting_requests_, {})) {
      fetch_sealed(request.file_range, std::move(request.callback), request.priority);
    }
  }
  --active_read_count_;
  start_read();
}

void JournalReader::fail_load(ActiveRead& read, Error error) {
  error.message.insert(0, "volume " + channel_.get_info().volume_name + ": ");
  channel_.record_error(error);
  start_load({});
  fail_requests(read, error);
}

// Only a header in the same read shows that the window still belongs to the old journal.
Result<bool> JournalReader::follow_retired_journal(const ActiveRead& read, const ReadResult& result,
                                                   const Superblock& superblock) {
  is_journal_retired_ = true;
  Bytes header_bytes = result.data.first(read.header_bytes).subspan(sizeof(Superblock));
  const auto header = consume_record<RetiredJournalHeader>(header_bytes);
  if (!header || read.epoch != state_.superblock.epoch) {
    window_bytes_ = std::max(window_bytes_, kMaxJournalFrameBytes);
    return false;
  }
  if (header->zero_header.length != 0 || header->next_epoch != superblock.epoch ||
      state_.journal_bytes < header->first_offset) {
    return restart_load(superblock);
  }
  Result<bool> has_ended = apply_window(read, result);
  if (!has_ended.value_or(false)) {
    return has_ended;
  }
  if (state_.journal_bytes != header->end_offset) {
    return make_corruption_error();
  }
  mark_rare_branch("fs.reader_skips_checkpoint");
  state_.superblock = superblock;
  state_.journal_bytes = superblock.checkpoint_bytes;
  is_journal_retired_ = false;
  return false;
}

tl::unexpected<Error> JournalReader::make_corruption_error() const {
  return make_error(ErrorCode::kSystem, "the journal of epoch={} is corrupt at offset={}",
                    state_.superblock.epoch, state_.journal_bytes);
}

Result<bool> JournalReader::apply_window(const ActiveRead& read, const ReadResult& result) {
  using Status = DecodedFrame::Status;
  const Extent& window = read.journal_window;
  if (read.epoch != state_.superblock.epoch || state_.journal_bytes < window.offset ||
      state_.journal_bytes > window.offset + window.length) {
    return false;
  }

  Bytes tail = result.data.subspan(read.header_bytes, window.length)
                   .subspan(state_.journal_bytes - window.offset);
  if (!state_.tree.try_access([&] { state_.tree.prepare_frames(tail); })) {
    unprepared_frames_.assign(tail.begin(), tail.end());
    return false;
  }
  const Status status = state_.tree.apply_frames(
      tail,
      {.version = result.log_index, .unlinked_ids = unlinked_ids_ ? &*unlinked_ids_ : nullptr});
  state_.journal_bytes = window.offset + window.length - tail.size();
  if (status == Status::kTruncated) {
    window_bytes_ = window.length * kWindowGrowthFactor;
    return false;
  }
  if (status == Status::kCorrupt) {
    return make_corruption_error();
  }
  window_bytes_ = std::exchange(is_loading_, false)
                      ? kMinWindowBytes
                      : std::max(window.length / 2, 2 * (window.length - tail.size()));
  return true;
}

void JournalReader::complete_requests(ActiveRead& read, const ReadResult& result) {
  Bytes file_data = result.is_unchanged
                        ? Bytes()
                        : result.data.subspan(read.header_bytes + read.journal_window.length);
  for (Request& request : std::exchange(read.requests, {})) {
    const Bytes data = file_data.first(request.fetched_length);
    file_data = file_data.subspan(request.fetched_length);
    const std::uint64_t length = get_available_length(request.file_range);
    const Inode* inode = get_tree().find_inode(request.file_range.stream_id);
    if (length == 0 || (length <= data.size() &&
                        std::max(inode->version, inode->page_version) <= result.log_index)) {
      request.callback(data.first(length));
    } else {
      mark_rare_branch("fs.reader_retries_changed_file");
      request.is_retry = true;
      read.requests.push_back(std::move(request));
    }
  }
}

// The waiting requests fail too: another timeout would exceed their 10 s.
void JournalReader::fail_requests(ActiveRead& read, const Error& error) {
  std::ranges::move(waiting_requests_, std::back_inserter(read.requests));
  waiting_requests_.clear();
  load_count_ = 0;
  for (const Request& request : std::exchange(read.requests, {})) {
    request.callback(tl::unexpected(error));
  }
}

}  // namespace ramvol
