// The command of `ramvol run` with all its descendants, as seen through their supervisor.
#pragma once

#include <optional>

#include "job/job_supervisor.h"

namespace ramvol {

// What the supervisor has reported so far.
struct JobStatus {
  std::optional<int> exit_code;  // The command's, as a shell would give it.
  pid_t command_id = 0;
  Time exit_time = kNever;                                              // See CommandExit.
  std::vector<DescendantRecord> descendants;                            // At the last sample.
  std::optional<std::vector<DescendantRecord>> terminated_descendants;  // At the first SIGTERM.
  std::vector<DescendantRecord> failed_orphans;  // Complete once the job has ended.
  // At the last sample, no descendant had been active for this long.
  Duration idle_duration{};
  int terminated_count = 0;  // The descendants that have got SIGTERM.
  bool is_termination_pending = false;
  bool has_helper_died = false;
  // Set until the readers have a lease again and have missed no write.
  bool has_run_without_lease = false;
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

  // The supervisor stops the command and its descendants just before `time` of the boot clock, even
  // if this process is paused. A later time or kNever cancels the stop, or resumes them. They are
  // killed instead if the stop was late and a reader has missed a write.
  void set_lease_expiry_time(Time time, bool has_missed_write);

  // Returns whether the readers have yet to show if the descendants may have used old data.
  [[nodiscard]] bool is_lease_check_pending() const {
    return status_.has_run_without_lease && !has_missed_write_;
  }

  // Asks for an update of idle_duration and `descendants`, unless one is pending.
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
  void update_lease_timer();

  pid_t guard_pid_;
  FileDescriptor socket_;
  FileDescriptor lease_timer_;
  Time stop_time_ = kNever;
  Time timer_time_ = kNever;       // The first expiration of lease_timer_.
  std::optional<int> stop_count_;  // Of the supervisor, while the descendants are stopped.
  bool has_missed_write_ = false;  // Since the descendants were last resumed.
  bool had_missed_write_ = false;  // Its value at that request, until the next stop.
  Time last_activity_time_;
  bool is_sample_pending_ = false;
  JobStatus status_;
};

}  // namespace ramvol
