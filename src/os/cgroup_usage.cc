#include "os/cgroup_usage.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>

#include "os/host_settings.h"

namespace ramvol {

// The first read allocates the file's buffer in the kernel.
CgroupUsage::CgroupUsage(const std::filesystem::path& root) {
  const HostSettings settings = read_host_settings(root);
  statistics_.reset(open(settings.memory_statistics_path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto directory = settings.memory_statistics_path.parent_path();
  kernel_usage_.reset(
      open((directory / "memory.kmem.usage_in_bytes").c_str(), O_RDONLY | O_CLOEXEC));
  limit_bytes_ = settings.memory_limit_bytes;
  std::ignore = read_sample();
}

CgroupUsage::Sample CgroupUsage::read_sample() const {
  std::array<char, 4096> text{'\n'};
  std::ignore = pread(statistics_.get(), &text[1], text.size() - 2, 0);
  std::array<char, 32> kernel_text{};
  std::ignore = pread(kernel_usage_.get(), kernel_text.data(), kernel_text.size() - 1, 0);
  bool has_all_fields = true;
  const bool is_version_1 = std::strstr(text.data(), "\ntotal_rss ") != nullptr;
  const auto read_field = [&](const char* version_2_name,
                              const char* version_1_name) -> std::uint64_t {
    const std::string prefix = fmt::format("\n{} ", is_version_1 ? version_1_name : version_2_name);
    const char* line = std::strstr(text.data(), prefix.c_str());
    has_all_fields &= line != nullptr;
    return line != nullptr ? std::strtoull(line + prefix.size(), nullptr, 10) : 0;
  };
  const std::uint64_t dirty_bytes =
      read_field("file_dirty", "total_dirty") + read_field("file_writeback", "total_writeback");
  const std::uint64_t anonymous_bytes =
      read_field("anon", "total_rss") + read_field("shmem", "total_shmem");
  const std::uint64_t kernel_bytes =
      is_version_1 ? std::strtoull(kernel_text.data(), nullptr, 10) : read_field("kernel", "");
  // Version 1 does not tell pipe buffers and page tables from dentries and inodes.
  const std::uint64_t unreclaimable_kernel_bytes =
      is_version_1 ? 0 : kernel_bytes - std::min(read_field("slab_reclaimable", ""), kernel_bytes);
  if (!has_all_fields) {
    return {};
  }
  const std::uint64_t max_dirty_bytes = limit_bytes_ / kDirtyPageLimitDivisor;
  // A reclaim frees the dentries and inodes beyond that share.
  const std::uint64_t needed_kernel_bytes =
      std::max(std::min(kernel_bytes, max_dirty_bytes), unreclaimable_kernel_bytes);
  const std::uint64_t needed_bytes =
      anonymous_bytes + needed_kernel_bytes + dirty_bytes + max_dirty_bytes;
  return {dirty_bytes <= max_dirty_bytes, limit_bytes_ - std::min(needed_bytes, limit_bytes_)};
}

}  // namespace ramvol
