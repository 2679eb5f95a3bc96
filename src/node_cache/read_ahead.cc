#include "node_cache/read_ahead.h"

namespace ramvol {

void ReadAhead::record_miss(const ChunkKey& key, const SharedPermit& permit,
                            std::uint64_t read_bytes) {
  namespace tuning = node_cache_tuning;
  Misses& misses = misses_[key.volume_id];
  misses = {misses.count + 1, misses.read_bytes + std::max<std::uint64_t>(read_bytes, kPageSize),
            runtime_.get_time()};
  if (misses.count < tuning::kMinDenseMissCount ||
      misses.read_bytes * tuning::kDenseReadRatio <= permit->stored_bytes) {
    return;
  }
  fetch_sequence(key, permit, tuning::kReadAheadChunks);
  // Files that were created together have adjacent stream ids.
  for (std::uint64_t index = 1; key.chunk_index == 0 && index < tuning::kReadAheadStreamCount;
       ++index) {
    ChunkKey neighbor = key;
    neighbor.stream_id ^= index;
    fetch_sequence(neighbor, permit, tuning::kReadAheadChunksOfNeighbor);
  }
}

void ReadAhead::fetch_sequence(const ChunkKey& key, const SharedPermit& permit, int chunk_count) {
  if (chunk_count == 0 || key.chunk_index >= kMaxStreamBytes / kCacheChunkBytes ||
      fetcher_.get_fetch_count() >= node_cache_tuning::kMaxFetchCountForReadAhead ||
      store_.find_chunk(key)) {
    return;
  }
  fetcher_.fetch_chunk(
      key, permit, CacheTier::kClient, /*is_prefetch=*/true, [=, this](bool /*is_cached*/) {
        const std::optional<ChunkView> chunk = store_.find_chunk(key);
        if (chunk && chunk->find_stored_index(kCacheChunkPages - 1)) {
          fetch_sequence({key.volume_id, key.content_id, key.stream_id, key.chunk_index + 1},
                         permit, chunk_count - 1);
        }
      });
}

void ReadAhead::erase_idle_volumes() {
  constexpr Duration kMaxIdleTime = 30s;
  const Time min_time = runtime_.get_time() - kMaxIdleTime;
  absl::erase_if(misses_, [&](const auto& entry) { return entry.second.last_time < min_time; });
}

}  // namespace ramvol
