#include "job/job_completion.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/error.h"
#include "job/job_supervisor.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

constexpr const char* kOutsideWriterCause = "a process outside the job still wrote to it";

}  // namespace

void JobCompletion::record_cancellation(int signal_number) {
  cancellation_signal_ = cancellation_signal_.value_or(signal_number);
}

void JobCompletion::record_command_exit(int exit_code) {
  exit_code_ = exit_code;
  exit_time_ = read_boot_clock();
}

void JobCompletion::record_late_writers() {
  for (Output& output : outputs_) {
    const DirectoryActivity activity = output.mount->get_activity();
    output.has_had_late_writer |= activity.has_writable_files ||
                                  activity.last_change_time - exit_time_ > kDescendantGracePeriod;
  }
}

void JobCompletion::record_orphan_failure(int exit_code) { orphan_exit_code_ = exit_code; }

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
  exit_time_ = request_time;
  record_descendant_exit();
  end_time_ = read_boot_clock();
}

bool JobCompletion::expects_output() const {
  return has_command_succeeded() && !cancellation_signal_ && !outputs_.empty();
}

bool JobCompletion::has_writer() const {
  return std::ranges::any_of(outputs_, [this](const Output& output) { return is_written(output); });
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
  return activity.has_writable_files ||
         (read_boot_clock() - change_time < kWriterQuietPeriod &&
          ((has_descendants_ && change_time > exit_time_) || activity.may_last_writer_exist));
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
  if (output.has_had_late_writer && orphan_exit_code_) {
    return fmt::format(
        "it was written after the command's exit, and a descendant then ended with exit_code={}",
        *orphan_exit_code_);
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
