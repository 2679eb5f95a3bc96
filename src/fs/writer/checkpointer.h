// Bounds the journal: writes the tree to the unused journal stream, and then switches the epoch.
//
// The work is spread over calls of poll() and over the changes, so that the checkpoint ends before
// the journal's space does. Only a change that takes nearly all of that space at once waits for it.
//
// Invariant: the data, the journal and the whole next checkpoint fit into the quota.
#pragma once

#include <optional>

#include "fs/file_system_options.h"
#include "fs/format/checkpoint_encoder.h"
#include "fs/layers/whole_tree_loader.h"
#include "fs/reader/journal_reader.h"
#include "fs/writer/batch_pipeline.h"
#include "fs/writer/space_budget.h"

namespace ramvol {

class Checkpointer {
 public:
  // Calls `handle_first_checkpoint` once a clone no longer continues the journal of its parent.
  Checkpointer(VolumeChannel& channel, JournalState& state, BatchPipeline& pipeline,
               const FileSystemOptions& options, std::function<void()> handle_first_checkpoint)
      : channel_(channel),
        state_(state),
        pipeline_(pipeline),
        options_(options),
        handle_first_checkpoint_(std::move(handle_first_checkpoint)) {}

  // Call it before a change after which the tree has at most `budget`. `frame_bytes` bounds the
  // growth of the journal and of the tree.
  void prepare_change(const SpaceBudget& budget, std::uint64_t frame_bytes);
  // Call it once that change is in the pipeline and in the tree.
  void finish_change(Bytes records, std::uint64_t frame_bytes);

  // Returns whether such a change may need a checkpoint at once, and the tree is not whole. It must
  // then wait for await_whole_tree(). `budget` counts the inherited pages too.
  [[nodiscard]] bool needs_whole_tree(SpaceBudget budget, std::uint64_t frame_bytes) const;
  void await_whole_tree(Callback<void> callback) { tree_loader_.await_tree(std::move(callback)); }

  // Does nothing during a checkpoint. Only starts to load a tree that is not whole.
  void start_checkpoint();
  // Writes a whole checkpoint if the volume's own changes call for one, and otherwise abandons one
  // that has begun. Frees the unused journal stream.
  void prepare_publishing(std::function<void()> callback);
  [[nodiscard]] bool needs_index() const;
  // For a volume that is about to be sealed. Adds the index to the pipeline, unless it does not fit
  // or its base cannot be read. The next change discards it.
  void write_index(std::function<void()> callback);
  [[nodiscard]] bool has_index() const { return has_index_; }
  [[nodiscard]] bool is_checkpointing() const { return encoder_.has_value(); }

  // Sends a slice unless earlier ones are in flight. Returns whether to call it again at once.
  bool poll();

  // Returns whether a tree of `budget` makes checkpoints frequent, because the journal lacks space.
  [[nodiscard]] bool is_low_on_space(const SpaceBudget& budget) const;

 private:
  // Returns the pages that the invariant leaves after a change. Negative if it would not hold.
  [[nodiscard]] std::int64_t count_spare_pages(SpaceBudget budget, std::uint64_t frame_bytes) const;
  [[nodiscard]] bool is_costly_to_load(std::uint64_t change_bytes) const;
  void store_index(Bytes stream);
  void write_unused_stream(std::uint64_t offset, Bytes data);
  void complete_checkpoint();
  void abandon_checkpoint();
  void write_slice(std::uint64_t byte_count);
  void switch_epoch();
  void discard_retired_journal();

  VolumeChannel& channel_;
  JournalState& state_;
  BatchPipeline& pipeline_;
  const FileSystemOptions& options_;
  std::function<void()> handle_first_checkpoint_;
  WholeTreeLoader tree_loader_{channel_, state_.tree};
  FrameEncoder buffer_;                       // The part of the checkpoint after written_bytes_.
  std::optional<CheckpointEncoder> encoder_;  // Set during a checkpoint.
  std::uint64_t written_bytes_ = 0;
  std::int64_t spare_page_count_ = 0;  // After the previous change, and at most one checkpoint.
  std::uint64_t due_bytes_ = 0;        // The slice that finish_change() writes.
  PageRange retired_pages_;            // What is left of the previous journal, besides its header.
  bool has_index_ = false;             // Then retired_pages_ are those of the index.
};

}  // namespace ramvol
