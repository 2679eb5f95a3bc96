// The command of `ramvol run` with all its descendants, as seen through their supervisor.
#pragma once

#include <optional>

#include "job/job_supervisor.h"

namespace ramvol {

// What the supervisor has reported so far.
struct JobStatus {
  std::optional<int> exit_code;  // The command's, as a shell would give it.
  // Of the first orphan that failed later than kDescendantGracePeriod after the command's exit.
  std::optional<int> orphan_exit_code;
  // At the last sample, no descendant had been active for this long.
  Duration idle_duration{};
  int terminated_count = 0;  // The descendants that have got SIGTERM.
  bool is_termination_pending = false;
  bool has_helper_died = false;
  bool has_lease_expired = false;
  bool has_ended = false;  // The command and all its descendants have exited, or cannot be ended.
  bool may_have_descendants = true;
};

class JobProcess {
 public:
  // Forks the guard and the supervisor. Call it before this process has threads, connections or
  // blocked signals, so that the command inherits none of them.
  static Result<JobProcess> create(const JobCommand& command);

  void start_command() const;
  void forward_signal(int signal_number) const;
  // For a signal that a terminal has sent to this process group, which the command may have left.
  void forward_terminal_signal(int signal_number) const;

  // The supervisor kills the command and its descendants at `time` of the boot clock, even if this
  // process is paused. kNever cancels that, unless the previous time has passed.
  void set_lease_expiry_time(Time time);

  // Asks for an update of idle_duration, unless one is pending.
  void sample_activity();
  // Sends SIGTERM to the descendants that have not got it. Blocks until that is done, so that no
  // mount handles a request meanwhile. Leaves is_termination_pending set after a timeout.
  void terminate_descendants();
  void kill_descendants() const;

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  // Updates the status with the messages that have arrived. Does not block.
  void receive_messages();
  [[nodiscard]] const JobStatus& get_status() const { return status_; }

 private:
  JobProcess(pid_t guard_pid, FileDescriptor socket, FileDescriptor lease_timer)
      : guard_pid_(guard_pid), socket_(std::move(socket)), lease_timer_(std::move(lease_timer)) {}

  [[nodiscard]] bool wait_for_message(Duration timeout) const;
  void handle_message(const JobMessage& message);
  void record_end();

  pid_t guard_pid_;
  FileDescriptor socket_;
  FileDescriptor lease_timer_;
  Time lease_expiry_time_ = kNever;
  Time last_activity_time_;
  bool is_sample_pending_ = false;
  JobStatus status_;
};

}  // namespace ramvol
