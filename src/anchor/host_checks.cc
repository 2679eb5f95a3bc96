#include "anchor/host_checks.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/units.h"

namespace ramvol {

Result<void> check_memory_limit(const HostSettings& settings, std::uint64_t segment_bytes) {
  if (settings.memory_limit_bytes < segment_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "memory_limit={} is below segment_size={}, so the kernel may kill this node "
                      "as it fills; lower segment_size, or raise the RAM or the cgroup's limit",
                      format_size(settings.memory_limit_bytes), format_size(segment_bytes));
  }
  return {};
}

std::vector<std::string> check_host(const HostSettings& settings, std::uint64_t segment_bytes) {
  std::vector<std::string> warnings;
  if (const Result<void> result = check_memory_limit(settings, segment_bytes); !result) {
    warnings.push_back(result.error().message);
  }
  if (settings.swap_limit_bytes > 0 && settings.lock_limit_bytes < segment_bytes) {
    warnings.push_back(fmt::format(
        "swap is enabled and RLIMIT_MEMLOCK={} is below segment_size={}, so volume data may be "
        "written to disk and become slow; disable swap or raise the limit",
        format_size(settings.lock_limit_bytes), format_size(segment_bytes)));
  }
  if (!settings.has_huge_pages) {
    warnings.emplace_back(
        "transparent huge pages are unavailable, so first accesses are slower; check "
        "/sys/kernel/mm/transparent_hugepage/shmem_enabled");
  }
  return warnings;
}

}  // namespace ramvol
