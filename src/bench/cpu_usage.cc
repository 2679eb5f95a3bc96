#include "bench/cpu_usage.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

namespace ramvol::bench {
namespace {

// Indexes of the fields of /proc/PID/stat that follow the program name. See proc(5).
constexpr std::size_t kParentPidIndex = 1;
constexpr std::size_t kFirstTimeIndex = 11;  // utime, stime, cutime, cstime.
constexpr std::size_t kTimeFieldCount = 4;

std::int64_t parse_integer(const std::string& text) {
  std::int64_t value = 0;
  return absl::SimpleAtoi(text, &value) ? value : 0;
}

// Returns 0 unless the process is an anchor or the child of one.
std::int64_t read_node_ticks(const std::filesystem::path& process_directory,
                             const std::set<pid_t>& anchor_pids) {
  const auto pid = static_cast<pid_t>(parse_integer(process_directory.filename()));
  std::string line;
  if (pid == 0 || !std::getline(std::ifstream(process_directory / "stat"), line)) {
    return 0;
  }
  const std::vector<std::string> fields =
      absl::StrSplit(line.substr(line.rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() < kFirstTimeIndex + kTimeFieldCount ||
      (!anchor_pids.contains(pid) &&
       !anchor_pids.contains(static_cast<pid_t>(parse_integer(fields[kParentPidIndex]))))) {
    return 0;
  }
  std::int64_t tick_count = 0;
  for (std::size_t index = 0; index < kTimeFieldCount; ++index) {
    tick_count += parse_integer(fields[kFirstTimeIndex + index]);
  }
  return tick_count;
}

}  // namespace

CpuUsage read_cpu_usage(const std::set<pid_t>& anchor_pids) {
  timespec client_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &client_time);
  std::int64_t tick_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    tick_count += read_node_ticks(entry.path(), anchor_pids);
  }
  return {.client = std::chrono::seconds(client_time.tv_sec) + Duration(client_time.tv_nsec),
          .nodes = tick_count * (Duration(1s) / sysconf(_SC_CLK_TCK))};
}

}  // namespace ramvol::bench
