#include "mount/thread_status.h"

#include <fmt/format.h>

#include <fstream>
#include <optional>
#include <string>
#include <string_view>

#include "base/process_stat.h"
#include "mount/mount_users.h"

namespace ramvol {
namespace {

// Returns nothing if the line is absent, or the thread is not visible.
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

}  // namespace

bool may_be_exiting(pid_t thread_id) { return !read_status_field(thread_id, "VmSize:"); }

// execve() takes its lock only after the other threads of the process have exited.
bool is_exiting_by_signal(pid_t thread_id) {
  constexpr std::int64_t kSignaledFlag = 0x400;  // PF_SIGNALED.
  if (!read_status_field(thread_id, "Pid:") || !may_be_exiting(thread_id)) {
    return false;
  }
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/stat", thread_id));
  std::string text;
  std::getline(file, text, '\0');
  return (parse_stat_field(text, StatField::kFlags).value_or(0) & kSignaledFlag) != 0;
}

}  // namespace ramvol
