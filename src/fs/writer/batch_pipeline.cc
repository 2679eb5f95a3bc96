#include "fs/writer/batch_pipeline.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kMaxBatchesInFlight = 8;
// Beyond this, a further extent costs less than moving the buffer.
constexpr std::size_t kMaxMergedBytes = 64 * kKiB;
constexpr std::size_t kMaxRemovedCount = 16384;
constexpr std::size_t kBytesPerOperation = 256;

}  // namespace

BatchPipeline::BatchPipeline(VolumeChannel& channel, ContentsCache& cache, ReaderBarrier& barrier,
                             std::uint64_t log_index, std::size_t max_held_bytes)
    : channel_(channel),
      cache_(cache),
      barrier_(barrier),
      max_held_bytes_(max_held_bytes),
      log_index_(log_index),
      acknowledged_sequence_(log_index),
      sent_sequence_(log_index),
      awaited_sequence_(log_index) {}

std::size_t BatchPipeline::Batch::get_charged_bytes() const {
  return payload_bytes + (operations.size() + removed_count) * kBytesPerOperation;
}

// Order matters only among operations that overlap, so a write can join the last one that it
// touches.
const StreamBuffer* BatchPipeline::Batch::merge_write(const StreamOperation& operation) {
  const Extent& extent = operation.extent;
  const auto previous =
      std::find_if(operations.rbegin(), operations.rend(), [&](const Operation& other) {
        return other.stream_id == extent.stream_id && extent.offset <= other.buffer->get_end() &&
               other.buffer->extent.offset < extent.offset + extent.length;
      });
  if (previous == operations.rend()) {
    return nullptr;
  }
  StreamBuffer& buffer = *previous->buffer;
  const std::size_t position = extent.offset - buffer.extent.offset;
  if (buffer.data.empty() || extent.offset < buffer.extent.offset ||
      position + extent.length > std::max(kMaxMergedBytes, buffer.data.size())) {
    return nullptr;
  }
  const std::size_t overlap = std::min(extent.length, buffer.data.size() - position);
  copy_bytes(operation.data.first(overlap), buffer.data.data() + position);
  const Bytes extension = operation.data.subspan(overlap);
  buffer.data.insert(buffer.data.end(), extension.begin(), extension.end());
  buffer.extent.length += extension.size();
  payload_bytes += extension.size();
  return &buffer;
}

void BatchPipeline::Batch::remove_discarded_operations(const Extent& extent, bool keeps_discards) {
  std::erase_if(operations, [&](const Operation& other) {
    if (other.stream_id != extent.stream_id || other.buffer->extent.offset < extent.offset ||
        other.buffer->get_end() > extent.offset + extent.length ||
        (keeps_discards && other.buffer->data.empty())) {
      return false;
    }
    mark_rare_branch("fs.discarded_before_send");
    payload_bytes -= other.buffer->data.size();
    ++removed_count;
    other.buffer->data = std::vector<std::byte>();  // The discard replaces it in the cache.
    return true;
  });
}

void BatchPipeline::add_operation(Batch& batch, const StreamOperation& operation) {
  const auto& [extent, data] = operation;
  const bool is_file_data = extent.stream_id >= kFirstInodeId;
  const StreamBuffer* buffer = nullptr;
  if (data.empty()) {
    batch.remove_discarded_operations(extent, /*keeps_discards=*/false);
    if (max_held_bytes_ > 0) {
      remove_held_data(extent);
    }
  } else {
    buffer = batch.merge_write(operation);
  }
  if (buffer == nullptr) {
    auto new_buffer = std::make_shared<StreamBuffer>(extent, std::vector(data.begin(), data.end()));
    buffer = new_buffer.get();
    if (is_file_data) {
      cache_.add_buffer(new_buffer, get_last_sequence());
      batch.min_inode_id = std::min(batch.min_inode_id, extent.stream_id);
      batch.max_inode_id = std::max(batch.max_inode_id, extent.stream_id);
    }
    batch.operations.push_back({extent.stream_id, std::move(new_buffer)});
    batch.payload_bytes += data.size();
  }
  if (is_file_data) {
    cache_.map_range(extent, *buffer);
  }
}

// An earlier discard stays, since the batches after it can need its space. The caller accounts for
// the last batch.
void BatchPipeline::remove_held_data(const Extent& extent) {
  for (std::size_t index = sent_sequence_ - acknowledged_sequence_; index + 1 < batches_.size();
       ++index) {
    if (Batch& batch = *batches_[index];
        batch.min_inode_id <= extent.stream_id && extent.stream_id <= batch.max_inode_id) {
      unacknowledged_bytes_ -= batch.get_charged_bytes();
      batch.remove_discarded_operations(extent, /*keeps_discards=*/true);
      unacknowledged_bytes_ += batch.get_charged_bytes();
    }
  }
}

