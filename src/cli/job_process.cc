#include "cli/job_process.h"

#include <fcntl.h>
#include <grp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <cstdlib>
#include <fstream>
#include <iterator>
#include <set>

#include "api/client_config.h"
#include "base/error.h"
#include "base/signals.h"
#include "base/socket_pair.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

// Both count from the command's exit. The first lets a process substitution finish its output.
constexpr Duration kDescendantTerminationDelay = 500ms;
constexpr Duration kDescendantKillDelay = 2500ms;
constexpr int kAdoptionCheckIntervalMs = 10;  // No signal reports the adoption of an orphan.

// A message to the supervisor is this or a signal number. Its only reply is the exit code.
constexpr int kStartCommandMessage = 0;
constexpr int kCannotExecuteExitCode = 126;
constexpr int kNotFoundExitCode = 127;

void send_number(const FileDescriptor& socket, int number) {
  send(socket.get(), &number, sizeof(number), MSG_NOSIGNAL | MSG_DONTWAIT);
}

// Returns nothing once the other process has exited.
std::optional<int> receive_number(const FileDescriptor& socket) {
  int number = 0;
  const ssize_t length = TEMP_FAILURE_RETRY(recv(socket.get(), &number, sizeof(number), 0));
  return length == sizeof(number) ? std::optional(number) : std::nullopt;
}

[[noreturn]] void execute_command(JobCommand command, const sigset_t& signal_mask,
                                  pid_t parent_pid) {
  if (const auto& user = command.user;
      user && (setgroups(0, nullptr) != 0 || setgid(user->gid) != 0 || setuid(user->uid) != 0)) {
    report_error(make_system_error("change to the ids of --user").value());
    _exit(kCannotExecuteExitCode);
  }
  // A change of user clears this setting. The parent may have died before it.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent_pid) {
    _exit(kCannotExecuteExitCode);
  }
  sigprocmask(SIG_SETMASK, &signal_mask, nullptr);
  unsetenv(kConfigVariable);
  if (command.working_directory && chdir(command.working_directory->c_str()) != 0) {
    report_error(make_system_error("enter " + command.working_directory->string()).value());
    _exit(kCannotExecuteExitCode);
  }
  std::vector<char*> arguments;
  arguments.reserve(command.arguments.size() + 1);
  for (std::string& argument : command.arguments) {
    arguments.push_back(argument.data());
  }
  arguments.push_back(nullptr);
  execvp(arguments[0], arguments.data());
  const int exit_code = errno == ENOENT ? kNotFoundExitCode : kCannotExecuteExitCode;
  report_error(make_system_error("execute " + command.arguments[0]).value());
  _exit(exit_code);
}

// The ids are those of /proc, which may belong to another PID namespace.
std::vector<pid_t> list_child_ids() {
  std::ifstream file("/proc/thread-self/children");
  return {std::istream_iterator<pid_t>(file), {}};
}

bool signal_child(pid_t child_id, int signal_number) {
  const FileDescriptor child(open(fmt::format("/proc/{}", child_id).c_str(), O_DIRECTORY));
  return syscall(SYS_pidfd_send_signal, child.get(), signal_number, nullptr, 0) == 0;
}

// Signals only its own children, whose ids cannot be reused before it has reaped them. Their
// children are adopted when they exit.
class JobSupervisor {
 public:
  explicit JobSupervisor(FileDescriptor socket) : socket_(std::move(socket)) {}

