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
  if (is_reading_ || waiting_requests_.empty()) {
    return;
  }
  window_bytes_ = std::clamp(window_bytes_, kMinWindowBytes, kMaxWindowBytes);
  ReadRequest read{.extents = {{kSuperblockStreamId, 0, sizeof(Superblock)},
                               {get_journal_stream_id(state_.superblock.epoch),
                                state_.journal_bytes, window_bytes_}}};
  std::uint64_t free_bytes = kMaxBatchBytes - sizeof(Superblock) - window_bytes_;
  while (!waiting_requests_.empty() && read.extents.size() < kMaxBatchExtents) {
    Request& request = waiting_requests_.front();
    const Extent& range = request.file_range;
    // A retry ignores the known size, so that a growing file cannot make it fail again.
    request.fetched_length = request.is_retry ? range.length : get_available_length(range);
    if (request.fetched_length > free_bytes) {
      break;
    }
    if (request.fetched_length > 0) {
      read.extents.push_back({range.stream_id, range.offset, request.fetched_length});
      free_bytes -= request.fetched_length;
    }
    active_requests_.push_back(std::move(request));
    waiting_requests_.pop_front();
  }
  if (is_current_ && read.extents.size() == 2) {
    read.unchanged_since_index = state_.log_index;
  }
  is_reading_ = true;
  channel_.read_extents(std::move(read),
                        [this](const Result<ReadResult>& result) { handle_read(result); });
}

void JournalReader::handle_read(const Result<ReadResult>& result) {
  const std::size_t metadata_bytes = sizeof(Superblock) + window_bytes_;
  Result<bool> is_current = true;
  if (!result) {
    is_current = tl::unexpected(result.error());
  } else if (!result->is_unchanged) {
    is_current = apply_metadata(result->data.first(metadata_bytes), result->log_index);
    is_current_ = is_current.value_or(false);
    if (!is_current) {
      is_current.error().message.insert(0, "volume " + channel_.get_info().volume_name + ": ");
      channel_.record_error(is_current.error());
      state_ = {};
    }
  }

  if (!is_current) {
    fail_requests(is_current.error());
  } else if (*is_current) {
    state_.log_index = result->log_index;
    is_sealed_ = result->is_sealed;
    complete_requests(result->is_unchanged ? Bytes() : result->data.subspan(metadata_bytes));
  }
  // The requests that are still active need another read, and keep their position in the queue.
  waiting_requests_.insert(waiting_requests_.begin(),
                           std::make_move_iterator(active_requests_.begin()),
                           std::make_move_iterator(active_requests_.end()));
  active_requests_.clear();
  is_reading_ = false;
  start_read();
}

Result<bool> JournalReader::apply_metadata(Bytes metadata, std::uint64_t log_index) {
  using Status = DecodedFrame::Status;
  const Result<Superblock> superblock = decode_superblock(metadata.first(sizeof(Superblock)));
  RAMVOL_RETURN_IF_ERROR(superblock);
  if (superblock->epoch != state_.superblock.epoch) {
    mark_rare_branch("fs.reader_loads_checkpoint");
    state_ = {.superblock = *superblock};
    window_bytes_ = std::min(superblock->checkpoint_bytes, kMaxWindowBytes) + kMaxJournalFrameBytes;
    return false;
  }
  state_.superblock = *superblock;

  Bytes tail = metadata.subspan(sizeof(Superblock));
  DecodedFrame frame = consume_frame(tail);
  for (; frame.status == Status::kComplete; frame = consume_frame(tail)) {
    if (!state_.tree.apply_records(frame.records, log_index)) {
      frame.status = Status::kCorrupt;
      break;
    }
    state_.journal_bytes += sizeof(FrameHeader) + frame.records.size();
  }
  if (frame.status == Status::kTruncated) {
    window_bytes_ *= kWindowGrowthFactor;
    return false;
  }
  if (frame.status == Status::kCorrupt || state_.journal_bytes < superblock->checkpoint_bytes) {
    return make_error(ErrorCode::kSystem, "the journal of epoch={} is corrupt at offset={}",
                      superblock->epoch, state_.journal_bytes);
  }
  window_bytes_ = std::max(window_bytes_ / 2, 2 * (window_bytes_ - tail.size()));
  return true;
}

void JournalReader::complete_requests(Bytes file_data) {
  for (Request& request : std::exchange(active_requests_, {})) {
    const Bytes data = file_data.first(request.fetched_length);
    file_data = file_data.subspan(request.fetched_length);
    const std::uint64_t length = get_available_length(request.file_range);
    if (length <= data.size()) {
      request.callback(data.first(length));
    } else {
      mark_rare_branch("fs.reader_retries_grown_file");
      request.is_retry = true;
      active_requests_.push_back(std::move(request));
    }
  }
}

// The waiting requests fail too: another timeout would exceed their 10 s.
void JournalReader::fail_requests(const Error& error) {
  std::ranges::move(waiting_requests_, std::back_inserter(active_requests_));
  waiting_requests_.clear();
  for (const Request& request : std::exchange(active_requests_, {})) {
    request.callback(tl::unexpected(error));
  }
}

}  // namespace ramvol
