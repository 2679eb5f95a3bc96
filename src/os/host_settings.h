// The memory limits and huge page settings that apply to this process.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace ramvol {

struct MemoryLimit {
  std::filesystem::path cgroup;  // It covers the processes at or below this. Empty: the RAM.
  std::uint64_t limit_bytes = 0;
};

struct HostSettings {
  std::uint64_t memory_limit_bytes = 0;  // The RAM, or the lowest limit of the process's cgroups.
  std::uint64_t swap_limit_bytes = 0;    // Likewise for the swap space.
  std::uint64_t lock_limit_bytes = 0;    // The hard RLIMIT_MEMLOCK.
  std::uint64_t memory_high_bytes = UINT64_MAX;  // The lowest memory.high of its cgroups.
  bool has_huge_pages = false;
  std::vector<MemoryLimit> memory_limits;        // Each of those that give memory_limit_bytes.
  std::filesystem::path memory_statistics_path;  // The memory.stat of the lowest limit's cgroup.
};

// `root` is the directory that contains proc and sys. A missing cgroup file is no limit.
HostSettings read_host_settings(const std::filesystem::path& root = "/");

// `process_directory` is /proc/PID. Returns the cgroup that limits the memory of that process.
std::filesystem::path read_memory_cgroup(const std::filesystem::path& process_directory);

}  // namespace ramvol
