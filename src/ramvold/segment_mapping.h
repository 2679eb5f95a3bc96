// A mapping of the segment, managed in chunks of one huge page. No method changes readable
// content, so any of them may run while another thread or process uses the memory.
#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "ramvol/error.h"

namespace ramvol {

// An offset in the segment, divided by kHugePageBytes.
using ChunkIndex = std::size_t;

struct ChunkRange {
  ChunkIndex first = 0;
  std::size_t count = 1;

  bool operator==(const ChunkRange&) const = default;
};

class SegmentMapping {
 public:
  // `protection` is that of mmap(). The size of `segment` must be a multiple of kHugePageBytes.
  // Touches no page. If RLIMIT_MEMLOCK allows, each page is locked in RAM from its first use on.
  static Result<std::unique_ptr<SegmentMapping>> create(FileDescriptor segment, int protection);
  ~SegmentMapping();

  [[nodiscard]] MutableBytes get_memory() const { return memory_; }
  [[nodiscard]] std::size_t get_chunk_count() const;

  // Backs each chunk with a huge page and maps it. All but the first must have a page already.
  // Each call waits for work on every CPU, even if the chunks are already huge.
  [[nodiscard]] Result<void> collapse_chunks(ChunkRange range) const;
  // Fills the holes of the chunks with small pages, and maps them.
  void populate_chunks(ChunkRange range) const;

  // Replaces the poisoned page at `offset` with zeros. Returns false if it stays unreadable, as in
  // a huge page that the kernel cannot split. Async-signal-safe.
  [[nodiscard]] bool replace_page(std::size_t offset) const;

  // Returns the chunks below `end` that have no hole, so that collapsing them takes no memory.
  [[nodiscard]] std::vector<ChunkRange> find_full_chunks(ChunkIndex end,
                                                         std::size_t max_range_length) const;

 private:
  SegmentMapping(FileDescriptor segment, MutableBytes reservation, MutableBytes memory);

  [[nodiscard]] std::byte* get_chunk_address(ChunkIndex chunk) const;

  FileDescriptor segment_;
  MutableBytes reservation_;
  MutableBytes memory_;
};

}  // namespace ramvol
