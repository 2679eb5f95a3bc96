// Reads file data for the writer: from its cache, and the rest from the volume. No read waits for a
// batch, because the cache holds every change that the volume may lack.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/writer/batch_pipeline.h"

namespace ramvol {

class DataReader {
 public:
  struct Request {
    Extent range;                     // Not empty, and within the file.
    bool needs_confirmation = false;  // That the attachment is current after this call began.
    bool fills_cache = false;
    ReadPriority priority = ReadPriority::kForeground;
    // The data is shown only once this batch is acknowledged.
    std::uint64_t awaited_sequence = 0;
  };

  DataReader(VolumeChannel& channel, BatchPipeline& pipeline, ContentsCache& cache)
      : channel_(channel), pipeline_(pipeline), cache_(cache) {}

  // Reads the range as it is after all changes so far.
  void read_data(const Request& request, Callback<Bytes> callback);

  // The volume does not order a read with later writes, so those must follow the active reads.
  [[nodiscard]] bool has_active_read(InodeId inode_id) const {
    return active_read_counts_.contains(inode_id);
  }

 private:
  void complete_read(const Request& request, std::shared_ptr<const StreamBuffer> buffer,
                     Callback<Bytes> callback);

  VolumeChannel& channel_;
  BatchPipeline& pipeline_;
  ContentsCache& cache_;
  absl::flat_hash_map<InodeId, std::size_t> active_read_counts_;
};

}  // namespace ramvol
