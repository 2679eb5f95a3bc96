#include "ramvold/segment_mapping.h"

#include <fcntl.h>
#include <linux/mman.h>  // MADV_COLLAPSE is absent from glibc 2.36.
#include <sys/mman.h>

#include <algorithm>

#include "anchor/options.h"
#include "base/error.h"
#include "ramvol/volume_io.h"

namespace ramvol {

Result<std::unique_ptr<SegmentMapping>> SegmentMapping::create(FileDescriptor segment,
                                                               int protection) {
  const auto size_bytes = static_cast<std::size_t>(lseek(segment.get(), 0, SEEK_END));
  // A huge page is mapped by one entry only at an address that is aligned like its offset.
  std::size_t reserved_bytes = size_bytes + kHugePageBytes;
  void* address = mmap(nullptr, reserved_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const MutableBytes reservation(static_cast<std::byte*>(address), reserved_bytes);
  if (address == MAP_FAILED ||
      mmap(std::align(kHugePageBytes, size_bytes, address, reserved_bytes), size_bytes, protection,
           MAP_SHARED | MAP_FIXED, segment.get(), 0) == MAP_FAILED ||
      madvise(address, size_bytes, MADV_DONTDUMP) != 0 ||
      madvise(address, size_bytes, MADV_DONTFORK) != 0) {
    return make_system_error(fmt::format("cannot map the segment of size_bytes={}", size_bytes));
  }
  mlock2(address, size_bytes, MLOCK_ONFAULT);  // The anchor warns if RLIMIT_MEMLOCK is too low.
  return std::unique_ptr<SegmentMapping>(new SegmentMapping(
      std::move(segment), reservation, {static_cast<std::byte*>(address), size_bytes}));
}

SegmentMapping::SegmentMapping(FileDescriptor segment, MutableBytes reservation,
                               MutableBytes memory)
    : segment_(std::move(segment)), reservation_(reservation), memory_(memory) {}

SegmentMapping::~SegmentMapping() { munmap(reservation_.data(), reservation_.size()); }

std::size_t SegmentMapping::get_chunk_count() const { return memory_.size() / kHugePageBytes; }

std::byte* SegmentMapping::get_chunk_address(ChunkIndex chunk) const {
  return memory_.data() + chunk * kHugePageBytes;
}

Result<void> SegmentMapping::collapse_chunks(ChunkRange range) const {
  std::byte* address = get_chunk_address(range.first);
  // MADV_COLLAPSE refuses a chunk that has no page at all.
  if (madvise(address, 1, MADV_POPULATE_READ) != 0 ||
      madvise(address, range.count * kHugePageBytes, MADV_COLLAPSE) != 0) {
    return make_system_error("madvise");
  }
  return {};
}

void SegmentMapping::populate_chunks(ChunkRange range) const {
  madvise(get_chunk_address(range.first), range.count * kHugePageBytes, MADV_POPULATE_READ);
}

bool SegmentMapping::replace_page(std::size_t offset) const {
  const auto position = static_cast<off_t>(offset);
  std::byte first_byte{};
  return fallocate(segment_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, position,
                   kPageSize) == 0 &&
         pread(segment_.get(), &first_byte, 1, position) == 1;
}

std::vector<ChunkRange> SegmentMapping::find_full_chunks(ChunkIndex end,
                                                         std::size_t max_range_length) const {
  std::vector<ChunkRange> ranges;
  off_t hole_offset = 0;
  while (static_cast<std::size_t>(hole_offset) < end * kHugePageBytes) {
    const off_t data_offset = lseek(segment_.get(), hole_offset, SEEK_DATA);
    if (data_offset < 0) {
      break;
    }
    hole_offset = lseek(segment_.get(), data_offset, SEEK_HOLE);
    const ChunkIndex extent_end = std::min<ChunkIndex>(end, hole_offset / kHugePageBytes);
    for (ChunkIndex chunk = divide_rounding_up(data_offset, kHugePageBytes); chunk < extent_end;
         chunk += max_range_length) {
      ranges.push_back({chunk, std::min(max_range_length, extent_end - chunk)});
    }
  }
  return ranges;
}

}  // namespace ramvol
