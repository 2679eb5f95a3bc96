#include "job/job_completion.h"

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/check.h"
#include "base/error.h"
#include "job/job_supervisor.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

constexpr const char* kOutsideWriterCause = "a process outside the job still wrote to it";
// The exit of a container's process that precedes the command's can be seen this much later.
constexpr Duration kExitReportDelay = 50ms;

}  // namespace

void JobCompletion::record_cancellation(int signal_number) {
  cancellation_signal_ = cancellation_signal_.value_or(signal_number);
}

// A staged directory dates a change by its first report, so those so far must precede the exit.
void JobCompletion::record_command_exit(int exit_code, Time exit_time, pid_t command_id) {
  for (const Output& output : outputs_) {
    std::ignore = output.mount->get_activity();
  }
  exit_code_ = exit_code;
  command_id_ = command_id;
  exit_report_time_ = read_boot_clock();
  exit_time_ = std::min(exit_time, exit_report_time_);
}

void JobCompletion::record_descendants(const std::vector<DescendantRecord>& descendants) {
  descendants_ = descendants;
  const bool are_all_servers = std::ranges::all_of(descendants, &DescendantRecord::is_server);
  for (Output& output : outputs_) {
    output.is_held_by_servers =
        !output.needs_evidence() && are_all_servers &&
        std::ranges::any_of(descendants, [&output](const DescendantRecord& process) {
          return output.mount->get_writers().has_change_by(process);
        });
  }
}

void JobCompletion::record_terminated_descendants(
    const std::vector<DescendantRecord>& descendants) {
  descendants_.clear();
  for (Output& output : outputs_) {
    output.was_held_at_termination = std::exchange(output.is_held_by_servers, false) &&
                                     output.mount->get_activity().has_writable_files;
    const auto process = std::ranges::find_if(
        descendants, [&](const DescendantRecord& other) { return needs_exit_of(output, other); });
    if (process != descendants.end()) {
      output.interruption_cause = fmt::format(
          "{}{} had not exited, so it was possibly still being written when the command's "
          "descendants got SIGTERM; let the command wait for that process, or stop it",
          process->format_name(), process->is_detached ? ", which may have changed it," : "");
    }
  }
}

void JobCompletion::record_orphan_failures(const std::vector<DescendantRecord>& orphans) {
  for (Output& output : outputs_) {
    const auto orphan = std::ranges::find_if(
        orphans, [&](const DescendantRecord& other) { return is_affected_by(output, other); });
    if (orphan != orphans.end()) {
      output.failure_cause = fmt::format(
          "the command left work in the background, and a descendant then ended with exit_code={}: "
          "{}{}",
          orphan->exit_code, orphan->format_name(),
          orphan->exit_code == kSignalExitCodeBase + SIGTERM && !orphan->is_terminated
              ? "; if the command stops that process, let it also wait for it"
              : "");
    }
  }
}

void JobCompletion::record_interruption(const std::string& cause, Time change_time) {
  for (Output& output : outputs_) {
    if (!output.interruption_cause &&
        (is_written(output) || output.mount->get_activity().last_change_time >= change_time)) {
      output.interruption_cause = cause;
    }
  }
}

void JobCompletion::record_job_end() {
  record_interruption(kOutsideWriterCause);
  end_time_ = read_boot_clock();
}

void JobCompletion::record_last_step(Time request_time) {
  exit_code_ = 0;
  exit_time_ = exit_report_time_ = request_time;
  record_descendant_exit();
  end_time_ = read_boot_clock();
}

bool JobCompletion::expects_output() const {
  return has_command_succeeded() && !cancellation_signal_ && !outputs_.empty();
}

bool JobCompletion::has_writer() const {
  return std::ranges::any_of(outputs_, [this](const Output& output) { return is_written(output); });
}

const DescendantRecord* JobCompletion::find_awaited_descendant() const {
  const auto process = std::ranges::find_if(descendants_, [this](const DescendantRecord& other) {
    return std::ranges::any_of(outputs_,
                               [&](const Output& output) { return needs_exit_of(output, other); });
  });
  return process != descendants_.end() ? &*process : nullptr;
}

