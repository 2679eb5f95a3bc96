#include "ramvold/slab_pool.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/thread.h"
#include "net/boot_clock.h"
#include "ramvol/volume_io.h"

namespace ramvol {
namespace {

// One mapping serves many slabs, because mmap() waits for the page faults of the other threads.
constexpr std::size_t kArenaSlabCount = 512;
constexpr std::size_t kMaxSpareSlabCount = 16;
// In a virtual machine whose host allocates memory on first touch, each populates 0.3 GB/s.
constexpr std::size_t kMaxSlabThreadCount = 4;
// Holds what several mounts have in flight, so a chunk is rarely evicted before its reply.
constexpr std::size_t kMinSlabCountForEviction = 32;
// Without threads a larger cache grows by 100 MB/s, and a fault of 7 ms delays few writes.
constexpr Duration kMinPopulationInterval = 20ms;

}  // namespace

class SlabPool::Slab final : public SlabMemory {
 public:
  Slab(SlabPool& pool, std::byte* address) : pool_(pool), address_(address) {}
  ~Slab() override { pool_.release_slab(address_); }
  Slab(const Slab&) = delete;
  Slab& operator=(const Slab&) = delete;

  MutableBytes get_bytes() override { return {address_, kCacheSlabBytes}; }
  void allow_reclaim() override { madvise(address_, kCacheSlabBytes, MADV_FREE); }

 private:
  SlabPool& pool_;
  std::byte* address_;
};

SlabPool::~SlabPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
}

void SlabPool::map_arena() {
  constexpr std::size_t kArenaBytes = kArenaSlabCount * kCacheSlabBytes;
  std::size_t mapped_bytes = kArenaBytes + kCacheSlabBytes;  // A huge page must be aligned.
  void* address = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) {
    return;
  }
  for (const int advice : {MADV_HUGEPAGE, MADV_DONTDUMP, MADV_DONTFORK}) {
    madvise(address, mapped_bytes, advice);
  }
  auto* start =
      static_cast<std::byte*>(std::align(kCacheSlabBytes, kArenaBytes, address, mapped_bytes));
  for (std::size_t index = 0; index < kArenaSlabCount; ++index) {
    unpopulated_slabs_.push_back(start + index * kCacheSlabBytes);
  }
}

// Each call adds two spare slabs, so a small cache has few. Without a populated one, only a small
// cache takes the page fault itself. A larger one evicts instead, and so grows only as fast as the
// threads can populate.
std::unique_ptr<SlabMemory> SlabPool::allocate_slab() {
  const std::scoped_lock lock(mutex_);
  if (unpopulated_slabs_.size() <= kMaxSpareSlabCount) {
    map_arena();
  }
  if (unpopulated_slabs_.size() <= kMaxSpareSlabCount) {
    return nullptr;
  }
  const bool has_spare = !populated_slabs_.empty();
  spare_count_ -= has_spare ? 1 : 0;
  const std::size_t added_count = std::min<std::size_t>(2, kMaxSpareSlabCount - spare_count_);
  spare_count_ += added_count;
  due_count_ += added_count;
  if (!has_spare && allows_threads_ && threads_.size() < kMaxSlabThreadCount) {
    if (Result<std::jthread> thread = start_thread("ramvol-slabs", [this] { run_thread(); })) {
      threads_.push_back(std::move(*thread));
    }
  }
  condition_.notify_all();
  if (!has_spare && !may_populate_in_caller()) {
    return nullptr;
  }
  std::vector<std::byte*>& slabs = has_spare ? populated_slabs_ : unpopulated_slabs_;
  auto slab = std::make_unique<Slab>(*this, slabs.back());
  slabs.pop_back();
  ++used_count_;
  return slab;
}

bool SlabPool::may_populate_in_caller() {
  if (used_count_ < kMinSlabCountForEviction) {
    return true;
  }
  const Time now = read_boot_clock();
  if (allows_threads_ || now < next_population_time_) {
    return false;
  }
  next_population_time_ = now + kMinPopulationInterval;
  return true;
}

void SlabPool::release_slab(std::byte* address) {
  madvise(address, kCacheSlabBytes, MADV_DONTNEED);
  const std::scoped_lock lock(mutex_);
  unpopulated_slabs_.push_back(address);
  --used_count_;
}

// Unlike MADV_POPULATE_WRITE, a plain page fault does not hold the lock of the whole address space
// on Linux 6.4 and later.
void SlabPool::run_thread() {
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return is_stopping_ || due_count_ > 0; });
    if (is_stopping_) {
      return;
    }
    --due_count_;
    std::byte* address = unpopulated_slabs_.back();
    unpopulated_slabs_.pop_back();
    lock.unlock();
    for (std::size_t offset = 0; offset < kCacheSlabBytes; offset += kPageSize) {
      *static_cast<volatile std::byte*>(address + offset) = std::byte{};
    }
    madvise(address, kCacheSlabBytes, MADV_FREE);
    lock.lock();
    populated_slabs_.push_back(address);
  }
}

}  // namespace ramvol
