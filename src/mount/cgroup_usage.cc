#include "mount/cgroup_usage.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>

#include "anchor/host_checks.h"

namespace ramvol {

// The first read allocates the file's buffer in the kernel.
CgroupUsage::CgroupUsage() {
  const HostSettings settings = read_host_settings();
  statistics_.reset(open(settings.memory_statistics_path.c_str(), O_RDONLY | O_CLOEXEC));
  limit_bytes_ = settings.memory_limit_bytes;
  std::ignore = can_charge(0);
}

bool CgroupUsage::can_charge(std::uint64_t byte_count) const {
  std::array<char, 4096> text{'\n'};
  std::ignore = pread(statistics_.get(), &text[1], text.size() - 2, 0);
  const bool is_version_1 = std::strstr(text.data(), "\ntotal_rss ") != nullptr;
  const auto read_field = [&](const char* version_2_name,
                              const char* version_1_name) -> std::uint64_t {
    const std::string prefix = fmt::format("\n{} ", is_version_1 ? version_1_name : version_2_name);
    const char* line = std::strstr(text.data(), prefix.c_str());
    return line != nullptr ? std::strtoull(line + prefix.size(), nullptr, 10) : limit_bytes_;
  };
  const std::uint64_t dirty_bytes =
      read_field("file_dirty", "total_dirty") + read_field("file_writeback", "total_writeback");
  const std::uint64_t anonymous_bytes =
      read_field("anon", "total_rss") + read_field("shmem", "total_shmem");
  return dirty_bytes <= limit_bytes_ / kDirtyPageLimitDivisor &&
         dirty_bytes + anonymous_bytes + byte_count <= limit_bytes_;
}

}  // namespace ramvol
