// Zeroed memory for one simulated segment.
#pragma once

#include "base/bytes.h"

namespace ramvol::sim {

// Mappings are reused across simulations, because page faults would dominate the cost of a seed.
//
// Only the tables and the first GiB of pages are mapped, since 1,000 segments of 265 GB exceed the
// address space. Pages are first used in address order, and a guard page ends the mapping.
class SegmentMemory {
 public:
  explicit SegmentMemory(std::size_t segment_bytes);
  ~SegmentMemory();
  SegmentMemory(const SegmentMemory&) = delete;
  SegmentMemory& operator=(const SegmentMemory&) = delete;

  [[nodiscard]] MutableBytes get_bytes() const { return bytes_; }

 private:
  MutableBytes bytes_;
};

}  // namespace ramvol::sim
