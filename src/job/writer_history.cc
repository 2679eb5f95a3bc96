#include "job/writer_history.h"

#include <unistd.h>

#include "net/boot_clock.h"
#include "os/mount_users.h"
#include "os/process_exit.h"
#include "os/process_status.h"

namespace ramvol {
namespace {

// A record reads /proc, so a thread gets at most one in this time.
constexpr Duration kWriterRecordInterval = 100ms;

}  // namespace

void WriterHistory::start_tracking_steps() {
  tracks_steps_ = true;
  const std::vector<pid_t> ids = list_numeric_entries("/proc");
  initial_ids_.insert(ids.begin(), ids.end());
}

void WriterHistory::record_change(pid_t thread_id, Time earliest_time) {
  const Time now = read_boot_clock();
  if (now >= recent_expiry_time_) {
    recent_ids_.clear();
    recent_expiry_time_ = now + kWriterRecordInterval;
  }
  if (thread_id <= 0 || !recent_ids_.insert(thread_id).second) {
    return;
  }
  const bool was_identified =
      process_times_.contains(thread_id) && !unknown_writers_.contains(thread_id);
  const pid_t session_id = getsid(thread_id);
  if (session_id >= 0) {
    session_times_[session_id] = now;
  }
  if ((!record_ancestry(thread_id, now) || session_id < 0) && !was_identified) {
    Interval& interval = unknown_writers_[thread_id];
    interval = {std::min(interval.start_time, earliest_time), now};
    record_unknown_writer();
  }
}

bool WriterHistory::record_ancestry(pid_t thread_id, Time now) {
  std::optional<ProcessStatus> status =
      is_proc_of_own_namespace() ? read_process_status(thread_id) : std::nullopt;
  record_process(status.value_or(ProcessStatus{.process_id = thread_id}), now);
  pid_t last_id = thread_id;
  while (status && status->parent_id != getpid() && !recent_ids_.contains(status->parent_id)) {
    const pid_t child_session_id = status->session_id;
    last_id = status->parent_id;
    status = read_process_status(last_id);
    // A runner of steps, such as sshd, starts each in a new session, and outlives it.
    if (!status || (tracks_steps_ && status->session_id != child_session_id)) {
      break;
    }
    recent_ids_.insert(status->process_id);
    record_process(*status, now);
  }
  return status || may_thread_exist(last_id);
}

void WriterHistory::record_process(const ProcessStatus& process, Time now) {
  const pid_t process_id = process.process_id;
  process_times_[process_id] = now;
  if (!tracks_steps_) {
    container_writers_.record_writer(process);
    return;
  }
  if (initial_ids_.contains(process_id)) {
    return;
  }
  if (step_processes_.size() >= prune_count_) {
    erase_exited_step_processes();
    prune_count_ = step_processes_.size() + 16;
  }
  const auto entry = step_processes_.find(process_id);
  if (entry != step_processes_.end() && !has_process_exited(entry->second.pidfd)) {
    return;
  }
  if (std::optional<FileDescriptor> pidfd = open_pidfd(process_id); !pidfd) {
    unwatched_writer_id_ = process_id;
  } else if (pidfd->is_valid()) {
    step_processes_[process_id] = {std::move(*pidfd), process.is_namespace_init};
  }
}

// A step stops its own processes with SIGTERM, and reports the failure of those that it runs.
void WriterHistory::check_for_kill(pid_t process_id, pid_t thread_id) {
  const auto process = step_processes_.find(process_id);
  if (process != step_processes_.end() && !process->second.is_acknowledged &&
      was_process_killed(thread_id, process->second.pidfd)) {
    killed_writer_id_ = process_id;
  }
}

// The runtime of a container may kill its first process as a rule. So that counts only at a close.
void WriterHistory::erase_exited_step_processes() {
  absl::erase_if(step_processes_, [this](const auto& entry) {
    const bool has_exited = has_process_exited(entry.second.pidfd);
    if (has_exited && !entry.second.is_namespace_init) {
      check_for_kill(entry.first, entry.first);
    }
    return has_exited;
  });
}

// Before Linux 6.15, this is the last moment at which a kill can be seen.
void WriterHistory::record_close(pid_t thread_id) {
  container_writers_.record_close(thread_id);
  if (!step_processes_.empty()) {
    const std::optional<ProcessStatus> status = read_process_status(thread_id);
    check_for_kill(status ? status->process_id : thread_id, thread_id);
  }
}

pid_t WriterHistory::find_killed_writer_id() {
  erase_exited_step_processes();
  return killed_writer_id_;
}

void WriterHistory::acknowledge_step_writers() {
  for (const pid_t id : list_step_writers()) {
    step_processes_.at(id).is_acknowledged = true;
  }
  killed_writer_id_ = unwatched_writer_id_ = 0;
}

void WriterHistory::record_lost_changes(Time earliest_time) {
  lost_changes_ = {std::min(lost_changes_.start_time, earliest_time), read_boot_clock()};
  record_unknown_writer();
}

void WriterHistory::record_unknown_writer() {
  if (!tracks_steps_ && is_proc_of_own_namespace()) {
    container_writers_.record_unknown_writer();
  }
}

bool WriterHistory::has_change_by(const DescendantRecord& process) const {
  const auto has_record = [&process](const auto& times, pid_t id) {
    const auto entry = times.find(id);
    return entry != times.end() && entry->second >= process.start_time;
  };
  return has_record(process_times_, process.id) ||
         (process.is_detached && has_record(session_times_, process.session_id));
}

bool WriterHistory::may_have_change_by(const DescendantRecord& process, pid_t command_id) const {
  const auto overlaps_process = [&process](const Interval& interval) {
    return interval.end_time >= process.start_time && interval.start_time < process.end_time;
  };
  return overlaps_process(lost_changes_) || container_writers_.has_script_below(process.id) ||
         (process.may_have_had_children &&
          std::ranges::any_of(unknown_writers_, [&](const auto& entry) {
            return entry.first != command_id && overlaps_process(entry.second);
          }));
}

std::vector<pid_t> WriterHistory::list_writer_ids() const {
  std::vector<pid_t> ids;
  ids.reserve(process_times_.size());
  for (const auto& [id, time] : process_times_) {
    ids.push_back(id);
  }
  return ids;
}

std::vector<pid_t> WriterHistory::list_step_writers() const {
  std::vector<pid_t> ids;
  for (const auto& [id, process] : step_processes_) {
    if (!has_process_exited(process.pidfd)) {
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace ramvol
