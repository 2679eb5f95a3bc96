// Fetches the neighbors of the chunks that system calls have waited for. A mount's own prefetcher
// follows only a walk of the tree, so a job that reads many small files in another order would
// otherwise wait a round trip for each.
#pragma once

#include "node_cache/chunk_fetcher.h"

namespace ramvol {

class ReadAhead {
 public:
  ReadAhead(Runtime& runtime, ChunkStore& store, ChunkFetcher& fetcher)
      : runtime_(runtime), store_(store), fetcher_(fetcher) {}

  // For a read of `read_bytes` that was no prefetch, and whose first missing chunk is `key`. A job
  // that reads only a small part of the volume causes no read-ahead.
  void record_miss(const ChunkKey& key, const SharedPermit& permit, std::uint64_t read_bytes);
  void erase_idle_volumes();

 private:
  struct Misses {
    std::uint64_t count = 0;
    std::uint64_t read_bytes = 0;
    Time last_time{};
  };

  // Fetches up to `chunk_count` chunks from `key` on, while each ends with a stored page.
  void fetch_sequence(const ChunkKey& key, const SharedPermit& permit, int chunk_count);

  Runtime& runtime_;
  ChunkStore& store_;
  ChunkFetcher& fetcher_;
  absl::flat_hash_map<VolumeId, Misses> misses_;
};

}  // namespace ramvol
