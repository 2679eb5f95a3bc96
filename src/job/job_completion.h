// The one place that decides whether the output of a job is complete. Nothing is sealed or
// published without check_output(). docs/design/job-completion.md has the rules.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "job/job_directory.h"

namespace ramvol {

// A writable mount whose contents outlive the job.
struct JobOutput {
  std::string directory;
  JobDirectory* mount = nullptr;
  // Also true for an --output, and for a cache that may be published.
  bool is_to_be_sealed = false;
  bool is_cache = false;

  // An incomplete --output or sealed volume cannot be repaired, so it needs evidence that every
  // process that may write it has succeeded.
  [[nodiscard]] bool needs_evidence() const { return is_to_be_sealed && !is_cache; }
};

class JobCompletion {
 public:
  // A process that has changed an output counts as its writer for this long, even with no open
  // file.
  static constexpr Duration kWriterQuietPeriod = 2s;

  // The mount must outlive the last call of any method.
  void add_output(JobOutput output) { outputs_.push_back({std::move(output)}); }

  void record_cancellation(int signal_number);
  // `exit_time` is that of a CommandExit.
  void record_command_exit(int exit_code, Time exit_time, pid_t command_id);
  // `descendants` are all that run. Call it only until they get SIGTERM.
  void record_descendants(const std::vector<DescendantRecord>& descendants);
  // `descendants` have got the first SIGTERM. Must follow the record_interruption() for that.
  void record_terminated_descendants(const std::vector<DescendantRecord>& descendants);
  void record_orphan_failures(const std::vector<DescendantRecord>& orphans);
  // Descendants get a signal now. Every output that has a writer, or has changed since
  // `change_time`, is incomplete. `cause` is for the error message.
  void record_interruption(const std::string& cause, Time change_time = kNever);
  // Descendants have got SIGTERM, which was requested at `time`.
  void record_termination(Time time) { termination_time_ = time; }
  // From now on the writers of an output are outside the job.
  void record_descendant_exit() { has_descendants_ = false; }
  // Ends the wait for writers. An output that is to be sealed must not have one now or later.
  void record_job_end();
  // Replaces a command's exit and the job's end, once wait_for_step_writers() has succeeded.
  // `request_time` counts as that exit, so a later ENOSPC forbids the publication.
  void record_last_step(Time request_time);

  [[nodiscard]] bool has_command_succeeded() const { return exit_code_ == 0; }
  // Returns whether a wait can still lead to a complete output.
  [[nodiscard]] bool expects_output() const;
  [[nodiscard]] bool has_writer() const;
  // Returns one of the recorded descendants that must exit by itself, or null.
  [[nodiscard]] const DescendantRecord* find_awaited_descendant() const;
  [[nodiscard]] bool has_changed_since(Time time) const;

  // Succeeds if the output on `directory` is complete. The caller must also have saved its changes.
  // A later call can fail again, so call it before each step that cannot be undone.
  [[nodiscard]] Result<void> check_output(const std::string& directory) const;

 private:
  struct Output : JobOutput {
    // Its writable files are taken for the lock files and logs of idle servers.
    bool is_held_by_servers = false;
    bool was_held_at_termination = false;
    std::optional<std::string> interruption_cause;
    std::optional<std::string> failure_cause;
  };

  [[nodiscard]] bool is_written(const Output& output) const;
  [[nodiscard]] bool needs_exit_of(const Output& output, const DescendantRecord& process) const;
  [[nodiscard]] bool is_affected_by(const Output& output, const DescendantRecord& orphan) const;
  [[nodiscard]] std::optional<std::string> find_incompleteness_cause(const Output& output) const;

  std::vector<Output> outputs_;
  std::optional<int> exit_code_;
  pid_t command_id_ = 0;
  std::vector<DescendantRecord> descendants_;
  std::optional<int> cancellation_signal_;
  Time exit_time_ = kNever;         // Of the command. A lower bound.
  Time exit_report_time_ = kNever;  // When this process has learnt of that exit.
  Time end_time_ = kNever;          // Of the job.
  Time termination_time_ = kNever;
  bool has_descendants_ = true;
};

}  // namespace ramvol
