#include "fs/batch_pipeline.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kMaxBatchesInFlight = 8;

}  // namespace

BatchPipeline::BatchPipeline(VolumeChannel& channel, std::uint64_t initial_sequence)
    : channel_(channel),
      acknowledged_sequence_(initial_sequence),
      sent_sequence_(initial_sequence),
      awaited_sequence_(initial_sequence) {}

// Order matters only within a stream, so a write that starts in or directly after the previous
// write of its stream joins that write.
void BatchPipeline::Batch::add_operation(const StreamOperation& operation) {
  const auto& [extent, data] = operation;
  const auto previous = std::find_if(
      operations.rbegin(), operations.rend(),
      [&](const auto& other) { return other.extent.stream_id == operation.extent.stream_id; });
  if (previous == operations.rend() || data.empty() || previous->data.empty() ||
      extent.offset < previous->extent.offset ||
      extent.offset > previous->extent.offset + previous->extent.length) {
    operations.push_back({extent, {data.begin(), data.end()}});
    payload_bytes += data.size();
    return;
  }
  const std::size_t position = extent.offset - previous->extent.offset;
  const std::size_t overlap = std::min(data.size(), previous->data.size() - position);
  std::ranges::copy(data.first(overlap), previous->data.data() + position);
  const Bytes extension = data.subspan(overlap);
  previous->data.insert(previous->data.end(), extension.begin(), extension.end());
  previous->extent.length += extension.size();
  payload_bytes += extension.size();
}

void BatchPipeline::add_change(std::span<const StreamOperation> operations, bool follows_reads) {
  std::size_t payload_bytes = 0;
  for (const StreamOperation& operation : operations) {
    payload_bytes += operation.data.size();
  }
  // A read may wait for the last batch, so a change that waits for the read cannot join it.
  if (follows_reads || unsent_batches_.empty() ||
      unsent_batches_.back().payload_bytes + payload_bytes > kMaxBatchBytes ||
      unsent_batches_.back().operations.size() + operations.size() > kMaxBatchExtents) {
    send_all_batches();
    unsent_batches_.push_back({.last_preceding_read_id = follows_reads ? last_read_id_ : 0});
  }
  Batch& batch = unsent_batches_.back();
  unacknowledged_bytes_ -= batch.payload_bytes;
  for (const StreamOperation& operation : operations) {
    batch.add_operation(operation);
  }
  unacknowledged_bytes_ += batch.payload_bytes;
}

void BatchPipeline::await_batch(std::uint64_t sequence, Callback<void> callback) {
  if (failure_) {
    callback(tl::unexpected(*failure_));
  } else if (sequence <= acknowledged_sequence_) {
    callback({});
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
          *active_read_ids_.begin() > unsent_batches_.front().last_preceding_read_id);
}

void BatchPipeline::send_batches() {
  while (can_send_next_batch()) {
    auto batch = std::make_shared<const Batch>(std::move(unsent_batches_.front()));
    unsent_batches_.pop_front();
    ++sent_sequence_;
    WriteBatch write_batch;
    write_batch.depends_on_previous = true;
    for (const auto& [extent, data] : batch->operations) {
      if (data.empty()) {
        write_batch.add_discard(extent.stream_id, extent.offset, extent.length);
      } else {
        write_batch.add_borrowed_write(extent.stream_id, extent.offset, data);
      }
    }
    // The callback owns the borrowed data.
    channel_.write_batch(std::move(write_batch), [this, batch](const Result<WriteResult>& result) {
      unacknowledged_bytes_ -= batch->payload_bytes;
      handle_write_result(result);
    });
  }
}

void BatchPipeline::handle_write_result(const Result<WriteResult>& result) {
  if (!result) {
    fail_pipeline(result.error());
    return;
  }
  ++acknowledged_sequence_;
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
