#include "block/write_combiner.h"

#include "block/block_io.h"

namespace ramvol {
namespace {

// A batch of this size is submitted at once. Larger ones would not overlap their stages.
constexpr std::size_t kFullBatchBytes = 64 * kKiB;
// A discard takes up to three extents.
constexpr std::size_t kFullBatchExtents = kMaxBatchExtents - 2;
// Up to this depth, no write waits for another.
constexpr std::size_t kMaxPartialBatches = 16;

}  // namespace

void WriteCombiner::add_write(std::uint64_t offset, Bytes data, Callback<void> callback) {
  if (data.size() >= kFullBatchBytes) {
    submit_batch();
    write_blocks(volume_, offset, data, std::move(callback));
    return;
  }
  batch_.add_borrowed_write(/*stream_id=*/0, offset, data);
  add_callback(std::move(callback));
}

void WriteCombiner::add_discard(std::uint64_t offset, std::uint64_t length,
                                Callback<void> callback) {
  batch_.add_discard(/*stream_id=*/0, offset, length);
  add_callback(std::move(callback));
}

void WriteCombiner::add_callback(Callback<void> callback) {
  callbacks_.push_back(std::move(callback));
  if (batch_.get_payload_bytes() >= kFullBatchBytes ||
      batch_.get_operations().size() >= kFullBatchExtents) {
    submit_batch();
  }
}

void WriteCombiner::submit_writes() {
  if (open_batch_count_ < kMaxPartialBatches) {
    submit_batch();
  }
}

void WriteCombiner::submit_batch() {
  if (callbacks_.empty()) {
    return;
  }
  ++open_batch_count_;
  volume_.write_async(std::exchange(batch_, {}), [this, callbacks = std::exchange(callbacks_, {})](
                                                     const Result<WriteResult>& result) {
    --open_batch_count_;
    const Result<void> outcome = result.map([](const WriteResult&) {});
    for (const Callback<void>& callback : callbacks) {
      callback(outcome);
    }
    submit_writes();
  });
}

}  // namespace ramvol
