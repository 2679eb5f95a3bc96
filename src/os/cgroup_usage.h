// Measures the unreclaimable memory of the cgroup that limits the memory of this process.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/file_descriptor.h"

namespace ramvol {

// Dirty pages up to the memory limit divided by this leave a reclaim other pages to free.
inline constexpr std::uint64_t kDirtyPageLimitDivisor = 8;

class CgroupUsage {
 public:
  // The defaults stand for an unknown usage.
  struct Sample {
    bool has_few_dirty_pages = false;  // Includes those under write-back.
    // What can be charged so that the limit divided by kDirtyPageLimitDivisor stays free or clean.
    std::uint64_t spare_bytes = UINT64_MAX;
  };

  // `root` is the directory that contains proc and sys.
  explicit CgroupUsage(const std::filesystem::path& root = "/");

  // Charges no memory to the cgroup.
  [[nodiscard]] Sample read_sample() const;

 private:
  FileDescriptor statistics_;
  FileDescriptor kernel_usage_;  // Only with version 1, whose statistics omit it.
  std::uint64_t limit_bytes_ = 0;
};

}  // namespace ramvol
