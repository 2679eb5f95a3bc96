#include "job/job_supervisor.h"

#include <grp.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include <array>
#include <cstdlib>
#include <set>
#include <span>

#include "api/client_config.h"
#include "base/error.h"
#include "base/signals.h"
#include "base/thread_priority.h"
#include "job/job_descendants.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

using MessageType = JobMessage::Type;

// After SIGKILL. A process of another user, or one in an uninterruptible wait, may never exit.
constexpr Duration kDescendantExitTimeout = 10s;
constexpr int kAdoptionCheckIntervalMs = 10;  // No signal reports the adoption of an orphan.
constexpr int kCannotExecuteExitCode = 126;
constexpr int kNotFoundExitCode = 127;

// Precedes the records of a JobMessage.
struct JobMessageHeader {
  MessageType type{};
  int value = 0;
  Time time;
};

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
  JobSupervisor(FileDescriptor socket, FileDescriptor lease_timer, pid_t guard_pid)
      : socket_(std::move(socket)), lease_timer_(std::move(lease_timer)), guard_pid_(guard_pid) {}

  Result<void> run_job(const JobCommand& command, const sigset_t& original_mask) {
    prctl(PR_SET_NAME, kSupervisorName);
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    prctl(PR_SET_PDEATHSIG, SIGCHLD);
    Result<FileDescriptor> child_signals = open_signal_descriptor({SIGCHLD, SIGCONT});
    RAMVOL_RETURN_IF_ERROR(child_signals);
    if (!receive_job_message(socket_)) {  // The first is kStartCommand.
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
    reaper_.emplace(command_pid_, std::move(*child_signals));
    // Survives a SIGKILL of the job's process group, which some descendants may have left. From
    // another group of the same session, the command's exit could cause SIGHUP for an orphaned one.
    setsid();
    raise_thread_priority();  // A busy job must not delay handle_lease_timer().
    while (!must_kill_ && reap_children()) {
      if (getppid() != guard_pid_) {  // Nothing would follow this process's own death.
        send_job_message(socket_, {MessageType::kHelperDied});
        break;
      }
      wait_for_event();
    }
    if (pollfd timer{lease_timer_.get(), POLLIN};
        poll(&timer, 1, /*timeout=*/0) > 0 || has_resumed_descendant(stopped_)) {
      handle_lease_timer();
    }
    const bool have_all_exited = kill_descendants();
    for (std::span rest(reaper_->get_failures()); !rest.empty();) {
      const std::span part = rest.first(std::min(rest.size(), kMaxDescendantRecordCount));
      send_job_message(
          socket_,
          {.type = MessageType::kDescendantsFailed, .descendants = {part.begin(), part.end()}},
          /*may_block=*/true);
      rest = rest.subspan(part.size());
    }
    if (have_all_exited) {
      send_job_message(socket_, {MessageType::kAllExited}, /*may_block=*/true);
    }
    return {};
  }

 private:
  [[nodiscard]] bool is_command_running() const { return !reaper_->get_command_exit(); }

  // Returns whether a child remains.
  bool reap_children() {
    const bool was_command_running = is_command_running();
    const std::size_t failure_count = reaper_->get_failures().size();
    const bool has_child = reaper_->reap_children();
    // An unread message wakes it too, and a full queue would drop later ones.
    if (int unread_bytes = 0; reaper_->get_failures().size() > failure_count &&
                              ioctl(socket_.get(), SIOCOUTQ, &unread_bytes) == 0 &&
                              unread_bytes == 0) {
      send_job_message(socket_, {MessageType::kOrphanFailed});
    }
    if (const std::optional<CommandExit>& exit = reaper_->get_command_exit();
        exit && was_command_running) {
      send_job_message(
          socket_,
          {MessageType::kCommandExited, exit->exit_code, exit->time, {{.id = command_pid_}}});
    }
    return has_child;
  }

  // A process that is started after the first SIGTERM may belong to its parent's handler. It is
  // signalled only once it has lost that parent. Returns the number of new recipients.
  int terminate_descendants() {
    reaper_->record_termination();
    const std::size_t previous_count = terminated_ids_.size();
    visit_descendants([&](const Descendant& process) {
      if ((previous_count == 0 || process.is_child) && terminated_ids_.insert(process.id).second) {
        const bool is_signalled = process.send_signal(SIGTERM) && process.send_signal(SIGCONT);
        if (process.is_child) {
          // Unlike fmt::print, this does not throw if stderr is closed.
          std::fprintf(stderr, "warning: pid=%d outlives the command; %s\n", process.id,
                       is_signalled ? "ending it" : "waiting until it exits");
        }
      }
    });
    return static_cast<int>(terminated_ids_.size() - previous_count);
  }

  // A terminal signals a whole process group. Ids cannot be reused before the command is reaped.
  void handle_message(const JobMessage& message) {
    if (message.type == MessageType::kSignalCommand && is_command_running()) {
      kill(command_pid_, message.value);
    } else if (message.type == MessageType::kSignalCommandGroup && is_command_running() &&
               getpgid(command_pid_) == command_pid_) {
      kill(-command_pid_, message.value);
    } else if (message.type == MessageType::kSampleActivity) {
      bool is_active = false;
      visit_descendants(
          [&](const Descendant& process) { is_active = is_active || process.is_active(); });
      send_job_message(socket_, {.type = MessageType::kActivitySampled,
                                 .value = is_active ? 1 : 0,
                                 .descendants = describe_descendants(reaper_->get_sessions())});
    } else if (message.type == MessageType::kTerminateDescendants) {
      JobMessage reply{.type = MessageType::kDescendantsTerminated,
                       .descendants = describe_descendants(reaper_->get_sessions())};
      reap_children();  // An earlier exit is not caused by the signal.
      reply.value = terminate_descendants();
      send_job_message(socket_, reply);
    } else if (message.type == MessageType::kKillDescendants) {
      must_kill_ = true;
    } else if (message.type == MessageType::kResumeDescendants && message.value == stop_count_) {
      if (has_resumed_descendant(stopped_)) {
        handle_lease_timer();
      } else {
        resume_descendants(std::exchange(stopped_, {}).signalled_ids);
      }
    }
  }

  // A descendant that has run beyond the timer's second expiration, or since the previous stop, may
  // have used old data. The read fails if `ramvol run` has just set a later time.
  void handle_lease_timer() {
    const bool was_resumed = has_resumed_descendant(stopped_);
    const bool are_stopped = stop_descendants(stopped_);
    std::uint64_t expiration_count = 0;
    std::ignore = read(lease_timer_.get(), &expiration_count, sizeof(expiration_count));
    if (!are_stopped || was_resumed || expiration_count > 1) {
      send_job_message(socket_, {MessageType::kStopWasLate, was_resumed ? 1 : 0});
    }
    const itimerspec disarmed_value{};
    timerfd_settime(lease_timer_.get(), 0, &disarmed_value, nullptr);
    send_job_message(socket_, {MessageType::kDescendantsStopped, ++stop_count_});
  }

  void wait_for_event() {
    std::array<pollfd, 3> descriptors{{{reaper_->get_descriptor(), POLLIN},
                                       {socket_.get(), POLLIN},
                                       {lease_timer_.get(), POLLIN}}};
    poll(descriptors.data(), descriptors.size(), /*timeout=*/-1);
    if (descriptors[2].revents != 0) {
      handle_lease_timer();
    } else if (descriptors[1].revents != 0) {
      // Without a message, the mounts have died with `ramvol run`.
      handle_message(
          receive_job_message(socket_).value_or(JobMessage{MessageType::kKillDescendants}));
    }
  }

  FileDescriptor socket_;
  FileDescriptor lease_timer_;
  pid_t guard_pid_;
  pid_t command_pid_ = 0;
  std::optional<DescendantReaper> reaper_;
  std::set<pid_t> terminated_ids_;
  StoppedDescendants stopped_;
  int stop_count_ = 0;
  bool must_kill_ = false;
};

}  // namespace

