#include "ramvold/reclaimable_slab.h"

#include <sys/mman.h>

namespace ramvol {
namespace {

class ReclaimableSlab final : public SlabMemory {
 public:
  explicit ReclaimableSlab(std::byte* address) : address_(address) {}
  ~ReclaimableSlab() override { munmap(address_, kCacheSlabBytes); }
  ReclaimableSlab(const ReclaimableSlab&) = delete;
  ReclaimableSlab& operator=(const ReclaimableSlab&) = delete;

  MutableBytes get_bytes() override { return {address_, kCacheSlabBytes}; }
  void allow_reclaim() override { madvise(address_, kCacheSlabBytes, MADV_FREE); }

 private:
  std::byte* address_;
};

}  // namespace

// A slab is one huge page, which needs an aligned address. The aligned range is the highest one of
// a larger mapping, so it adjoins the previous slab, and the kernel merges their mappings.
std::unique_ptr<SlabMemory> allocate_reclaimable_slab() {
  constexpr std::size_t kMappedBytes = 2 * kCacheSlabBytes;
  void* address =
      mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return nullptr;
  }
  auto* start = static_cast<std::byte*>(address);
  const std::size_t tail_bytes = reinterpret_cast<std::uintptr_t>(start) % kCacheSlabBytes;
  std::byte* slab = start + kCacheSlabBytes - tail_bytes;
  munmap(start, slab - start);
  munmap(slab + kCacheSlabBytes, tail_bytes);
  for (const int advice : {MADV_HUGEPAGE, MADV_DONTDUMP, MADV_DONTFORK}) {
    madvise(slab, kCacheSlabBytes, advice);
  }
  return std::make_unique<ReclaimableSlab>(slab);
}

}  // namespace ramvol