bool JobCompletion::has_changed_since(Time time) const {
  return std::ranges::any_of(outputs_, [time](const Output& output) {
    return output.mount->get_activity().last_change_time >= time;
  });
}

// A mapping keeps its file open. A script can make each change in a new process. Processes outside
// the job may use a volume that stays writable, as they may any mount.
bool JobCompletion::is_written(const Output& output) const {
  if (!has_descendants_ && !output.is_to_be_sealed) {
    return false;
  }
  const DirectoryActivity activity = output.mount->get_activity();
  const Time change_time = activity.last_change_time;
  return (activity.has_writable_files && !output.is_held_by_servers) ||
         (read_boot_clock() - change_time < kWriterQuietPeriod &&
          ((has_descendants_ && change_time > exit_report_time_) ||
           activity.may_last_writer_exist));
}

// A process that sleeps may be between two changes. A server needs no such suspicion, because it
// acts for its clients.
bool JobCompletion::needs_exit_of(const Output& output, const DescendantRecord& process) const {
  const WriterHistory& writers = output.mount->get_writers();
  return output.needs_evidence() &&
         (!process.is_detached || writers.has_change_by(process) ||
          (!process.is_server && writers.may_have_change_by(process, command_id_)));
}

// Returns whether `output` may lack the work of `orphan`, which has failed.
bool JobCompletion::is_affected_by(const Output& output, const DescendantRecord& orphan) const {
  const WriterHistory& writers = output.mount->get_writers();
  const bool is_sigterm = orphan.exit_code == kSignalExitCodeBase + SIGTERM;
  const bool is_sigpipe = orphan.exit_code == kSignalExitCodeBase + SIGPIPE;
  if (output.needs_evidence() && orphan.is_terminated) {
    return !is_sigterm && !is_sigpipe && writers.has_change_by(orphan);
  }
  if (output.needs_evidence()) {
    return (!orphan.is_detached && !orphan.may_be_intended) || writers.has_change_by(orphan) ||
           writers.may_have_change_by(orphan, command_id_);
  }
  if (output.was_held_at_termination && orphan.is_terminated && writers.has_change_by(orphan)) {
    return orphan.is_killed || !is_sigterm;
  }
  const DirectoryActivity activity = output.mount->get_activity();
  const Time write_time = std::max(activity.last_change_time, activity.last_writable_file_time);
  return std::min(write_time, orphan.end_time) - exit_time_ >= kDescendantGracePeriod &&
         (orphan.is_terminated ? orphan.is_killed && !is_sigterm && !is_sigpipe
                               : orphan.is_killed || !is_sigterm);
}

std::optional<std::string> JobCompletion::find_incompleteness_cause(const Output& output) const {
  if (!has_command_succeeded() || end_time_ == kNever) {
    return "the command has not succeeded";
  }
  if (output.is_to_be_sealed && cancellation_signal_) {
    return fmt::format("the job was cancelled by SIG{}", sigabbrev_np(*cancellation_signal_));
  }
  if (output.interruption_cause) {
    return output.interruption_cause;
  }
  const DirectoryActivity activity = output.mount->get_activity();
  if (output.mount->had_writable_file_at(termination_time_)) {
    return "it was still being written when the command's descendants got SIGTERM";
  }
  if (activity.last_refusal_time > exit_time_) {
    return "a change after the command's exit failed with ENOSPC";
  }
  if (output.failure_cause) {
    return output.failure_cause;
  }
  if (auto cause = output.mount->get_writers().get_container_writers().find_interruption(
          exit_report_time_ + kExitReportDelay);
      cause && output.needs_evidence()) {
    return cause;
  }
  if (output.is_to_be_sealed &&
      (activity.has_writable_files || activity.last_change_time > end_time_)) {
    return kOutsideWriterCause;
  }
  return std::nullopt;
}

Result<void> JobCompletion::check_output(const std::string& directory) const {
  const auto output = std::ranges::find(outputs_, directory, &Output::directory);
  RAMVOL_CHECK(output != outputs_.end(), "directory={}", directory);
  if (const std::optional<std::string> cause = find_incompleteness_cause(*output)) {
    return make_error(ErrorCode::kSystem, "directory={} may be incomplete: {}", directory, *cause);
  }
  return {};
}

}  // namespace ramvol