void send_job_message(const FileDescriptor& socket, const JobMessage& message, bool may_block) {
  JobMessageHeader header{message.type, message.value, message.time};
  std::vector<DescendantRecord> records = message.descendants;
  std::array<iovec, 2> parts{
      {{&header, sizeof(header)}, {records.data(), records.size() * sizeof(DescendantRecord)}}};
  const msghdr datagram{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  sendmsg(socket.get(), &datagram, MSG_NOSIGNAL | (may_block ? 0 : MSG_DONTWAIT));
}

// If the other processes have left a message unread, one receive fails with ECONNRESET although
// their own are queued.
std::optional<JobMessage> receive_job_message(const FileDescriptor& socket) {
  JobMessageHeader header;
  std::vector<DescendantRecord> records(kMaxDescendantRecordCount);
  std::array<iovec, 2> parts{
      {{&header, sizeof(header)}, {records.data(), records.size() * sizeof(DescendantRecord)}}};
  msghdr datagram{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  ssize_t length = 0;
  do {
    length = recvmsg(socket.get(), &datagram, 0);
  } while (length < 0 && (errno == EINTR || errno == ECONNRESET));
  if (std::cmp_less(length, sizeof(header))) {
    return std::nullopt;
  }
  records.resize((length - sizeof(header)) / sizeof(DescendantRecord));
  return JobMessage{header.type, header.value, header.time, std::move(records)};
}

Result<void> run_job_guard(FileDescriptor socket, FileDescriptor lease_timer,
                           const JobCommand& command) {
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
    return JobSupervisor(std::move(socket), std::move(lease_timer), guard_pid)
        .run_job(command, original_mask);
  }
  setsid();
  int status = 0;
  waitpid(supervisor_pid, &status, 0);
  if (status != 0) {
    send_job_message(socket, {MessageType::kHelperDied});
    if (kill_descendants()) {
      send_job_message(socket, {MessageType::kAllExited});
    }
  }
  return {};
}

}  // namespace ramvol
