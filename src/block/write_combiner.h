// Combines small, independent writes of a block volume into batches. A batch costs the group about
// as much as a single small write does (journal/design/nbd-export.md). Not thread-safe.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "ramvol/volume_io.h"

namespace ramvol {

// Writes and discards apply in the order of the calls. The combiner must outlive them.
class WriteCombiner {
 public:
  explicit WriteCombiner(VolumeIo& volume) : volume_(volume) {}

  // The range must lie within the volume, and `data` must stay valid until the callback. A small
  // write waits for submit_writes().
  void add_write(std::uint64_t offset, Bytes data, Callback<void> callback);
  void add_discard(std::uint64_t offset, std::uint64_t length, Callback<void> callback);

  // Submits the waiting writes now or, if many batches are in flight, when one completes.
  void submit_writes();

  // Submits the waiting writes now.
  void submit_batch();

 private:
  void add_callback(Callback<void> callback);

  VolumeIo& volume_;
  WriteBatch batch_;
  std::vector<Callback<void>> callbacks_;  // Of the operations in batch_.
  std::size_t open_batch_count_ = 0;
};

}  // namespace ramvol
