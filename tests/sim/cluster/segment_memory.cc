#include "sim/cluster/segment_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "base/segment_limits.h"
#include "ramvol/volume_io.h"
#include "segment/segment_hooks.h"

namespace ramvol::sim {
namespace {

constexpr std::size_t kMaxFreeMappingCount = 32;

std::vector<MutableBytes> free_mappings;  // All zero, and of kMinSegmentBytes.

// The tables take less than 8 bytes for each page. Excludes the guard page.
std::size_t get_mapped_bytes(std::size_t segment_bytes) {
  const std::size_t table_bytes = segment_bytes / kPageSize * 8;
  return divide_rounding_up(std::min(segment_bytes, table_bytes + kGiB), kPageSize) * kPageSize;
}

}  // namespace

SegmentMemory::SegmentMemory(std::size_t segment_bytes) {
  if (segment_bytes == kMinSegmentBytes && !free_mappings.empty()) {
    bytes_ = free_mappings.back();
    free_mappings.pop_back();
    return;
  }
  const std::size_t mapped_bytes = get_mapped_bytes(segment_bytes);
  void* address = mmap(nullptr, mapped_bytes + kPageSize, PROT_NONE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  RAMVOL_CHECK(
      address != MAP_FAILED && mprotect(address, mapped_bytes, PROT_READ | PROT_WRITE) == 0,
      "cannot map segment_bytes={}", segment_bytes);
  bytes_ = {static_cast<std::byte*>(address), segment_bytes};
}

SegmentMemory::~SegmentMemory() {
  if (bytes_.size() != kMinSegmentBytes || free_mappings.size() == kMaxFreeMappingCount) {
    munmap(bytes_.data(), get_mapped_bytes(bytes_.size()) + kPageSize);
    return;
  }
  // Zeroes the resident pages and discards the others, which may have been swapped out.
  std::vector<unsigned char> is_resident(bytes_.size() / kPageSize);
  RAMVOL_CHECK(mincore(bytes_.data(), bytes_.size(), is_resident.data()) == 0);
  for (auto first = is_resident.begin(); first != is_resident.end();) {
    const auto last = std::find(first, is_resident.end(), *first ^ 1);
    const MutableBytes run =
        bytes_.subspan((first - is_resident.begin()) * kPageSize, (last - first) * kPageSize);
    if (*first != 0) {
      std::memset(run.data(), 0, run.size());
    } else {
      madvise(run.data(), run.size(), MADV_DONTNEED);
    }
    first = last;
  }
  free_mappings.push_back(bytes_);
}

}  // namespace ramvol::sim
