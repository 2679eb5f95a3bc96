#include "os/thread_status.h"

#include <fmt/format.h>

#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <optional>
#include <string>
#include <string_view>

#include "os/mount_users.h"
#include "os/process_status.h"

namespace ramvol {
namespace {

std::uint64_t read_signal_set(pid_t thread_id, std::string_view name) {
  return std::strtoull(read_status_field(thread_id, name).value_or("").c_str(), nullptr, 16);
}

}  // namespace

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

// A fatal signal adds SIGKILL to the set of each thread, and itself stays in that of the process. A
// thread takes its SIGKILL before it exits, and releases its memory before it closes its files.
bool is_thread_killed(pid_t thread_id) {
  if (read_status_field(thread_id, "VmSize:")) {
    return (read_signal_set(thread_id, "SigPnd:") & get_signal_mask(SIGKILL)) != 0;
  }
  constexpr std::uint64_t kTerminatingSignals = get_signal_mask(SIGHUP) | get_signal_mask(SIGINT) |
                                                get_signal_mask(SIGKILL) | get_signal_mask(SIGTERM);
  return (read_signal_set(thread_id, "ShdPnd:") & kTerminatingSignals &
          ~read_signal_set(thread_id, "SigBlk:") & ~read_signal_set(thread_id, "SigCgt:")) != 0;
}

}  // namespace ramvol
