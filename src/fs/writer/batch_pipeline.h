// Sends changes to the volume in order. Changes that wait share one batch, and merge within it.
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

#include "fs/volume_channel.h"
#include "fs/writer/contents_cache.h"
#include "fs/writer/reader_barrier.h"
#include "fs/writer/transaction.h"

namespace ramvol {

class BatchPipeline {
 public:
  // Batches are numbered consecutively after `log_index`, at which the volume was read. `cache`
  // gets the changes of all file data.
  //
  // `max_held_bytes` is 0 unless only the last state of the volume counts. Full batches of that
  // size then stay unsent, and a discard removes file data from every unsent batch, so the volume
  // no longer holds a prefix.
  BatchPipeline(VolumeChannel& channel, ContentsCache& cache, ReaderBarrier& barrier,
                std::uint64_t log_index, std::size_t max_held_bytes);

  // Copies `operations` into one batch, which is sent once it is full or awaited. With
  // `follows_reads`, that batch is not sent before the reads that have begun so far have ended.
  void add_change(std::span<const StreamOperation> operations, bool follows_reads = false);
  // Returns whether add_change() would add to the batch of the last change.
  [[nodiscard]] bool can_join_last_batch(std::span<const StreamOperation> operations,
                                         bool follows_reads) const;

  // Sends the batches up to `sequence`, and calls `callback` once they are acknowledged, which may
  // be inside this call.
  void await_batch(std::uint64_t sequence, Callback<void> callback);
  // Like await_batch() for all batches, without a callback.
  void send_all_batches();
  // Returns the batch after whose acknowledgement at most `byte_count` bytes are unacknowledged.
  [[nodiscard]] std::uint64_t find_excess_sequence(std::size_t byte_count) const;

  // Returns the id to pass to end_read().
  std::uint64_t begin_read();
  void end_read(std::uint64_t read_id);

  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }
  [[nodiscard]] std::size_t get_unacknowledged_bytes() const { return unacknowledged_bytes_; }
  [[nodiscard]] std::uint64_t get_acknowledged_sequence() const { return acknowledged_sequence_; }
  // Returns the sequence number of the batch that holds the last change.
  [[nodiscard]] std::uint64_t get_last_sequence() const {
    return acknowledged_sequence_ + batches_.size();
  }
  // Returns an index of the volume's log that includes every acknowledged batch.
  [[nodiscard]] std::uint64_t get_log_index() const { return log_index_; }

 private:
  struct Batch {
    struct Operation {
      std::uint64_t stream_id;  // A copy, for a fast search.
      std::shared_ptr<StreamBuffer> buffer;
    };

    // Returns the buffer that now holds `operation`, or null if it needs one of its own.
    const StreamBuffer* merge_write(const StreamOperation& operation);
    void remove_discarded_operations(const Extent& extent, bool keeps_discards);
    // Returns an estimate of its memory.
    [[nodiscard]] std::size_t get_charged_bytes() const;

    std::vector<Operation> operations;
    std::size_t payload_bytes = 0;
    std::size_t removed_count =
        0;  // The cache holds their empty buffers until the acknowledgement.
    // The bounds of the streams with file data.
    InodeId min_inode_id = UINT64_MAX;
    InodeId max_inode_id = 0;
    std::uint64_t last_preceding_read_id = 0;
  };

  void add_operation(Batch& batch, const StreamOperation& operation);
  void remove_held_data(const Extent& extent);
  void send_excess_batches();
  [[nodiscard]] bool can_send_next_batch() const;
  void send_batches();
  void handle_write_result(const Result<WriteResult>& result);
  void fail_pipeline(const Error& error);

  VolumeChannel& channel_;
  ContentsCache& cache_;
  ReaderBarrier& barrier_;
  const std::size_t max_held_bytes_;
  std::deque<std::shared_ptr<Batch>> batches_;  // Not acknowledged.
  absl::btree_multimap<std::uint64_t, Callback<void>> callbacks_by_sequence_;
  absl::btree_set<std::uint64_t> active_read_ids_;
  std::optional<Error> failure_;
  std::uint64_t log_index_;
  std::uint64_t acknowledged_sequence_;
  std::uint64_t sent_sequence_;
  std::uint64_t awaited_sequence_;
  std::uint64_t last_read_id_ = 0;
  std::size_t unacknowledged_bytes_ = 0;
};

}  // namespace ramvol
