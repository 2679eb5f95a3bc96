// Reaps the command and the orphans of a job, and decides which orphans have failed.
//
// An orphan that ends because the command has signalled it has not failed. No unprivileged
// interface shows the sender of a past signal, so every termination signal before the command's
// exit counts as the command's. Nor does one show that a handler has run, so a process that ends of
// such a signal later has failed, unless that signal was still pending or the end is prompt.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/file_descriptor.h"
#include "job/job_descendants.h"

namespace ramvol {

inline constexpr int kSignalExitCodeBase = 128;
inline constexpr pid_t kBwrapCommandId = 2;  // In the PID namespace that bwrap has created.

// `wait_status` comes from waitpid().
int to_shell_exit_code(int wait_status);

struct CommandExit {
  int exit_code = 0;
  Time time;  // A lower bound, or kNever if no descendant has outlived the command.
};

class DescendantReaper {
 public:
  // `signals` is a signalfd for SIGCHLD and SIGCONT. Call this before the supervisor's setsid().
  DescendantReaper(pid_t command_id, FileDescriptor signals);

  // While it is readable, call reap_children().
  [[nodiscard]] int get_descriptor() const { return signals_.get(); }
  // Returns whether a child remains.
  bool reap_children();
  // The supervisor has begun to send SIGTERM.
  void record_termination() { has_terminated_ = true; }

  [[nodiscard]] const std::optional<CommandExit>& get_command_exit() const { return command_exit_; }
  [[nodiscard]] const JobSessions& get_sessions() const { return sessions_; }
  [[nodiscard]] const std::vector<DescendantRecord>& get_failures() const { return failures_; }

 private:
  // The masks of the signals that a process has got, or may have got, before the command's exit.
  struct EarlySignals {
    std::uint64_t certain_mask = 0;
    std::uint64_t possible_mask = 0;  // It, or an ancestor, has a handler for these.
    bool has_ended = false;
    Duration cpu_wait_time{};  // Until that exit.
  };

  // Returns whether this process was stopped since the last call.
  bool drain_signals();
  void record_command_exit(int wait_status);
  void record_early_signals();
  void record_orphan_exit(DescendantRecord orphan, int wait_status, Duration cpu_wait_time);

  pid_t command_id_;
  FileDescriptor signals_;
  JobSessions sessions_;
  std::uint64_t initial_oom_kill_count_;
  Time command_running_time_;  // The command had not exited by then.
  Time snapshot_time_;         // Of early_signals_.
  bool was_paused_ = false;    // Since that time.
  bool has_terminated_ = false;
  std::optional<CommandExit> command_exit_;
  std::map<pid_t, EarlySignals> early_signals_;  // By process id.
  // First processes of containers whose command outlives the job's, and which nothing waits for.
  std::set<pid_t> unawaited_init_ids_;
  std::vector<DescendantRecord> failures_;
};

}  // namespace ramvol
