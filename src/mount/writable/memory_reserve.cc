#include "mount/writable/memory_reserve.h"

#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <sstream>
#include <utility>
#include <vector>

#include "os/host_settings.h"

namespace ramvol {
namespace {

constexpr std::size_t kAwaitIntervalBytes = 1 * kMiB;
constexpr std::size_t kMaxAwaitedBytes = 4 * kMiB;
// For those pages and their copies, and for the metadata of some ten thousand new files.
constexpr std::size_t kBaseHeapBytes = 20 * kMiB;
constexpr Duration kRefillInterval = 1s;

// The mounts of one process share its thread and its heap.
std::vector<const MemoryReserve*>& get_reserving_mounts() {
  static std::vector<const MemoryReserve*> mounts;
  return mounts;
}

Time next_refill_time{};

// Makes `free_bytes` of the heap free, unless it first grows by `max_growth_bytes`.
void extend_heap(std::size_t free_bytes, std::uint64_t max_growth_bytes) {
  const char* initial_end = static_cast<const char*>(sbrk(0));
  for (std::size_t length = 0;
       length < free_bytes &&
       std::cmp_less(static_cast<const char*>(sbrk(0)) - initial_end, max_growth_bytes);) {
    length = std::min<std::size_t>(length + kMiB, free_bytes);
    // The volatile keeps the compiler from removing the pair.
    void* volatile free_space = std::malloc(length);
    std::free(free_space);
  }
}

void populate_heap() {
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.ends_with("[heap]")) {
      void* start = nullptr;
      void* end = nullptr;
      char separator = 0;
      std::istringstream(line) >> start >> separator >> end;
      madvise(start, static_cast<char*>(end) - static_cast<char*>(start), MADV_POPULATE_WRITE);
    }
  }
}

}  // namespace

std::optional<std::size_t> MemoryReserve::select_cache_bytes() {
  struct sysinfo system{};
  sysinfo(&system);
  const std::size_t limit_bytes = read_host_settings().memory_limit_bytes;
  if (limit_bytes >= system.totalram * system.mem_unit) {
    return std::nullopt;
  }
  return std::clamp<std::size_t>(limit_bytes / 128, 4 * kMiB, 32 * kMiB);
}

MemoryReserve::MemoryReserve(FileSystem& file_system, std::function<bool()> may_have_dirty_pages,
                             std::size_t cache_bytes)
    : file_system_(file_system),
      may_have_dirty_pages_(std::move(may_have_dirty_pages)),
      heap_bytes_(kBaseHeapBytes + cache_bytes) {
  get_reserving_mounts().push_back(this);
  // Every allocation of this thread comes from the heap, which never shrinks.
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, INT_MAX);
  // With CAP_SYS_RESOURCE, no reclaim by this thread waits for a write-back. A job must not inherit
  // that, because the wait is what throttles it.
  prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0);
  // After a fork the heap is copied on write, so it is populated again.
  pthread_atfork(
      nullptr, [] { next_refill_time = {}; }, [] { prctl(PR_SET_IO_FLUSHER, 0, 0, 0, 0); });
}

MemoryReserve::~MemoryReserve() { std::erase(get_reserving_mounts(), this); }

void MemoryReserve::record_write_back(std::size_t length) {
  unawaited_bytes_ += length;
  if (unawaited_bytes_ >= kAwaitIntervalBytes) {
    const std::size_t byte_count = std::exchange(unawaited_bytes_, 0);
    awaited_bytes_ += byte_count;
    file_system_.await_changes(
        [this, byte_count](const Result<void>& /*result*/) { awaited_bytes_ -= byte_count; });
  }
}

bool MemoryReserve::is_exhausted() const { return awaited_bytes_ >= kMaxAwaitedBytes; }

void MemoryReserve::refill_reserve(EventLoop& loop) {
  const Time now = loop.get_time();
  const auto& mounts = get_reserving_mounts();
  if (now < next_refill_time || !file_system_.check_failure()) {
    return;
  }
  next_refill_time = now + kRefillInterval;
  const CgroupUsage::Sample usage = cgroup_usage_.read_sample();
  if (std::ranges::any_of(mounts,
                          [](const auto* reserve) { return reserve->may_have_dirty_pages_(); }) &&
      (!usage.has_few_dirty_pages || usage.spare_bytes == 0)) {
    return;
  }
  extend_heap(heap_bytes_ * mounts.size(), usage.spare_bytes);
  populate_heap();
  loop.populate_output_rings();
}

}  // namespace ramvol
