// Measures the unreclaimable memory of the cgroup that limits the memory of this process.
#pragma once

#include <cstdint>

#include "base/file_descriptor.h"

namespace ramvol {

// Dirty pages up to the memory limit divided by this leave a reclaim other pages to free.
inline constexpr std::uint64_t kDirtyPageLimitDivisor = 8;

class CgroupUsage {
 public:
  CgroupUsage();

  // Returns whether few pages are dirty or under write-back, and `byte_count` can be charged
  // without them. Is false if that is unknown. Charges no memory to the cgroup.
  [[nodiscard]] bool can_charge(std::uint64_t byte_count) const;

 private:
  FileDescriptor statistics_;
  std::uint64_t limit_bytes_ = 0;
};

}  // namespace ramvol
