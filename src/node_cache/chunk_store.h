// The cached chunks of one daemon, in slabs that are filled in order and evicted whole, the least
// recently used first. They are outside the segment, so a restart neither recovers nor checks them.
#pragma once

#include <absl/container/btree_map.h>

#include <bit>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "node_cache/options.h"
#include "volume/counters.h"
#include "wire/node_cache.h"

namespace ramvol {

struct ChunkKey {
  VolumeId volume_id{};
  ContentId content_id{};
  std::uint64_t stream_id = 0;
  std::uint32_t chunk_index = 0;

  auto operator<=>(const ChunkKey&) const = default;
};

// Does not own its bytes.
struct ChunkView {
  std::uint32_t page_mask = 0;  // See NodeCacheResponse.
  Bytes checksums;
  Bytes pages;

  [[nodiscard]] std::size_t get_page_count() const { return std::popcount(page_mask); }
  // Returns the index in `checksums` and `pages` of a page of the chunk, or nothing for a hole.
  [[nodiscard]] std::optional<std::size_t> find_stored_index(std::size_t page_index) const;
  [[nodiscard]] Bytes get_page(std::size_t stored_index) const {
    return pages.subspan(stored_index * kPageSize, kPageSize);
  }
  [[nodiscard]] bool is_page_intact(std::size_t stored_index) const {
    return compute_crc32c(get_page(stored_index)) ==
           load_record<std::uint32_t>(checksums, stored_index);
  }
  // Also checks the sizes, so it accepts any input.
  [[nodiscard]] bool is_intact() const;
};

class ChunkStore {
 public:
  ChunkStore(SlabAllocator allocate_slab, NodeCacheCounters& counters)
      : allocate_slab_(std::move(allocate_slab)), counters_(counters) {}

  // These two may evict, which invalidates all views. So no queued frame may refer to one.
  void set_capacity(std::uint64_t capacity_bytes);
  // `chunk` must be intact. Returns false if it cannot be cached.
  bool insert_chunk(const ChunkKey& key, const ChunkView& chunk);

  [[nodiscard]] bool has_capacity() const { return max_slab_count_ > 0; }

  // Counts as a use. The caller must verify each page after it has read that page.
  std::optional<ChunkView> find_chunk(const ChunkKey& key);
  // For a chunk with a page that has failed its checksum.
  void erase_lost_chunk(const ChunkKey& key);

 private:
  struct Slab {
    std::unique_ptr<SlabMemory> memory;
    std::vector<std::uint32_t> checksums;  // One for each used page.
    std::vector<ChunkKey> keys;            // Of all chunks that were put here, also erased ones.
  };
  using Slabs = std::list<Slab>;

  struct Location {
    Slabs::iterator slab;
    std::uint32_t first_page_index;
    std::uint32_t page_mask;
  };

  bool open_next_slab();
  void evict_chunks(Slabs::iterator slab);

  SlabAllocator allocate_slab_;
  NodeCacheCounters& counters_;
  std::size_t max_slab_count_ = 0;
  Slabs slabs_;  // The least recently used first.
  std::optional<Slabs::iterator> open_slab_;
  // A hash table of millions of chunks would stall the event loop whenever it grows.
  absl::btree_map<ChunkKey, Location> locations_;
};

}  // namespace ramvol
