#include "node_cache/chunk_store.h"

#include <array>

#include "base/coverage.h"

namespace ramvol {
namespace {

constexpr std::size_t kSlabPageCount = kCacheSlabBytes / kPageSize;
// Chunks without a stored page take no memory of the slab, so this bounds their index.
constexpr std::size_t kMaxSlabChunkCount = 2 * kSlabPageCount;

class HeapSlab final : public SlabMemory {
 public:
  MutableBytes get_bytes() override { return {bytes_.get(), kCacheSlabBytes}; }

 private:
  std::unique_ptr<std::byte[]> bytes_ =
      std::make_unique_for_overwrite<std::byte[]>(kCacheSlabBytes);
};

// A reclaimed page reads as zeros. If other contents have the checksum of zeros, as one page in
// 2^32 does, that loss could not be detected.
bool has_undetectable_page(const ChunkView& chunk) {
  static constexpr std::array<std::byte, kPageSize> kZeros{};
  static const std::uint32_t kZeroChecksum = compute_crc32c(kZeros);
  for (std::size_t index = 0; index < chunk.get_page_count(); ++index) {
    if (load_record<std::uint32_t>(chunk.checksums, index) == kZeroChecksum &&
        std::memcmp(chunk.get_page(index).data(), kZeros.data(), kPageSize) != 0) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::unique_ptr<SlabMemory> allocate_heap_slab() { return std::make_unique<HeapSlab>(); }

std::optional<std::size_t> ChunkView::find_stored_index(std::size_t page_index) const {
  const std::uint32_t bit = 1U << page_index;
  return (page_mask & bit) != 0 ? std::optional<std::size_t>(std::popcount(page_mask & (bit - 1)))
                                : std::nullopt;
}

bool ChunkView::is_intact() const {
  const std::size_t page_count = get_page_count();
  bool is_valid = page_mask >> kCacheChunkPages == 0 && pages.size() == page_count * kPageSize &&
                  checksums.size() == page_count * sizeof(std::uint32_t);
  for (std::size_t index = 0; is_valid && index < page_count; ++index) {
    is_valid = is_page_intact(index);
  }
  return is_valid;
}

void ChunkStore::set_capacity(std::uint64_t capacity_bytes) {
  max_slab_count_ = capacity_bytes / kCacheSlabBytes;
  for (; slabs_.size() > max_slab_count_; slabs_.pop_front()) {
    mark_rare_branch("node_cache.shrink");
    if (open_slab_ == slabs_.begin()) {
      open_slab_.reset();
    }
    evict_chunks(slabs_.begin());
  }
}

bool ChunkStore::insert_chunk(const ChunkKey& key, const ChunkView& chunk) {
  if (locations_.contains(key)) {
    return true;
  }
  const bool has_space = open_slab_ && (*open_slab_)->keys.size() < kMaxSlabChunkCount &&
                         (*open_slab_)->checksums.size() + chunk.get_page_count() <= kSlabPageCount;
  if (has_undetectable_page(chunk) || (!has_space && !open_next_slab())) {
    return false;
  }
  Slab& slab = **open_slab_;
  const auto first_page_index = static_cast<std::uint32_t>(slab.checksums.size());
  copy_bytes(chunk.pages, slab.memory->get_bytes().data() + first_page_index * kPageSize);
  for (std::size_t index = 0; index < chunk.get_page_count(); ++index) {
    slab.checksums.push_back(load_record<std::uint32_t>(chunk.checksums, index));
  }
  slab.keys.push_back(key);
  slabs_.splice(slabs_.end(), slabs_, *open_slab_);
  locations_.emplace(key, Location{*open_slab_, first_page_index, chunk.page_mask});
  counters_.cached_bytes += chunk.pages.size();
  return true;
}

// At its capacity the store reuses the memory of the evicted slab, which saves its page faults.
bool ChunkStore::open_next_slab() {
  if (const auto full_slab = std::exchange(open_slab_, std::nullopt)) {
    (*full_slab)->memory->allow_reclaim();
  }
  if (auto memory = slabs_.size() < max_slab_count_ ? allocate_slab_() : nullptr) {
    slabs_.push_front({std::move(memory)});
  } else if (slabs_.empty()) {
    return false;
  }
  evict_chunks(slabs_.begin());
  open_slab_ = slabs_.begin();
  return true;
}

void ChunkStore::evict_chunks(Slabs::iterator slab) {
  for (const ChunkKey& key : slab->keys) {
    if (const auto entry = locations_.find(key);
        entry != locations_.end() && entry->second.slab == slab) {
      const std::uint64_t chunk_bytes = std::popcount(entry->second.page_mask) * kPageSize;
      counters_.cached_bytes -= chunk_bytes;
      counters_.evicted_bytes += chunk_bytes;
      locations_.erase(entry);
    }
  }
  slab->keys.clear();
  slab->checksums.clear();
}

std::optional<ChunkView> ChunkStore::find_chunk(const ChunkKey& key) {
  const auto entry = locations_.find(key);
  if (entry == locations_.end()) {
    return std::nullopt;
  }
  const auto& [slab, first_page_index, page_mask] = entry->second;
  slabs_.splice(slabs_.end(), slabs_, slab);
  const std::size_t page_count = std::popcount(page_mask);
  return ChunkView{
      page_mask, std::as_bytes(std::span(slab->checksums).subspan(first_page_index, page_count)),
      slab->memory->get_bytes().subspan(first_page_index * kPageSize, page_count * kPageSize)};
}

void ChunkStore::erase_lost_chunk(const ChunkKey& key) {
  if (const auto entry = locations_.extract(key)) {
    mark_rare_branch("node_cache.lost_chunk");
    counters_.cached_bytes -= std::popcount(entry.mapped().page_mask) * kPageSize;
    ++counters_.lost_chunk_count;
  }
}

}  // namespace ramvol
