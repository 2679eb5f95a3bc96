// `ramvol run`: creates and mounts volumes, runs a command on them, and releases them.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstdlib>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/mounted_volumes.h"
#include "root/limits.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

constexpr int kSignalExitCodeBase = 128;

struct RunOptions {
  std::vector<std::string> volume_arguments;
  std::vector<std::string> parsed_command;
  MountRequest defaults;
  VolumeOptions creation;
};

bool is_within_directory(const fs::path& path, const fs::path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

Result<MountRequest> parse_volume_argument(std::string_view argument, const RunOptions& options) {
  MountRequest request = options.defaults;
  const std::size_t separator = argument.find(':');
  std::string_view directory =
      separator == std::string_view::npos ? "" : argument.substr(separator + 1);
  request.is_read_only = directory.ends_with(":ro");
  directory.remove_suffix(request.is_read_only ? 3 : 0);
  if (directory.empty() || directory.find(':') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "--volume {:?} is not NAME:DIR or NAME:DIR:ro",
                      argument);
  }
  request.volume_name = argument.substr(0, separator);
  RAMVOL_RETURN_IF_ERROR(validate_volume_name(request.volume_name));
  if (request.is_read_only) {
    request.options.is_write_back = false;
  } else {
    request.creation = options.creation;
  }
  std::error_code error;  // A dead mount gives an error here, and is removed in the next step.
  fs::create_directories(directory, error);
  const Result<fs::path> path = resolve_mount_directory(directory);
  if (!path && error && error != std::errc::not_connected) {
    return make_error(ErrorCode::kInvalidArgument, "cannot create directory={}: {}", directory,
                      error.message());
  }
  RAMVOL_RETURN_IF_ERROR(path);
  request.options.directory = *path;
  return request;
}

// The result is ordered by name, so that jobs that wait for the same volumes cannot deadlock.
Result<std::vector<MountRequest>> parse_volume_arguments(const RunOptions& options) {
  std::vector<MountRequest> requests;
  for (const std::string& argument : options.volume_arguments) {
    const Result<MountRequest> request = parse_volume_argument(argument, options);
    RAMVOL_RETURN_IF_ERROR(request);
    const std::string& directory = request->options.directory;
    for (const MountRequest& other : requests) {
      if (is_within_directory(directory, other.options.directory) ||
          is_within_directory(other.options.directory, directory)) {
        return make_error(ErrorCode::kInvalidArgument, "the directories {} and {} overlap",
                          other.options.directory, directory);
      }
    }
    requests.push_back(*request);
  }
  std::ranges::stable_sort(requests, {}, &MountRequest::volume_name);
  return requests;
}

// Returns the working directory if a mount will cover it. The command must enter it again, or it
// would write to the directory beneath the mount.
std::optional<fs::path> find_covered_working_directory(const std::vector<MountRequest>& requests) {
  std::error_code error;
  const fs::path path = fs::current_path(error);
  const bool is_covered = std::ranges::any_of(requests, [&](const MountRequest& request) {
    return is_within_directory(path, request.options.directory);
  });
  return is_covered ? std::optional(path) : std::nullopt;
}

// Runs in the child process. The exit codes are those of a shell.
[[noreturn]] void execute_command(std::vector<std::string> command,
                                  const std::optional<fs::path>& working_directory,
                                  const sigset_t& signal_mask, pid_t parent_pid) {
  // The mounts end with the parent, which may have died before the prctl().
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent_pid) {
    _exit(126);
  }
  sigprocmask(SIG_SETMASK, &signal_mask, nullptr);
  unsetenv(kConfigVariable);
  if (working_directory && chdir(working_directory->c_str()) != 0) {
    report_error(make_system_error("enter " + working_directory->string()).value());
    _exit(126);
  }
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& argument : command) {
    arguments.push_back(argument.data());
  }
  arguments.push_back(nullptr);
  execvp(arguments[0], arguments.data());
  const int exit_code = errno == ENOENT ? 127 : 126;
  report_error(make_system_error("execute " + command[0]).value());
  _exit(exit_code);
}

struct CommandProcess {
  void handle_signal(const signalfd_siginfo& signal) {
    const auto signal_number = static_cast<int>(signal.ssi_signo);
    int status = 0;
    if (exit_code) {
      return;
    }
    if (signal_number == SIGCHLD) {
      if (pid > 0 && waitpid(pid, &status, WNOHANG) == pid) {
        exit_code =
            WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitCodeBase + WTERMSIG(status);
      }
    } else if (pid <= 0) {
      exit_code = kSignalExitCodeBase + signal_number;
    } else if (signal.ssi_code != SI_KERNEL || signal_number == SIGHUP) {
      kill(pid, signal_number);  // A terminal sends its keyboard signals to the command itself.
    }
  }

  pid_t pid = 0;
  std::optional<int> exit_code;
};

Result<void> mount_and_execute(const std::vector<std::string>& command,
                               const std::vector<MountRequest>& requests, MountedVolumes& volumes,
                               CommandProcess& process) {
  const std::optional<fs::path> working_directory = find_covered_working_directory(requests);
  const auto has_ended = [&] { return process.exit_code.has_value(); };
  for (const MountRequest& request : requests) {
    RAMVOL_RETURN_IF_ERROR(volumes.mount_volume(request, has_ended));
    if (has_ended()) {
      return {};
    }
  }
  const pid_t parent_pid = getpid();
  // posix_spawn would block this thread until the exec, which may need the mounts.
  process.pid = fork();
  if (process.pid < 0) {
    return make_system_error("fork");
  }
  if (process.pid == 0) {
    execute_command(command, working_directory, volumes.get_original_signal_mask(), parent_pid);
  }
  volumes.serve_until(has_ended);
  for (const std::unique_ptr<Mount>& mount : volumes.get_mounts()) {
    if (mount->get_last_error()) {
      return tl::unexpected(*mount->get_last_error());
    }
  }
  return {};
}

Result<void> run_job(CommandContext& context, const RunOptions& options) {
  if (context.trailing_arguments.empty() ||
      context.trailing_arguments.front() != options.parsed_command.front()) {
    return make_error(ErrorCode::kInvalidArgument, "the command must follow \"--\"");
  }
  const Result<std::vector<MountRequest>> requests = parse_volume_arguments(options);
  RAMVOL_RETURN_IF_ERROR(requests);
  CommandProcess process;
  const auto volumes = MountedVolumes::create(
      context, [&](const signalfd_siginfo& signal) { process.handle_signal(signal); });
  RAMVOL_RETURN_IF_ERROR(volumes);
  const Result<void> run_result =
      mount_and_execute(context.trailing_arguments, *requests, **volumes, process);
  const Result<void> unmount_result = (*volumes)->unmount_all();
  context.exit_code = process.exit_code.value_or(0);
  return run_result ? unmount_result : run_result;
}

}  // namespace

void add_run_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "run", "Create and mount volumes, run a command, and release them", run_job);
  command
      .add_option("--volume", options.volume_arguments,
                  "A volume and its directory; a writable volume is created if absent")
      ->type_name("NAME:DIR[:ro]")
      ->allow_extra_args(false)
      ->required();
  add_size_option(command, "--size", options.creation.size_bytes, "The size of a new volume");
  add_duration_option(command, "--ttl", options.creation.ttl,
                      "Delete a new volume this long after its last attachment ends");
  command.add_option("--near", options.creation.near_node,
                     "A node for one replica of a new volume");
  add_mount_options(command, options.defaults);
  command.add_option("COMMAND", options.parsed_command, "The command and its arguments, after --")
      ->required();
}

}  // namespace ramvol
