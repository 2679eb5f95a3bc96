// Copies the inherited pages of a clone into it while a job runs, so that the version which the job
// publishes needs no layer. Without it, a cache's layers and their dead data would grow with each
// version. journal/design/layering.md has the reasons for the bounds.
#pragma once

#include <optional>
#include <vector>

#include "fs/writer/journal_writer.h"

namespace ramvol {

class Flattener {
 public:
  Flattener(VolumeChannel& channel, JournalWriter& writer, const FlatteningBounds& bounds);

  // Starts the copy once the clone has changed and is past a bound, and continues it.
  // Returns when to call again, if no I/O completes before.
  Time poll();
  // Ends the copy, so that the job's last changes do not wait behind it.
  void stop_copy();
  // Completes the copy if the clone is past twice a bound, and otherwise ends it. No change may
  // follow, and the caller must still wait for the acknowledgement of the copy. Fails only if the
  // copy was required.
  void finish_copy(Callback<void> callback);

  // Returns whether the clone has layers and needs none of them.
  [[nodiscard]] bool is_complete() const;

 private:
  enum class State : std::uint8_t { kIdle, kCopying, kCheckpointing, kEnded };

  [[nodiscard]] bool exceeds_bounds(std::uint64_t factor) const;
  // Returns whether the tree is whole. Otherwise starts to load it, unless that has failed.
  bool load_tree();
  // Returns false if no inherited page is left after the cursor.
  bool start_reads();
  void start_read(LayerDepth depth, const std::vector<Extent>& extents);
  void handle_read(const std::vector<Extent>& extents, const Result<Bytes>& data);
  void update_window(std::uint64_t byte_count, Duration write_latency);

  VolumeChannel& channel_;
  JournalWriter& writer_;
  FlatteningBounds bounds_;
  Time earliest_start_time_;
  std::uint64_t layer_bytes_ = 0;  // What all layers store.
  State state_ = State::kIdle;
  bool is_loading_tree_ = false;
  // The pages before this position have been requested.
  InodeId next_inode_id_ = 0;
  std::uint64_t next_page_ = 0;
  std::uint64_t reading_bytes_ = 0;
  std::uint64_t window_bytes_;  // Bounds what is being read or is not acknowledged.
  std::optional<Error> read_error_;
  Callback<void> finish_callback_;
};

}  // namespace ramvol
