#include "job/descendant_reaper.h"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <fstream>

#include "base/signals.h"
#include "net/boot_clock.h"
#include "os/mount_users.h"
#include "os/process_status.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kTerminationSignalMask =
    get_signal_mask(SIGHUP) | get_signal_mask(SIGINT) | get_signal_mask(SIGQUIT) |
    get_signal_mask(SIGKILL) | get_signal_mask(SIGTERM);

// A handler restores the default action before it raises its signal again, and shows no trace of
// the signal in between. A process gets this time for that, besides its waits for a CPU.
constexpr Duration kReraiseTimeout = 50ms;
// For a wrapper's child to end of a signal that the command has sent to the wrapper.
constexpr Duration kForwardingTimeout = 500ms;

// `proc_id` is the id in /proc. Returns for how long its first thread has waited for a CPU.
Duration read_cpu_wait_time(pid_t proc_id) {
  std::int64_t run_ns = 0;
  std::int64_t wait_ns = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", proc_id)) >> run_ns >> wait_ns;
  return Duration(wait_ns);
}

std::uint64_t read_oom_kill_count() {
  std::ifstream file("/proc/vmstat");
  std::string name;
  for (std::uint64_t count = 0; file >> name >> count;) {
    if (name == "oom_kill") {
      return count;
    }
  }
  return 0;
}

// A handler conventionally exits with 128 plus the number of its signal.
std::uint64_t get_exit_signal_mask(int exit_code) {
  const int signal_number = exit_code - kSignalExitCodeBase;
  return signal_number > 0 && signal_number < NSIG ? get_signal_mask(signal_number) : 0;
}

}  // namespace

int to_shell_exit_code(int wait_status) {
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status)
                                : kSignalExitCodeBase + WTERMSIG(wait_status);
}

DescendantReaper::DescendantReaper(pid_t command_id, FileDescriptor signals)
    : command_id_(command_id),
      signals_(std::move(signals)),
      sessions_{getsid(0), getsid(0)},
      initial_oom_kill_count_(read_oom_kill_count()) {}

bool DescendantReaper::drain_signals() {
  bool was_stopped = false;
  while (const std::optional<signalfd_siginfo> signal = receive_signal(signals_)) {
    was_stopped |= signal->ssi_signo == SIGCONT;
  }
  return was_stopped;
}

// A child is inspected while it is a zombie, and reaped afterwards.
bool DescendantReaper::reap_children() {
  const Time start_time = read_boot_clock();
  was_paused_ = drain_signals();
  siginfo_t child{};
  for (; waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT | __WALL) == 0; child = {}) {
    const pid_t id = child.si_pid;
    if (id == 0) {
      command_running_time_ = start_time;
      return true;
    }
    if (!command_exit_) {
      sessions_.command_session_id = getsid(command_id_);
    }
    const auto tracee = traced_process_ids_.find(id);
    const bool is_thread = tracee != traced_process_ids_.end() && tracee->second != id;
    const bool is_command = id == command_id_ && !command_exit_;
    std::optional<DescendantRecord> orphan;
    Duration cpu_wait_time{};
    if (child.si_code != CLD_TRAPPED && child.si_status != 0 && !is_thread && !is_command) {
      orphan = describe_zombie(id, sessions_);
      cpu_wait_time = is_proc_of_own_namespace() ? read_cpu_wait_time(id) : 0s;
    }
    int status = 0;
    if (waitpid(id, &status, WNOHANG | __WALL) != id) {
      continue;
    }
    if (WIFSTOPPED(status)) {
      resume_tracee(id, status);
    } else if (is_command) {
      record_command_exit(status);
    } else if (child.si_code == CLD_TRAPPED && !is_thread) {  // It was killed since waitid().
      record_orphan_exit({.id = id}, status, cpu_wait_time);
    } else if (orphan) {
      record_orphan_exit(*orphan, status, cpu_wait_time);
    }
  }
  return false;
}

// After a pause, the command may have exited long ago, and the signals may have followed that.
void DescendantReaper::record_command_exit(int wait_status) {
  const Time now = read_boot_clock();
  siginfo_t child{};
  command_exit_ = {to_shell_exit_code(wait_status), kNever};
  if (waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT | __WALL) != 0) {
    return;
  }
  if (command_exit_->exit_code == 0) {
    record_early_signals();
  }
  was_paused_ |= drain_signals();
  command_exit_->time = was_paused_ ? command_running_time_ : now;
  if (was_paused_) {
    early_signals_.clear();
    snapshot_time_ = Time();
  }
}

