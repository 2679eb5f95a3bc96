#include "job/dirty_page_limit.h"

#include <fstream>

#include "os/cgroup_usage.h"
#include "os/host_settings.h"

namespace ramvol {

void limit_dirty_pages(const std::string& device) {
  const std::string path =
      "/sys/class/bdi/" + device + (device.starts_with("0:") ? "" : "-fuseblk") + "/max_bytes";
  const std::uint64_t max_bytes = read_host_settings().memory_limit_bytes / kDirtyPageLimitDivisor;
  if (std::uint64_t current_bytes = 0;
      std::ifstream(path) >> current_bytes && current_bytes > max_bytes) {
    std::ofstream(path) << max_bytes;
  }
}

}  // namespace ramvol
