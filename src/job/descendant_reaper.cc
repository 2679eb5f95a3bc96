#include "job/descendant_reaper.h"

#include <fmt/format.h>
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

// Both count from the command's exit, without the process's waits for a CPU.
// A process that is about to end of a handled signal shows no trace of it.
constexpr Duration kImmediateExitTimeout = 50ms;
// For the handler of a process that has not changed the output.
constexpr Duration kHandlerTimeout = 500ms;

// Its parent is then an orphan, or the child of one, which may be about to end of a signal.
constexpr int kMaxUnawaitedCommandDepth = 3;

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
    const bool is_command = id == command_id_ && !command_exit_;
    std::optional<DescendantRecord> orphan;
    Duration cpu_wait_time{};
    if (child.si_status != 0 && !is_command) {
      orphan = describe_zombie(id, sessions_);
      cpu_wait_time = is_proc_of_own_namespace() ? read_cpu_wait_time(id) : 0s;
    }
    int status = 0;
    if (waitpid(id, &status, WNOHANG | __WALL) != id || WIFSTOPPED(status)) {
      continue;  // A child stops like this only if it has called PTRACE_TRACEME.
    }
    if (is_command) {
      record_command_exit(status);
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

// A handler may forward its signal to the descendants, and timeout(1) ignores SIGTERM once it has
// done so. A pass misses a process that is adopted meanwhile.
void DescendantReaper::record_early_signals() {
  constexpr int kMaxPassCount = 4;
  std::map<pid_t, std::uint64_t> forwarded_masks;  // By the id in /proc.
  const auto record_process = [&](const Descendant& process) {
    const std::optional<ProcessStatus> status = read_process_status(process.id);
    if (!status || early_signals_.contains(status->process_id)) {
      return;
    }
    const std::uint64_t inherited_mask = forwarded_masks[status->parent_id];
    const std::uint64_t possible_mask = inherited_mask | status->caught_signals |
                                        (status->ignored_signals & get_signal_mask(SIGTERM));
    early_signals_[status->process_id] = {
        .certain_mask = status->is_zombie ? kTerminationSignalMask : status->pending_signals,
        .possible_mask = possible_mask,
        .has_ended = status->is_zombie,
        .cpu_wait_time = read_cpu_wait_time(process.id)};
    // The first process of bwrap's namespace will exit with the code of this one.
    if (status->inner_id == kBwrapCommandId && process.depth <= kMaxUnawaitedCommandDepth &&
        read_process_status(status->parent_id).value_or(ProcessStatus()).name == "bwrap") {
      unawaited_init_ids_.insert(status->parent_id);
      EarlySignals& init_signals = early_signals_[status->parent_id];
      init_signals.certain_mask |= early_signals_[status->process_id].certain_mask;
      init_signals.possible_mask |= possible_mask;
    }
    forwarded_masks[process.id] =
        (possible_mask & get_signal_mask(SIGTERM)) != 0 ? possible_mask : 0;
  };
  std::size_t previous_count = SIZE_MAX;
  for (int pass = 0; pass < kMaxPassCount && early_signals_.size() != previous_count; ++pass) {
    previous_count = early_signals_.size();
    visit_descendants(record_process);
  }
  snapshot_time_ = read_boot_clock();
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
  const Duration exit_delay = orphan.end_time - snapshot_time_ -
                              std::max(cpu_wait_time - signals.cpu_wait_time, Duration::zero());
  const auto has_ended_within = [&](Duration timeout) {
    return snapshot_time_ != Time() && exit_delay < timeout;
  };
  const bool may_be_handled = (mask & signals.possible_mask & kTerminationSignalMask) != 0;
  // A handler restores the default action before it raises its signal again.
  const bool may_be_reraised = orphan.is_killed && mask != get_signal_mask(SIGKILL);
  const bool is_early_signal =
      (mask & kTerminationSignalMask) != 0 &&
      ((mask & signals.certain_mask) != 0 ||
       ((may_be_handled || may_be_reraised) && has_ended_within(kImmediateExitTimeout)));
  const bool may_be_oom_kill =
      mask == get_signal_mask(SIGKILL) && read_oom_kill_count() != initial_oom_kill_count_;
  const bool may_be_hangup =
      mask == get_signal_mask(SIGHUP);  // At the end of a terminal's session.
  // No interface shows PR_SET_PDEATHSIG, which the option --die-with-parent sets. The first process
  // of bwrap's namespace is an orphan as a rule, after it has reported its exit code to its parent.
  const bool is_bwrap = std::string_view(orphan.name.data()) == "bwrap";
  const bool may_be_parent_death =
      is_bwrap && !orphan.is_namespace_init && mask == get_signal_mask(SIGKILL);
  const bool is_reported = is_bwrap && orphan.is_namespace_init && !orphan.is_killed &&
                           !unawaited_init_ids_.contains(orphan.id);
  if (!has_terminated_ && (is_reported || (is_early_signal && !may_be_oom_kill && !may_be_hangup &&
                                           !may_be_parent_death))) {
    return;
  }
  orphan.may_be_intended = signals.has_ended || is_early_signal ||
                           mask == get_signal_mask(SIGPIPE) ||
                           (may_be_handled && has_ended_within(kHandlerTimeout));
  failures_.push_back(orphan);
}

}  // namespace ramvol
