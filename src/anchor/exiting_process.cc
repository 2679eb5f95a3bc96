#include "anchor/exiting_process.h"

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <vector>

#include "os/process_stat.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

std::optional<int> read_thread_exit_status(const fs::path& thread_directory) {
  constexpr std::int64_t kExitingFlag = 4;  // PF_EXITING.
  const std::string text = read_stat_file(thread_directory);
  if (parse_stat_field(text, StatField::kParentId) != getpid() ||
      (parse_stat_field(text, StatField::kFlags).value_or(0) & kExitingFlag) == 0 ||
      parse_stat_field(text, StatField::kVirtualBytes) != 0) {
    return std::nullopt;
  }
  return static_cast<int>(parse_stat_field(text, StatField::kExitStatus).value_or(0));
}

std::vector<fs::path> list_threads(pid_t pid) {
  std::vector<fs::path> threads;
  std::error_code error;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", pid), error), end;
       !error && thread != end; thread.increment(error)) {
    threads.push_back(thread->path());
  }
  return error ? std::vector<fs::path>() : threads;
}

}  // namespace

// A thread could start another before it exits, or hide one from the listing by its exit. So the
// list must be the same afterwards.
std::optional<int> read_pending_exit_status(pid_t child_pid) {
  std::error_code error;
  if (fs::read_symlink("/proc/self", error) != std::to_string(getpid())) {
    return std::nullopt;
  }
  const std::vector<fs::path> threads = list_threads(child_pid);
  std::optional<int> status;
  for (const fs::path& thread : threads) {
    const std::optional<int> thread_status = read_thread_exit_status(thread);
    if (!thread_status) {
      return std::nullopt;
    }
    status = status.value_or(*thread_status);
  }
  return list_threads(child_pid) == threads ? status : std::nullopt;
}

}  // namespace ramvol
