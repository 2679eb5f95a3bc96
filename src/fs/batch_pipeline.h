// Sends changes to the volume in order. Changes that wait share one batch.
//
// The volume always holds a prefix of the changes: the first failed batch fails the pipeline for
// good, and no later batch applies.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "fs/transaction.h"
#include "fs/volume_channel.h"

namespace ramvol {

class BatchPipeline {
 public:
  // Batches are numbered consecutively after `initial_sequence`.
  BatchPipeline(VolumeChannel& channel, std::uint64_t initial_sequence);

  // Copies `operations` into one batch, which is sent once it is full or awaited. With
  // `follows_reads`, that batch is not sent before the reads that have begun so far have ended.
  void add_change(std::span<const StreamOperation> operations, bool follows_reads = false);

  // Sends the batches up to `sequence`, and calls `callback` once they are acknowledged, which may
  // be inside this call.
  void await_batch(std::uint64_t sequence, Callback<void> callback);
  // Like await_batch() for all batches, without a callback.
  void send_all_batches();

  // Returns the id to pass to end_read().
  std::uint64_t begin_read();
  void end_read(std::uint64_t read_id);

  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }
  [[nodiscard]] std::size_t get_unacknowledged_bytes() const { return unacknowledged_bytes_; }
  // Returns the sequence number of the batch that holds the last change.
  [[nodiscard]] std::uint64_t get_last_sequence() const {
    return sent_sequence_ + unsent_batches_.size();
  }

 private:
  struct Batch {
    struct Operation {
      Extent extent;
      std::vector<std::byte> data;  // Empty for a discard.
    };

    void add_operation(const StreamOperation& operation);

    std::vector<Operation> operations;
    std::size_t payload_bytes = 0;
    std::uint64_t last_preceding_read_id = 0;
  };

  [[nodiscard]] bool can_send_next_batch() const;
  void send_batches();
  void handle_write_result(const Result<WriteResult>& result);
  void fail_pipeline(const Error& error);

  VolumeChannel& channel_;
  std::deque<Batch> unsent_batches_;
  absl::btree_multimap<std::uint64_t, Callback<void>> callbacks_by_sequence_;
  absl::btree_set<std::uint64_t> active_read_ids_;
  std::optional<Error> failure_;
  std::uint64_t acknowledged_sequence_;
  std::uint64_t sent_sequence_;
  std::uint64_t awaited_sequence_;
  std::uint64_t last_read_id_ = 0;
  std::size_t unacknowledged_bytes_ = 0;
};

}  // namespace ramvol
