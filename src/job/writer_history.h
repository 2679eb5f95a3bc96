// Which processes have changed one directory. A change also counts for the writer's session, and
// for its ancestors, since a script can make each change in a new process. In a job with several
// steps, only the ancestors in the writer's session count.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "base/file_descriptor.h"
#include "job/container_writers.h"
#include "job/descendant_record.h"

namespace ramvol {

class WriterHistory {
 public:
  explicit WriterHistory(EventLoop& loop) : container_writers_(loop) {}

  // Must precede the first change, and list_step_writers().
  void start_tracking_steps();

  // `thread_id` has made a change since `earliest_time`. It may have exited.
  void record_change(pid_t thread_id, Time earliest_time);
  // `thread_id` has closed a writable file. It may have exited.
  void record_close(pid_t thread_id);
  // Any process may have made a change since `earliest_time`.
  void record_lost_changes(Time earliest_time);

  [[nodiscard]] bool has_change_by(const DescendantRecord& process) const;
  // Returns whether a change that has no known origin can be from `process` or from one of its
  // children. `command_id` is known to be neither.
  [[nodiscard]] bool may_have_change_by(const DescendantRecord& process, pid_t command_id) const;
  // An id may have been reused.
  [[nodiscard]] std::vector<pid_t> list_writer_ids() const;
  // Returns the writers that still run, and were started after start_tracking_steps().
  [[nodiscard]] std::vector<pid_t> list_step_writers() const;
  // Returns a writer that was started after that call and that SIGKILL has ended, or 0.
  pid_t find_killed_writer_id();
  // The same for a writer whose end cannot be known, because no descriptor was left for it.
  [[nodiscard]] pid_t get_unwatched_writer_id() const { return unwatched_writer_id_; }
  // It is empty in a job with several steps.
  ContainerWriters& get_container_writers() { return container_writers_; }
  // The user has been told of those writers, and to end those that run. So their kills count no
  // more.
  void acknowledge_step_writers();

 private:
  struct Interval {
    Time start_time = kNever;
    Time end_time;
  };

  struct StepProcess {
    FileDescriptor pidfd;
    bool is_namespace_init = false;
    bool is_acknowledged = false;
  };

  // Returns false if the thread or one of its ancestors was reaped before it could be read.
  bool record_ancestry(pid_t thread_id, Time now);
  void record_process(const ProcessStatus& process, Time now);
  void record_unknown_writer();
  void check_for_kill(pid_t process_id, pid_t thread_id);
  void erase_exited_step_processes();

  // The time of the last record, which tells a process from a later one with its id.
  absl::flat_hash_map<pid_t, Time> process_times_;
  absl::flat_hash_map<pid_t, Time> session_times_;
  // When each writer that had exited before its record can have made changes.
  absl::flat_hash_map<pid_t, Interval> unknown_writers_;
  Interval lost_changes_;
  ContainerWriters container_writers_;
  // The threads and processes that need no further record until recent_expiry_time_.
  absl::flat_hash_set<pid_t> recent_ids_;
  Time recent_expiry_time_;
  bool tracks_steps_ = false;
  absl::flat_hash_set<pid_t> initial_ids_;  // Of the processes before the steps.
  absl::flat_hash_map<pid_t, StepProcess> step_processes_;
  pid_t killed_writer_id_ = 0;
  pid_t unwatched_writer_id_ = 0;
  std::size_t prune_count_ = 0;  // Of step_processes_.
};

}  // namespace ramvol
