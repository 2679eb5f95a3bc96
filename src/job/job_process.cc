#include "job/job_process.h"

#include <grp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <cstdlib>
#include <optional>
#include <set>

#include "api/client_config.h"
#include "base/error.h"
#include "base/signals.h"
#include "base/socket_pair.h"
#include "job/job_descendants.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

// Both count from the command's exit. The first lets a process substitution finish its output.
constexpr Duration kDescendantTerminationDelay = 500ms;
constexpr Duration kDescendantKillDelay = 2500ms;
// After SIGKILL. A process of another user, or one in an uninterruptible wait, may never exit.
constexpr Duration kDescendantExitTimeout = 10s;
constexpr int kAdoptionCheckIntervalMs = 10;  // No signal reports the adoption of an orphan.

// A message to the supervisor is this, a signal number, or the negated number of a terminal's
// signal. The replies are the exit code and then kAllExitedMessage.
constexpr int kStartCommandMessage = 0;
constexpr int kAllExitedMessage = -1;
constexpr int kKilledExitCode = kSignalExitCodeBase + SIGKILL;
constexpr int kCannotExecuteExitCode = 126;
constexpr int kNotFoundExitCode = 127;

void send_number(const FileDescriptor& socket, int number) {
  send(socket.get(), &number, sizeof(number), MSG_NOSIGNAL | MSG_DONTWAIT);
}

// Returns nothing once the other processes have exited. If they have left a message unread, one
// receive fails with ECONNRESET although their own are queued.
std::optional<int> receive_number(const FileDescriptor& socket) {
  int number = 0;
  ssize_t length = 0;
  do {
    length = recv(socket.get(), &number, sizeof(number), 0);
  } while (length < 0 && (errno == EINTR || errno == ECONNRESET));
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

// Returns whether all descendants have exited within kDescendantExitTimeout.
bool kill_descendants() {
  for (const Time deadline = read_boot_clock() + kDescendantExitTimeout;
       read_boot_clock() < deadline;) {
    const pid_t pid = waitpid(-1, nullptr, WNOHANG | __WALL);
    if (pid < 0) {
      return true;
    }
    if (pid == 0) {
      visit_descendants(
          [](const Descendant& process) { std::ignore = process.send_signal(SIGKILL); });
      poll(nullptr, 0, kAdoptionCheckIntervalMs);
    }
  }
  return false;
}

class JobSupervisor {
 public:
  JobSupervisor(FileDescriptor socket, pid_t guard_pid)
      : socket_(std::move(socket)), guard_pid_(guard_pid) {}

  Result<void> run_job(const JobCommand& command, const sigset_t& original_mask) {
    prctl(PR_SET_NAME, "ramvol-job");
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    prctl(PR_SET_PDEATHSIG, SIGCHLD);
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
    while (reap_children() && !is_abandoned() &&
           read_boot_clock() - exit_time_ < kDescendantKillDelay) {
      terminate_descendants();
      wait_for_event(*child_signals);
    }
    send_number(socket_, exit_code_);
    if (kill_descendants()) {
      send_number(socket_, kAllExitedMessage);
    }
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

  // The mounts have died with `ramvol run`, or nothing would follow this process's own death.
  [[nodiscard]] bool is_abandoned() const { return !socket_.is_valid() || getppid() != guard_pid_; }

  // A process that is started after the first SIGTERM may belong to its parent's handler. It is
  // signalled only once it has lost that parent.
  void terminate_descendants() {
    if (read_boot_clock() - exit_time_ < kDescendantTerminationDelay) {
      return;
    }
    const bool is_first_pass = terminated_ids_.empty();
    visit_descendants([&](const Descendant& process) {
      if ((is_first_pass || process.is_child) && terminated_ids_.insert(process.id).second) {
        const bool is_signalled = process.send_signal(SIGTERM);
        if (process.is_child) {
          // Unlike fmt::print, this does not throw if stderr is closed.
          std::fprintf(stderr, "warning: pid=%d outlives the command; %s\n", process.id,
                       is_signalled ? "ending it" : "waiting until it exits");
        }
      }
    });
  }

  // A terminal signals a whole process group. Ids cannot be reused before the command is reaped.
  void signal_command(int message) const {
    if (message > 0) {
      kill(command_pid_, message);
    } else if (getpgid(command_pid_) == command_pid_) {
      kill(-command_pid_, -message);
    }
  }

  void wait_for_event(const FileDescriptor& child_signals) {
    std::array<pollfd, 2> descriptors{{{child_signals.get(), POLLIN}, {socket_.get(), POLLIN}}};
    const bool is_command_running = exit_time_ == kNever;
    poll(descriptors.data(), descriptors.size(),
         is_command_running ? -1 : kAdoptionCheckIntervalMs);
    receive_signal(child_signals);
    if (descriptors[1].revents == 0) {
      return;
    }
    if (const std::optional<int> message = receive_number(socket_); !message) {
      socket_.reset();
    } else if (is_command_running) {
      signal_command(*message);
    }
  }

  FileDescriptor socket_;  // Invalid once `ramvol run` has died.
  pid_t guard_pid_;
  pid_t command_pid_ = 0;
  Time exit_time_ = kNever;  // Of the command.
  int exit_code_ = kKilledExitCode;
  std::set<pid_t> terminated_ids_;
};

Result<void> run_guard(FileDescriptor socket, const JobCommand& command) {
  sigset_t all_signals;
  sigset_t original_mask;
  sigfillset(&all_signals);
  sigprocmask(SIG_SETMASK, &all_signals, &original_mask);
  std::signal(SIGCHLD, SIG_DFL);  // SIG_IGN would discard the exit code.
  prctl(PR_SET_NAME, "ramvol-guard");
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const pid_t guard_pid = getpid();
  const pid_t supervisor_pid = fork();
  if (supervisor_pid < 0) {
    return make_system_error("fork");
  }
  if (supervisor_pid == 0) {
    return JobSupervisor(std::move(socket), guard_pid).run_job(command, original_mask);
  }
  setsid();
  int status = 0;
  waitpid(supervisor_pid, &status, 0);
  if (status != 0 && kill_descendants()) {
    send_number(socket, kAllExitedMessage);
  }
  return {};
}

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
    const Result<void> result = run_guard(std::move(sockets->second), command);
    _exit(result ? 0 : report_error(result.error()));
  }
  return JobProcess(pid, std::move(sockets->first));
}

void JobProcess::start_command() const { send_number(socket_, kStartCommandMessage); }

void JobProcess::forward_signal(int signal_number) const { send_number(socket_, signal_number); }

void JobProcess::forward_terminal_signal(int signal_number) const {
  send_number(socket_, -signal_number);
}

// The command is killed with its supervisor, which then sends no exit code.
std::optional<JobExit> JobProcess::receive_exit() {
  const std::optional<int> message = receive_number(socket_);
  if (message && *message != kAllExitedMessage) {
    exit_code_ = message;
    return std::nullopt;
  }
  waitpid(guard_pid_, nullptr, 0);
  return JobExit{exit_code_.value_or(kKilledExitCode), !message};
}

}  // namespace ramvol
