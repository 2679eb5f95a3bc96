#include "csi/mount_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>

#include "base/error.h"
#include "base/socket_pair.h"
#include "base/terminal_text.h"
#include "base/time.h"

namespace ramvol {
namespace {

// Together these are below the 2 minutes after which the kubelet cancels a call.
constexpr std::chrono::milliseconds kTerminationTimeout = 90s;
constexpr std::chrono::milliseconds kKillTimeout = 10s;

std::filesystem::path get_log_path(const PodVolumePaths& paths) {
  return paths.get_volume_directory() / "log";
}

bool wait_until_readable(const FileDescriptor& descriptor, std::chrono::milliseconds timeout) {
  pollfd entry{.fd = descriptor.get(), .events = POLLIN};
  return poll(&entry, 1, static_cast<int>(timeout.count())) == 1;
}

FileDescriptor open_process(pid_t pid) {
  return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
}

Result<void> terminate_process(const FileDescriptor& process) {
  for (const auto& [signal_number, timeout] :
       {std::pair(SIGTERM, kTerminationTimeout), std::pair(SIGKILL, kKillTimeout)}) {
    syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0);
    if (wait_until_readable(process, timeout)) {
      return {};
    }
    spdlog::warn("a mount process has not exited within {} s of signal={}", timeout / 1s,
                 signal_number);
  }
  return make_error(ErrorCode::kSystem, "the mount process has not exited after SIGKILL");
}

// The process inherits neither a descriptor nor a variable of the driver.
Result<pid_t> spawn_process(const std::filesystem::path& program_path, const FileDescriptor& socket,
                            const PodVolumePaths& paths) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket.get(), STDIN_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, get_log_path(paths).c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  // The argument only tells the processes apart in a process list.
  std::array<std::string, 2> arguments = {program_path, paths.get_volume_directory()};
  const std::array<char*, 3> pointers = {arguments[0].data(), arguments[1].data(), nullptr};
  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), &pointers.back());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  return error == 0 ? Result<pid_t>(pid) : make_system_error("start " + program_path.string());
}

Result<void> request_mount(const FileDescriptor& socket, const PodMountRequest& request,
                           const CancellationCheck& is_cancelled) {
  const std::string message =
      nlohmann::json(request).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  if (message.size() > PodMountRequest::kMaxMessageBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volumeAttributes and the token exceed the limit of {} bytes",
                      PodMountRequest::kMaxMessageBytes);
  }
  if (send(socket.get(), message.data(), message.size(), MSG_NOSIGNAL) < 0) {
    return make_system_error("send the request to the mount process");
  }
  while (!wait_until_readable(socket, 100ms)) {
    if (is_cancelled()) {
      return make_error(ErrorCode::kSystem, "the call was cancelled before the mount was ready");
    }
  }
  std::array<char, kMaxMountAnswerBytes> answer{};
  const ssize_t length = recv(socket.get(), answer.data(), answer.size(), 0);
  if (length <= 0) {
    return make_error(ErrorCode::kSystem, "the mount process has exited before it was ready");
  }
  if (answer[0] != 0) {
    return make_error(static_cast<ErrorCode>(answer[0]), "{}",
                      std::string_view(&answer[1], length - 1));
  }
  return {};
}

// Returns 0 if no process holds the lock, and -1 if its holder is outside this PID namespace.
pid_t find_lock_holder(const FileDescriptor& file) {
  struct flock lock{.l_type = F_WRLCK};
  if (fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
    return 0;
  }
  return lock.l_pid > 0 ? lock.l_pid : -1;
}

void forward_log(const PodVolumePaths& paths) {
  std::string text(16 << 10, '\0');
  const FileDescriptor file(open(get_log_path(paths).c_str(), O_RDONLY | O_CLOEXEC));
  text.resize(file.is_valid() ? std::max<ssize_t>(read(file.get(), text.data(), text.size()), 0)
                              : 0);
  for (const auto line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    spdlog::warn("directory={}: {}", paths.get_volume_directory().string(),
                 escape_control_characters(std::string(line)));
  }
}

}  // namespace

Result<void> write_cgroup_file(const std::filesystem::path& path, std::string_view value) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.is_valid() || write(file.get(), value.data(), value.size()) < 0) {
    return make_system_error(fmt::format("write {} to the cgroup file {}", value, path.string()));
  }
  return {};
}

// The process does nothing before its request, which is sent once it has left the driver's cgroup.
Result<void> start_mount_process(const std::filesystem::path& program_path,
                                 const std::filesystem::path& cgroup,
                                 const PodMountRequest& request,
                                 const CancellationCheck& is_cancelled) {
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  const Result<pid_t> pid = spawn_process(program_path, sockets->second, request.paths);
  RAMVOL_RETURN_IF_ERROR(pid);
  sockets->second.reset();
  const FileDescriptor process = open_process(*pid);
  if (!process.is_valid()) {
    return make_system_error("open the mount process");
  }
  Result<void> result = cgroup.empty()
                            ? Result<void>()
                            : write_cgroup_file(cgroup / "cgroup.procs", std::to_string(*pid));
  result = result.and_then([&] { return request_mount(sockets->first, request, is_cancelled); });
  return result ? result : combine_results(result, terminate_process(process));
}

Result<void> stop_mount_process(const PodVolumePaths& paths) {
  const FileDescriptor file(open(paths.get_lock_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid() && errno != ENOENT) {
    return make_system_error("open the lock of the mount process");
  }
  if (const pid_t pid = find_lock_holder(file); pid != 0) {
    const FileDescriptor process = open_process(pid);
    // If the lock is still held, no other process has got the id meanwhile.
    if (find_lock_holder(file) == pid) {
      if (!process.is_valid()) {
        return make_error(ErrorCode::kSystem,
                          "cannot open the mount process with pid={}; the driver needs hostPID",
                          pid);
      }
      RAMVOL_RETURN_IF_ERROR(terminate_process(process));
    }
  }
  forward_log(paths);
  return {};
}

}  // namespace ramvol
