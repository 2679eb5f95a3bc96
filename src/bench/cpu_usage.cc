#include "bench/cpu_usage.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <map>
#include <string>

#include "os/process_stat.h"

namespace ramvol::bench {
namespace {

std::int64_t parse_integer(const std::string& text) {
  std::int64_t value = 0;
  return absl::SimpleAtoi(text, &value) ? value : 0;
}

struct ProcessUsage {
  pid_t parent_pid = 0;
  std::int64_t tick_count = 0;  // With that of the children that it has reaped.
};

std::map<pid_t, ProcessUsage> read_processes() {
  std::map<pid_t, ProcessUsage> processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const auto pid = static_cast<pid_t>(parse_integer(entry.path().filename()));
    const std::string line = pid == 0 ? "" : read_stat_file(entry.path());
    if (line.empty()) {
      continue;
    }
    ProcessUsage& process = processes[pid];
    process.parent_pid =
        static_cast<pid_t>(parse_stat_field(line, StatField::kParentId).value_or(0));
    for (const StatField field : {StatField::kUserTime, StatField::kSystemTime,
                                  StatField::kChildUserTime, StatField::kChildSystemTime}) {
      process.tick_count += parse_stat_field(line, field).value_or(0);
    }
  }
  return processes;
}

}  // namespace

CpuUsage read_cpu_usage(const std::set<pid_t>& anchor_pids) {
  timespec client_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &client_time);
  std::int64_t tick_count = 0;
  const std::map<pid_t, ProcessUsage> processes = read_processes();
  for (const auto& [pid, process] : processes) {
    // A daemon is the child of an anchor, and has children of its own.
    const auto parent = processes.find(process.parent_pid);
    if (anchor_pids.contains(pid) || anchor_pids.contains(process.parent_pid) ||
        (parent != processes.end() && anchor_pids.contains(parent->second.parent_pid))) {
      tick_count += process.tick_count;
    }
  }
  return {.client = std::chrono::seconds(client_time.tv_sec) + Duration(client_time.tv_nsec),
          .nodes = tick_count * (Duration(1s) / sysconf(_SC_CLK_TCK))};
}

}  // namespace ramvol::bench