// A process that is dying, or that handles SIGTERM, may leave its children or signal them. A pass
// misses a process that is adopted meanwhile.
void DescendantReaper::record_early_signals() {
  constexpr int kMaxPassCount = 4;
  struct Parent {
    pid_t process_id = 0;
    bool is_dying = false;
    std::uint64_t forwarded_mask = 0;
  };
  std::map<pid_t, Parent> parents;  // By the id in /proc.
  const auto record_process = [&](const Descendant& process) {
    std::optional<ProcessStatus> status = read_process_status(process.id);
    if (!status || early_signals_.contains(status->process_id)) {
      return;
    }
    const Parent parent = parents[status->parent_id];
    const std::uint64_t caught_mask = status->caught_signals & kTerminationSignalMask;
    const bool catches_sigterm = (caught_mask & get_signal_mask(SIGTERM)) != 0;
    EarlySignals& signals = early_signals_[status->process_id];
    signals = {.certain_mask = status->pending_signals,
               .possible_mask = parent.forwarded_mask,
               .cpu_wait_time = read_cpu_wait_time(process.id)};
    if (catches_sigterm && (process.is_child || parent.is_dying) &&
        trace_threads(process, status->process_id)) {
      signals.handled_mask = caught_mask;
    } else {
      signals.possible_mask |= caught_mask;
      if (read_process_status(process.id).value_or(*status).is_zombie) {
        signals.certain_mask = kTerminationSignalMask;
        signals.has_ended = true;
      }
    }
    early_signals_[parent.process_id].child_ids.push_back(status->process_id);
    parents[process.id] = {
        .process_id = status->process_id,
        .is_dying = (signals.certain_mask & ~caught_mask & kTerminationSignalMask) != 0,
        .forwarded_mask = parent.forwarded_mask | (catches_sigterm ? caught_mask : 0)};
  };
  std::size_t previous_count = SIZE_MAX;
  for (int pass = 0; pass < kMaxPassCount && early_signals_.size() != previous_count; ++pass) {
    previous_count = early_signals_.size();
    visit_descendants(record_process);
  }
  snapshot_time_ = read_boot_clock();
}

// Any thread can take a signal of the process, but the kernel prefers the first.
bool DescendantReaper::trace_threads(const Descendant& process, pid_t process_id) {
  if (ptrace(PTRACE_SEIZE, process_id, nullptr, nullptr) != 0) {
    return false;
  }
  traced_process_ids_[process_id] = process_id;
  if (process.id == process_id) {  // Otherwise /proc has other ids.
    for (const pid_t thread_id : process.list_threads()) {
      if (thread_id != process_id && ptrace(PTRACE_SEIZE, thread_id, nullptr, nullptr) == 0) {
        traced_process_ids_[thread_id] = process_id;
      }
    }
  }
  return true;
}

void DescendantReaper::resume_tracee(pid_t thread_id, int wait_status) {
  const int signal_number = WSTOPSIG(wait_status);
  if (wait_status >> 16 == PTRACE_EVENT_STOP) {  // The start or the end of a stop by a signal.
    ptrace(signal_number == SIGTRAP ? PTRACE_CONT : PTRACE_LISTEN, thread_id, nullptr, nullptr);
    return;
  }
  const pid_t process_id = traced_process_ids_[thread_id];
  std::uint64_t& handled_mask = early_signals_[process_id].handled_mask;
  siginfo_t signal{};
  if (ptrace(PTRACE_GETSIGINFO, thread_id, nullptr, &signal) != 0 || signal.si_pid != process_id) {
    handled_mask &= ~get_signal_mask(signal_number);
  }
  // A wrapper passes on the status of its child, which may have got a signal of its own.
  if (signal_number == SIGCHLD && read_boot_clock() - snapshot_time_ >= kForwardingTimeout) {
    handled_mask &= ~get_exit_signal_mask(signal.si_status +
                                          (signal.si_code == CLD_EXITED ? 0 : kSignalExitCodeBase));
  }
  ptrace(PTRACE_CONT, thread_id, nullptr, std::intptr_t{signal_number});
}

void DescendantReaper::record_orphan_exit(DescendantRecord orphan, int wait_status,
                                          Duration cpu_wait_time) {
  orphan.end_time = read_boot_clock();
  orphan.exit_code = to_shell_exit_code(wait_status);
  orphan.is_killed = WIFSIGNALED(wait_status);
  orphan.is_terminated = has_terminated_;
  const EarlySignals signals =
      command_exit_ ? early_signals_[orphan.id]
                    : EarlySignals{.certain_mask = kTerminationSignalMask, .has_ended = true};
  const std::uint64_t mask = get_exit_signal_mask(orphan.exit_code);
  const bool is_reraised =
      orphan.is_killed && mask != get_signal_mask(SIGKILL) && snapshot_time_ != Time() &&
      orphan.end_time - snapshot_time_ <
          kReraiseTimeout + std::max(cpu_wait_time - signals.cpu_wait_time, Duration::zero());
  const bool is_early_signal =
      (mask & kTerminationSignalMask) != 0 &&
      (is_reraised || (mask & (signals.certain_mask | signals.handled_mask)) != 0);
  const bool may_be_oom_kill =
      mask == get_signal_mask(SIGKILL) && read_oom_kill_count() != initial_oom_kill_count_;
  const bool may_be_hangup =
      mask == get_signal_mask(SIGHUP);  // At the end of a terminal's session.
  if (is_early_signal && !may_be_oom_kill && !may_be_hangup && !has_terminated_) {
    for (const pid_t child_id : signals.child_ids) {  // Its handler may have forwarded the signal.
      EarlySignals& child = early_signals_[child_id];
      child.certain_mask |= child.possible_mask & mask;
    }
    return;
  }
  orphan.may_be_intended = signals.has_ended || is_early_signal ||
                           (mask & (signals.possible_mask | get_signal_mask(SIGPIPE))) != 0;
  failures_.push_back(orphan);
}

}  // namespace ramvol