  Result<void> run_job(const JobCommand& command) {
    sigset_t all_signals;
    sigset_t original_mask;
    sigfillset(&all_signals);
    sigprocmask(SIG_SETMASK, &all_signals, &original_mask);
    std::signal(SIGCHLD, SIG_DFL);  // SIG_IGN would discard the exit code.
    prctl(PR_SET_NAME, "ramvol-job");
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    const Result<FileDescriptor> child_signals = open_signal_descriptor({SIGCHLD});
    RAMVOL_RETURN_IF_ERROR(child_signals);
    if (receive_number(socket_) != kStartCommandMessage) {
      return {};
    }
    const pid_t supervisor_pid = getpid();
    command_pid_ = fork();
    if (command_pid_ < 0) {
      return make_system_error("fork");
    }
    if (command_pid_ == 0) {
      execute_command(command, original_mask, supervisor_pid);
    }
    // Survives a SIGKILL of the job's process group, which some descendants may have left. From
    // another group of the same session, the command's exit could cause SIGHUP for an orphaned one.
    setsid();
    while (reap_children()) {
      signal_remaining_children();
      wait_for_event(*child_signals);
    }
    send_number(socket_, exit_code_);
    return {};
  }

 private:
  // Returns whether a child remains.
  bool reap_children() {
    int status = 0;
    pid_t pid = 0;
    while ((pid = waitpid(-1, &status, WNOHANG | __WALL)) > 0) {
      if (pid == command_pid_ && exit_time_ == kNever) {
        exit_time_ = read_boot_clock();
        exit_code_ = to_shell_exit_code(status);
      }
    }
    return pid == 0;
  }

  void signal_remaining_children() {
    const Duration delay = socket_.is_valid() ? read_boot_clock() - exit_time_ : Duration::max();
    if (delay < kDescendantTerminationDelay) {
      return;
    }
    for (const pid_t child_id : list_child_ids()) {
      if (delay >= kDescendantKillDelay) {
        signal_child(child_id, SIGKILL);
      } else if (terminated_ids_.insert(child_id).second) {
        // Unlike fmt::print, this does not throw if stderr is closed.
        std::fprintf(stderr, "warning: pid=%d outlives the command; %s\n", child_id,
                     signal_child(child_id, SIGTERM) ? "ending it" : "waiting until it exits");
      }
    }
  }

  void wait_for_event(const FileDescriptor& child_signals) {
    std::array<pollfd, 2> descriptors{{{child_signals.get(), POLLIN}, {socket_.get(), POLLIN}}};
    const bool is_command_running = exit_time_ == kNever;
    poll(descriptors.data(), descriptors.size(),
         is_command_running && socket_.is_valid() ? -1 : kAdoptionCheckIntervalMs);
    receive_signal(child_signals);
    if (descriptors[1].revents == 0) {
      return;
    }
    if (const std::optional<int> signal_number = receive_number(socket_); !signal_number) {
      socket_.reset();
    } else if (is_command_running) {
      kill(command_pid_, *signal_number);
    }
  }

  FileDescriptor socket_;  // Invalid once the parent has died, and its mounts with it.
  pid_t command_pid_ = 0;
  Time exit_time_ = kNever;  // Of the command.
  int exit_code_ = 0;
  std::set<pid_t> terminated_ids_;
};

}  // namespace

int to_shell_exit_code(int wait_status) {
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status)
                                : kSignalExitCodeBase + WTERMSIG(wait_status);
}

Result<JobProcess> JobProcess::create(const JobCommand& command) {
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  const pid_t pid = fork();
  if (pid < 0) {
    return make_system_error("fork");
  }
  if (pid == 0) {
    sockets->first.reset();
    const Result<void> result = JobSupervisor(std::move(sockets->second)).run_job(command);
    _exit(result ? 0 : report_error(result.error()));
  }
  return JobProcess(pid, std::move(sockets->first));
}

void JobProcess::start_command() const { send_number(socket_, kStartCommandMessage); }

void JobProcess::forward_signal(int signal_number) const { send_number(socket_, signal_number); }

// The command is killed with its supervisor. If that has left a signal unread, the first receive
// fails with ECONNRESET although the exit code is queued.
int JobProcess::wait_for_exit_code() const {
  std::optional<int> exit_code = receive_number(socket_);
  exit_code = exit_code ? exit_code : receive_number(socket_);
  waitpid(supervisor_pid_, nullptr, 0);
  return exit_code.value_or(kSignalExitCodeBase + SIGKILL);
}

}  // namespace ramvol
