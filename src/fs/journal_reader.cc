#include "fs/journal_reader.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::size_t kMinWindowBytes = 1 * kKiB;
constexpr std::size_t kMaxWindowBytes = kMaxBatchBytes - kMaxTransferBytes - sizeof(Superblock);
constexpr std::size_t kWindowGrowthFactor = 16;
constexpr std::size_t kMaxActiveReads = 8;

}  // namespace

void JournalReader::fetch(Extent file_range, Callback<Bytes> callback) {
  if (is_sealed_) {
    fetch_sealed(file_range, std::move(callback));
    return;
  }
  waiting_requests_.push_back({file_range, std::move(callback)});
  start_read();
}

std::uint64_t JournalReader::get_available_length(const Extent& file_range) const {
  const Inode* inode = state_.tree.find_inode(file_range.stream_id);
  return inode == nullptr ? 0 : inode->clamp_length(file_range.offset, file_range.length);
}

void JournalReader::fetch_sealed(Extent file_range, Callback<Bytes> callback) {
  file_range.length = get_available_length(file_range);
  if (file_range.length == 0) {
    callback(Bytes());
    return;
  }
  channel_.read_extents({.extents = {file_range}},
                        [callback = std::move(callback)](const Result<ReadResult>& result) {
                          callback(result.map([](const ReadResult& read) { return read.data; }));
                        });
}

void JournalReader::start_read() {
  if (waiting_requests_.empty() || active_read_count_ >= (is_current_ ? kMaxActiveReads : 1)) {
    return;
  }
  window_bytes_ = std::clamp(window_bytes_, kMinWindowBytes, kMaxWindowBytes);
  const std::uint64_t epoch = state_.superblock.epoch;
  ActiveRead read{epoch, {get_journal_stream_id(epoch), state_.journal_bytes, window_bytes_}};
  ReadRequest volume_read{
      .extents = {{kSuperblockStreamId, 0, sizeof(Superblock)}, read.journal_window}};
  std::uint64_t free_bytes = kMaxBatchBytes - sizeof(Superblock) - window_bytes_;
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
  ++active_read_count_;
  channel_.read_extents(std::move(volume_read),
                        [this, read = std::move(read)](const Result<ReadResult>& result) mutable {
                          handle_read(read, result);
                        });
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
      is_current.error().message.insert(0, "volume " + channel_.get_info().volume_name + ": ");
      channel_.record_error(is_current.error());
      state_ = {};
      fail_requests(read, is_current.error());
    }
  }
  if (result && is_current_) {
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
  using Status = DecodedFrame::Status;
  const Result<Superblock> superblock = decode_superblock(result.data.first(sizeof(Superblock)));
  RAMVOL_RETURN_IF_ERROR(superblock);
  if (superblock->epoch != state_.superblock.epoch) {
    mark_rare_branch("fs.reader_loads_checkpoint");
    state_ = {.superblock = *superblock};
    window_bytes_ = std::min(superblock->checkpoint_bytes, kMaxWindowBytes) + kMaxJournalFrameBytes;
    return false;
  }
  state_.superblock = *superblock;
  const Extent& window = read.journal_window;
  if (read.epoch != superblock->epoch || state_.journal_bytes < window.offset ||
      state_.journal_bytes > window.offset + window.length) {
    return false;
  }

  Bytes tail = result.data.subspan(sizeof(Superblock), window.length)
                   .subspan(state_.journal_bytes - window.offset);
  DecodedFrame frame = consume_frame(tail);
  for (; frame.status == Status::kComplete; frame = consume_frame(tail)) {
    if (!state_.tree.apply_records(frame.records, result.log_index)) {
      frame.status = Status::kCorrupt;
      break;
    }
    state_.journal_bytes += sizeof(FrameHeader) + frame.records.size();
  }
  if (frame.status == Status::kTruncated) {
    window_bytes_ = window.length * kWindowGrowthFactor;
    return false;
  }
  if (frame.status == Status::kCorrupt || state_.journal_bytes < superblock->checkpoint_bytes) {
    return make_error(ErrorCode::kSystem, "the journal of epoch={} is corrupt at offset={}",
                      superblock->epoch, state_.journal_bytes);
  }
  window_bytes_ = std::max(window.length / 2, 2 * (window.length - tail.size()));
  return true;
}

void JournalReader::complete_requests(ActiveRead& read, const ReadResult& result) {
  Bytes file_data = result.is_unchanged
                        ? Bytes()
                        : result.data.subspan(sizeof(Superblock) + read.journal_window.length);
  for (Request& request : std::exchange(read.requests, {})) {
    const Bytes data = file_data.first(request.fetched_length);
    file_data = file_data.subspan(request.fetched_length);
    const std::uint64_t length = get_available_length(request.file_range);
    if (length == 0 ||
        (length <= data.size() &&
         get_tree().get_inode(request.file_range.stream_id).version <= result.log_index)) {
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
  for (const Request& request : std::exchange(read.requests, {})) {
    request.callback(tl::unexpected(error));
  }
}

}  // namespace ramvol
