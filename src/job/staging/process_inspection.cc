#include "job/staging/process_inspection.h"

#include <fmt/format.h>

#include "os/mount_users.h"

namespace ramvol {

std::future<bool> start_writable_file_search(std::vector<pid_t> process_ids, dev_t device) {
  if (process_ids.empty()) {
    std::promise<bool> result;
    result.set_value(false);
    return result.get_future();
  }
  return start_inspection([process_ids = std::move(process_ids), device] {
    return std::ranges::any_of(process_ids, [device](pid_t id) {
      return has_writable_file(fmt::format("/proc/{}", id), device);
    });
  });
}

}  // namespace ramvol
