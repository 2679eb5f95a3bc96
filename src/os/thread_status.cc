#include "os/thread_status.h"

#include <fmt/format.h>

#include <fstream>
#include <optional>
#include <string>
#include <string_view>

#include "os/mount_users.h"

namespace ramvol {

std::optional<std::string> read_status_field(pid_t thread_id, std::string_view name) {
  if (thread_id == 0 || !is_proc_of_own_namespace()) {
    return std::nullopt;
  }
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/status", thread_id));
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(name)) {
      return line.substr(name.size());
    }
  }
  return std::nullopt;
}

bool is_thread_blocked(pid_t thread_id) {
  return !read_status_field(thread_id, "State:\t").value_or("").starts_with('R');
}

}  // namespace ramvol