void BatchPipeline::send_excess_batches() {
  std::uint64_t sequence = get_last_sequence();
  for (std::size_t held_bytes = 0; sequence > awaited_sequence_; --sequence) {
    held_bytes += batches_[sequence - acknowledged_sequence_ - 1]->get_charged_bytes();
    if (held_bytes >= max_held_bytes_) {
      break;
    }
  }
  awaited_sequence_ = sequence;
  send_batches();
}

bool BatchPipeline::can_join_last_batch(std::span<const StreamOperation> operations,
                                        bool follows_reads) const {
  // Further reads must not keep delaying a batch that is due.
  if (get_last_sequence() == (follows_reads ? awaited_sequence_ : sent_sequence_)) {
    return false;
  }
  const Batch& batch = *batches_.back();
  std::size_t payload_bytes = batch.payload_bytes;
  for (const StreamOperation& operation : operations) {
    payload_bytes += operation.data.size();
  }
  return payload_bytes <= kMaxBatchBytes && batch.removed_count <= kMaxRemovedCount &&
         batch.operations.size() + operations.size() <= kMaxBatchExtents;
}

void BatchPipeline::add_change(std::span<const StreamOperation> operations, bool follows_reads) {
  if (!can_join_last_batch(operations, follows_reads)) {
    send_excess_batches();
    batches_.push_back(std::make_shared<Batch>());
  }
  Batch& batch = *batches_.back();
  if (follows_reads) {
    batch.last_preceding_read_id = last_read_id_;
  }
  unacknowledged_bytes_ -= batch.get_charged_bytes();
  for (const StreamOperation& operation : operations) {
    add_operation(batch, operation);
  }
  unacknowledged_bytes_ += batch.get_charged_bytes();
}

std::uint64_t BatchPipeline::find_excess_sequence(std::size_t byte_count) const {
  std::size_t count = 0;
  for (std::size_t remaining_bytes = unacknowledged_bytes_; remaining_bytes > byte_count; ++count) {
    remaining_bytes -= batches_[count]->get_charged_bytes();
  }
  return acknowledged_sequence_ + count;
}

void BatchPipeline::await_batch(std::uint64_t sequence, Callback<void> callback) {
  if (sequence <= acknowledged_sequence_) {
    callback({});
  } else if (failure_) {
    callback(tl::unexpected(*failure_));
  } else {
    callbacks_by_sequence_.emplace(sequence, std::move(callback));
    awaited_sequence_ = std::max(awaited_sequence_, sequence);
    send_batches();
  }
}

void BatchPipeline::send_all_batches() {
  awaited_sequence_ = get_last_sequence();
  send_batches();
}

std::uint64_t BatchPipeline::begin_read() {
  active_read_ids_.insert(++last_read_id_);
  return last_read_id_;
}

void BatchPipeline::end_read(std::uint64_t read_id) {
  active_read_ids_.erase(read_id);
  send_batches();
}

bool BatchPipeline::can_send_next_batch() const {
  return !failure_ && sent_sequence_ < awaited_sequence_ &&
         sent_sequence_ - acknowledged_sequence_ < kMaxBatchesInFlight &&
         (active_read_ids_.empty() ||
          *active_read_ids_.begin() >
              batches_[sent_sequence_ - acknowledged_sequence_]->last_preceding_read_id);
}

void BatchPipeline::send_batches() {
  while (can_send_next_batch()) {
    const std::shared_ptr<Batch> batch = batches_[sent_sequence_++ - acknowledged_sequence_];
    WriteBatch write_batch;
    write_batch.depends_on_previous = true;
    for (const Batch::Operation& operation : batch->operations) {
      const auto& [extent, data] = *operation.buffer;
      if (data.empty()) {
        write_batch.add_discard(extent.stream_id, extent.offset, extent.length);
      } else {
        write_batch.add_borrowed_write(extent.stream_id, extent.offset, data);
      }
    }
    // The callback owns the borrowed data.
    channel_.write_batch(std::move(write_batch), [this, batch](const Result<WriteResult>& result) {
      handle_write_result(result);
    });
  }
}

void BatchPipeline::handle_write_result(const Result<WriteResult>& result) {
  if (!result) {
    fail_pipeline(result.error());
    return;
  }
  log_index_ = result->log_index;
  unacknowledged_bytes_ -= batches_.front()->get_charged_bytes();
  batches_.pop_front();
  cache_.evict_buffers(++acknowledged_sequence_);
  barrier_.handle_stored_batch(acknowledged_sequence_, log_index_);
  send_batches();
  while (!callbacks_by_sequence_.empty() &&
         callbacks_by_sequence_.begin()->first <= acknowledged_sequence_) {
    const Callback<void> callback = std::move(callbacks_by_sequence_.begin()->second);
    callbacks_by_sequence_.erase(callbacks_by_sequence_.begin());
    callback({});
  }
}

void BatchPipeline::fail_pipeline(const Error& error) {
  if (!failure_) {
    mark_rare_branch("fs.writer_fails");
    failure_ = error;
    channel_.record_error(error);
  }
  for (const auto& [sequence, callback] : std::exchange(callbacks_by_sequence_, {})) {
    callback(tl::unexpected(*failure_));
  }
}

}  // namespace ramvol
