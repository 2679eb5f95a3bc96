#include "os/host_settings.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <fstream>

namespace ramvol {
namespace {

namespace fs = std::filesystem;

// Returns the numbers in the files `file_name` of `cgroup` and of its ancestors.
std::vector<MemoryLimit> read_cgroup_limits(const fs::path& hierarchy, fs::path cgroup,
                                            const char* file_name) {
  std::vector<MemoryLimit> limits;
  for (;; cgroup = cgroup.parent_path()) {
    if (std::uint64_t value = 0;
        std::ifstream(hierarchy / cgroup.relative_path() / file_name) >> value) {
      limits.push_back({cgroup, value});
    }
    if (!cgroup.has_relative_path()) {
      return limits;
    }
  }
}

// In version 1, this also covers the ancestors that a container cannot see.
std::uint64_t read_hierarchical_limit(const fs::path& directory) {
  std::ifstream statistics(directory / "memory.stat");
  std::string name;
  for (std::uint64_t value = 0; statistics >> name >> value;) {
    if (name == "hierarchical_memory_limit") {
      return value;
    }
  }
  return UINT64_MAX;
}

struct CgroupMembership {
  fs::path cgroup = "/";
  bool is_version_1 = false;
};

// The memory controller belongs to version 2 unless a hierarchy of version 1 has it.
CgroupMembership read_membership(const fs::path& process_directory) {
  CgroupMembership membership;
  std::ifstream file(process_directory / "cgroup");
  for (std::string line; std::getline(file, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (line.starts_with("0::")) {
      membership.cgroup = fields.back();
    } else if (fields.size() == 3 && absl::StrContains(fields[1], "memory")) {
      return {fields.back(), true};
    }
  }
  return membership;
}

void apply_cgroup_limits(const fs::path& root, HostSettings& settings) {
  const fs::path hierarchy = root / "sys/fs/cgroup";
  const auto [cgroup, is_version_1] = read_membership(root / "proc/self");
  std::vector<MemoryLimit>& limits = settings.memory_limits;
  if (is_version_1) {
    limits = read_cgroup_limits(hierarchy / "memory", cgroup, "memory.limit_in_bytes");
    limits.push_back({"/", read_hierarchical_limit(hierarchy / "memory")});
  } else {
    limits = read_cgroup_limits(hierarchy, cgroup, "memory.max");
    for (const MemoryLimit& limit : read_cgroup_limits(hierarchy, cgroup, "memory.high")) {
      settings.memory_high_bytes = std::min(settings.memory_high_bytes, limit.limit_bytes);
    }
    for (const MemoryLimit& limit : read_cgroup_limits(hierarchy, cgroup, "memory.swap.max")) {
      settings.swap_limit_bytes = std::min(settings.swap_limit_bytes, limit.limit_bytes);
    }
  }
  limits.push_back({.limit_bytes = settings.memory_limit_bytes});
  const MemoryLimit lowest_limit = std::ranges::min(limits, {}, &MemoryLimit::limit_bytes);
  settings.memory_limit_bytes = lowest_limit.limit_bytes;
  settings.memory_statistics_path = hierarchy / (is_version_1 ? "memory" : "") /
                                    lowest_limit.cgroup.relative_path() / "memory.stat";
}

}  // namespace

fs::path read_memory_cgroup(const fs::path& process_directory) {
  return read_membership(process_directory).cgroup;
}

HostSettings read_host_settings(const fs::path& root) {
  struct sysinfo system{};
  sysinfo(&system);
  rlimit lock_limit{};
  getrlimit(RLIMIT_MEMLOCK, &lock_limit);
  std::string huge_page_modes;
  std::getline(std::ifstream(root / "sys/kernel/mm/transparent_hugepage/shmem_enabled"),
               huge_page_modes);
  HostSettings settings{.memory_limit_bytes = system.totalram * system.mem_unit,
                        .swap_limit_bytes = system.totalswap * system.mem_unit,
                        .lock_limit_bytes = lock_limit.rlim_max,
                        .has_huge_pages = !huge_page_modes.empty() &&
                                          !absl::StrContains(huge_page_modes, "[deny]") &&
                                          prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 0};
  apply_cgroup_limits(root, settings);
  return settings;
}

}  // namespace ramvol
