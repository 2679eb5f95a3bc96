#include "job/step_publication.h"

#include "base/error.h"
#include "job/job_identity.h"
#include "net/boot_clock.h"
#include "os/process_exit.h"
#include "os/process_status.h"

namespace ramvol {
namespace {

// A script can make each change in a new process, so a change counts even if its thread has gone.
constexpr Duration kExitedWriterQuietPeriod = 250ms;
constexpr Duration kStepWriterTimeout = JobCompletion::kWriterQuietPeriod + 500ms;
constexpr Duration kStepCheckInterval = 10ms;

// Returns for how long after its last change the directory counts as being written.
Duration get_quiet_period(const DirectoryActivity& activity, Time request_time,
                          pid_t requester_pid) {
  if (activity.last_change_time > request_time) {
    return JobCompletion::kWriterQuietPeriod;
  }
  // The shell that has run `ramvol unmount` is waiting for it.
  const bool is_writer_idle = !activity.may_last_writer_exist ||
                              is_ancestor_process(activity.last_writer_id, requester_pid);
  return is_writer_idle ? kExitedWriterQuietPeriod : JobCompletion::kWriterQuietPeriod;
}

// A process that has changed an output may be sleeping before its next change.
std::optional<std::string> find_running_step_writer(const JobOutput& output, pid_t requester_pid) {
  for (const pid_t id : output.mount->get_writers().list_step_writers()) {
    if (!is_ancestor_process(id, requester_pid)) {
      return fmt::format("process={:?} pid={} has changed it and still runs",
                         read_process_status(id).value_or(ProcessStatus()).name, id);
    }
  }
  return std::nullopt;
}

}  // namespace

Result<void> wait_for_step_writers(EventLoop& loop, const JobOutput& output, pid_t requester_pid) {
  constexpr const char* kOpenFileCause = "a process has a file there open or mapped for writing";
  for (const Time request_time = read_boot_clock();; loop.run_once(kStepCheckInterval)) {
    const DirectoryActivity activity = output.mount->get_activity();
    const Time now = read_boot_clock();
    // In this order, one of the two checks sees a writer that is killed meanwhile.
    std::optional<std::string> cause = find_running_step_writer(output, requester_pid);
    if (const pid_t id = output.mount->get_writers().find_killed_writer_id(); id != 0) {
      return make_error(
          ErrorCode::kSystem,
          "directory={} stays mounted and is not published, because SIGKILL has ended "
          "pid={}, which had changed it; if the files are complete, repeat the command",
          output.directory, id);
    }
    if (const pid_t id = output.mount->get_writers().get_unwatched_writer_id(); id != 0) {
      return make_error(ErrorCode::kSystem,
                        "directory={} stays mounted and is not published, because pid={} had "
                        "changed it, and {}, or, if the files are complete, repeat the command",
                        output.directory, id, kPidfdLimitCause);
    }
    if (!cause && !activity.has_writable_files &&
        now - activity.last_change_time < get_quiet_period(activity, request_time, requester_pid)) {
      cause = "a process still changes it";
    }
    if (!cause && !activity.has_writable_files && output.mount->try_freeze_tree()) {
      return {};
    }
    if (now - request_time >= kStepWriterTimeout) {
      return make_error(ErrorCode::kBusy,
                        "directory={} stays mounted and is not published, because {}; end that "
                        "process, and repeat the command",
                        output.directory, cause.value_or(kOpenFileCause));
    }
  }
}

}  // namespace ramvol
