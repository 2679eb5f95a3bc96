#include "cli/local_cluster_anchors.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <deque>
#include <fstream>
#include <map>

#include "anchor/node_resources.h"
#include "base/error.h"
#include "base/time.h"

namespace ramvol {
namespace {

using Clock = std::chrono::steady_clock;

// Each anchor that is starting or stopping takes one descriptor of this process.
constexpr std::size_t kMaxBatchSize = 128;
constexpr Duration kExitTimeout = 30s;

struct StartingAnchor {
  LocalNode* node;
  pid_t pid;
  FileDescriptor output;
};

std::vector<std::string> build_arguments(const LocalClusterDirectory& directory,
                                         const LocalNode& node, std::uint64_t segment_bytes,
                                         const std::vector<Address>& seed_addresses) {
  std::vector<std::string> arguments = {get_sibling_program_path("ramvol-anchor"),
                                        "--name=" + node.name,
                                        "--failure-domain=" + node.failure_domain,
                                        "--listen=" + format_address(node.address),
                                        fmt::format("--segment-size={}", segment_bytes),
                                        "--allow-overcommit",
                                        "--secret-file=" + directory.get_secret_path().string(),
                                        "--pid-file=" + directory.get_pid_path(node).string()};
  for (const Address& address : seed_addresses) {
    arguments.push_back("--seed=" + format_address(address));
  }
  return arguments;
}

// The child has its own session, and keeps no descriptor or directory of the caller.
Result<StartingAnchor> spawn_anchor(LocalNode& node, std::vector<std::string> arguments,
                                    const std::filesystem::path& log_path) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("pipe2");
  }
  StartingAnchor anchor{.node = &node, .output = FileDescriptor(pipe_ends[0])};
  const FileDescriptor write_end(pipe_ends[1]);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, write_end.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) {
    pointers.push_back(argument.data());
  }
  pointers.push_back(nullptr);
  const int status =
      posix_spawn(&anchor.pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (status != 0) {
    errno = status;
    return make_system_error(
        fmt::format("cannot start \"{}\" with log=\"{}\"", arguments[0], log_path.string()));
  }
  return anchor;
}

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    last_line = line;
  }
  return last_line;
}

// Reads "ready address=... incarnation=...". The anchor's progress timeout bounds the wait.
Result<std::string> wait_until_ready(const LocalClusterDirectory& directory,
                                     const StartingAnchor& anchor) {
  std::array<char, 256> line{};
  if (TEMP_FAILURE_RETRY(read(anchor.output.get(), line.data(), line.size() - 1)) <= 0) {
    waitpid(anchor.pid, nullptr, 0);  // Its error is logged by then.
    const std::filesystem::path log_path = directory.get_log_path(*anchor.node);
    return make_error(ErrorCode::kSystem, "node={} did not start; \"{}\" ends with: {}",
                      anchor.node->name, log_path.string(), read_last_line(log_path));
  }
  std::map<std::string, std::string> fields =
      absl::StrSplit(line.data() + std::strlen("ready "), absl::ByAnyChar(" =\n"));
  const Result<Address> address = resolve_address(fields["address"]);
  RAMVOL_RETURN_IF_ERROR(address);
  anchor.node->address = *address;
  return fields["incarnation"];
}

// glibc 2.36 declares its wrappers of the pidfd calls without C linkage.
bool send_signal(const FileDescriptor& process, int signal_number) {
  return syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0) == 0;
}

// Returns a pidfd, which is invalid if the node has no anchor.
FileDescriptor open_anchor_process(const std::filesystem::path& pid_path) {
  const pid_t pid = find_anchor_pid(pid_path);
  FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  // The anchor may have exited, and its pid been reused, before pidfd_open().
  return find_anchor_pid(pid_path) == pid ? std::move(process) : FileDescriptor();
}

bool wait_for_exit(const FileDescriptor& process, Clock::time_point deadline) {
  pollfd descriptor{.fd = process.get(), .events = POLLIN};
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  return poll(&descriptor, 1, static_cast<int>(std::max(timeout, 0ms).count())) > 0;
}

// On SIGTERM an anchor kills its daemon and waits for it, so its own exit means that both are gone.
Result<std::size_t> stop_batch(const LocalClusterDirectory& directory,
                               std::span<const LocalNode> nodes) {
  std::vector<FileDescriptor> processes;
  for (const LocalNode& node : nodes) {
    if (FileDescriptor process = open_anchor_process(directory.get_pid_path(node));
        process.is_valid()) {
      if (!send_signal(process, SIGTERM) && errno != ESRCH) {
        return make_system_error(fmt::format("cannot stop node={}", node.name));
      }
      send_signal(process, SIGCONT);
      processes.push_back(std::move(process));
    }
  }
  const Clock::time_point exit_deadline = Clock::now() + kExitTimeout;
  for (const FileDescriptor& process : processes) {
    if (!wait_for_exit(process, exit_deadline)) {
      send_signal(process, SIGKILL);
    }
  }
  return processes.size();
}

}  // namespace

Result<std::vector<std::string>> start_anchors(const LocalClusterDirectory& directory,
                                               std::span<LocalNode> nodes,
                                               std::uint64_t segment_bytes,
                                               const std::vector<Address>& seed_addresses) {
  std::vector<std::string> incarnations;
  std::deque<StartingAnchor> anchors;
  Result<void> result;
  // After a failure, the anchors already spawned are still awaited: only then do their pid files
  // name them.
  while (!anchors.empty() || (result && !nodes.empty())) {
    if (result && !nodes.empty() && anchors.size() < kMaxBatchSize) {
      LocalNode& node = nodes.front();
      nodes = nodes.subspan(1);
      result = spawn_anchor(node, build_arguments(directory, node, segment_bytes, seed_addresses),
                            directory.get_log_path(node))
                   .map([&](StartingAnchor&& anchor) { anchors.push_back(std::move(anchor)); });
      continue;
    }
    const Result<std::string> incarnation = wait_until_ready(directory, anchors.front());
    anchors.pop_front();
    if (result) {
      result = incarnation.map([&](const std::string& text) { incarnations.push_back(text); });
    }
  }
  return result.map([&] { return incarnations; });
}

Result<std::size_t> stop_anchors(const LocalClusterDirectory& directory,
                                 std::span<const LocalNode> nodes) {
  std::size_t stopped_count = 0;
  for (std::size_t index = 0; index < nodes.size(); index += kMaxBatchSize) {
    const Result<std::size_t> count =
        stop_batch(directory, nodes.subspan(index, std::min(kMaxBatchSize, nodes.size() - index)));
    RAMVOL_RETURN_IF_ERROR(count);
    stopped_count += *count;
  }
  return stopped_count;
}

}  // namespace ramvol
