// Chooses whether a copy target asks the source that the leader has named, or the leader itself.
//
// After a node's loss, some survivors are the named source of twice as many copies as the average,
// and would decide how long the rebuild takes. So a target fetches batches of chunks, each from the
// same source until the other's latest batch was clearly faster. The other's time decays, so that
// it is tried again. A switch to the follower may wait a heartbeat interval for it to catch up.
#pragma once

#include "base/coverage.h"
#include "base/time.h"

namespace ramvol {

class CopySourceSelector {
 public:
  static constexpr int kBatchChunkCount = 32;

  // False at first, so a small copy involves the leader only if the named source is silent.
  [[nodiscard]] bool is_leader_selected() const { return is_leader_selected_; }

  // `latency` is the time from the request to the chunk.
  void record_chunk(Duration latency) {
    running_time_ += latency;
    if (++chunk_count_ < kBatchChunkCount) {
      return;
    }
    other_time_ -= other_time_ / kDecayDivisor;
    if (other_time_ < running_time_ * 85 / 100) {
      switch_source();
    }
    start_batch();
  }

  // Only the named source is asked repeatedly: a follower refuses until it has applied as much as
  // the leader had.
  void record_refusal(Duration latency) {
    if (is_leader_selected_) {
      record_timeout(latency);
    } else {
      running_time_ += latency;
    }
  }

  void record_timeout(Duration latency) {
    running_time_ += latency;
    switch_source();
    start_batch();
  }

 private:
  static constexpr int kDecayDivisor = 256;

  void switch_source() {
    mark_rare_branch("volume.switch_copy_source");
    is_leader_selected_ = !is_leader_selected_;
    other_time_ = running_time_;
  }

  void start_batch() {
    running_time_ = {};
    chunk_count_ = 0;
  }

  bool is_leader_selected_ = false;
  int chunk_count_ = 0;
  Duration running_time_{};  // Of the chunks of this batch.
  Duration other_time_{};    // Of the latest batch of the source that is not selected.
};

}  // namespace ramvol
