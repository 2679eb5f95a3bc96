// The daemon's mapping of the segment, managed in chunks of one huge page. No method changes the
// content, so any of them may run on another thread while the event loop uses the memory.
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

class SegmentMapping {
 public:
  // Touches no page. The size of `segment` must be a multiple of kHugePageBytes.
  static Result<std::unique_ptr<SegmentMapping>> create(FileDescriptor segment);
  ~SegmentMapping();

  [[nodiscard]] MutableBytes get_memory() const { return memory_; }
  [[nodiscard]] std::size_t get_chunk_count() const;

  // Keeps each page in RAM from its first use on. Fails if RLIMIT_MEMLOCK is too low.
  [[nodiscard]] Result<void> lock_on_fault() const;

  // Backs a chunk with a huge page and maps it. SIGKILL waits for this call, so it takes one chunk.
  [[nodiscard]] Result<void> collapse_chunk(ChunkIndex chunk) const;
  // Fills the holes of a chunk with small pages, and maps them.
  void populate_chunk(ChunkIndex chunk) const;
  // Drops the page table entries of a chunk. Its pages stay in the segment.
  void unmap_chunk(ChunkIndex chunk) const;

  // Returns the chunks below `end` that have no hole, so that collapsing them takes no memory.
  [[nodiscard]] std::vector<ChunkIndex> find_full_chunks(ChunkIndex end) const;

  // Returns the bytes of shared memory and files that this process has in its page tables.
  static std::size_t get_mapped_bytes();

 private:
  SegmentMapping(FileDescriptor segment, MutableBytes reservation, MutableBytes memory);

  [[nodiscard]] std::byte* get_chunk_address(ChunkIndex chunk) const;

  FileDescriptor segment_;
  MutableBytes reservation_;
  MutableBytes memory_;
};

}  // namespace ramvol
