#include "job/job_shutdown.h"

#include "base/terminal_text.h"
#include "base/units.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

constexpr Duration kWriterTimeout = 30s;  // From the command's exit.
constexpr Duration kWaitWarningDelay = 5s;
constexpr Duration kKillDelay = 2s;  // The least time from SIGTERM to SIGKILL.
constexpr Duration kCheckInterval = 50ms;
// The mount and the supervisor have a higher priority than the writer for which they wait.
constexpr Duration kCheckIntervalBesideWriter = 500ms;

class JobShutdown {
 public:
  JobShutdown(JobProcess& process, MountedVolumes& volumes, JobCompletion& completion)
      : process_(process), volumes_(volumes), completion_(completion) {}

  void end_descendants() {
    for (Time check_time = exit_time_; !status_.has_ended;) {
      if (read_boot_clock() >= check_time) {
        check_time = check_descendants();
      }
      record_signals();
      if (!status_.has_ended) {
        volumes_.get_loop().run_once(get_time_until(check_time));
      }
    }
    record_signals();
    completion_.record_orphan_failures(status_.failed_orphans);
    if (status_.terminated_count > 0) {
      completion_.record_termination(termination_time_);
    }
    completion_.record_descendant_exit();
  }

  // The kernel also reports the last close of a descendant's file a moment after its exit.
  void wait_for_outside_writers() {
    while (may_wait() && completion_.has_writer()) {
      warn_of_long_wait();
      volumes_.get_loop().run_once(kCheckInterval);
    }
    completion_.record_job_end();
  }

 private:
  [[nodiscard]] bool may_wait() const {
    return completion_.expects_output() && read_boot_clock() - exit_time_ < kWriterTimeout;
  }

  // A descendant that computes, or waits for any mount, may have yet to open its output.
  [[nodiscard]] bool are_descendants_idle() const {
    return std::min(status_.idle_duration, read_boot_clock() - request_time_) >=
           kDescendantGracePeriod;
  }

  void warn_of_long_wait() {
    if (read_boot_clock() - exit_time_ >= kWaitWarningDelay && !std::exchange(has_warned_, true)) {
      const DescendantRecord* process = completion_.find_awaited_descendant();
      print_warning(fmt::format(
          "the command has exited; waiting up to {} for {}", format_duration(kWriterTimeout),
          process != nullptr         ? process->format_name()
          : completion_.has_writer() ? "processes that write to its directories"
                                     : "processes that it has left running"));
    }
  }

  // Returns when to call again.
  Time check_descendants() {
    if (termination_time_ == kNever) {
      completion_.record_descendants(status_.descendants);
    }
    if (!is_killing_ && may_wait() &&
        (completion_.has_writer() || completion_.find_awaited_descendant() != nullptr) &&
        read_boot_clock() - exit_time_ >= kDescendantGracePeriod) {
      warn_of_long_wait();
      process_.sample_activity();
      request_time_ = read_boot_clock() + kCheckIntervalBesideWriter;
      return request_time_;
    }
    end_idle_descendants();
    return read_boot_clock() + kCheckInterval;
  }

  void end_idle_descendants() {
    const Time now = read_boot_clock();
    if (is_killing_ || status_.is_termination_pending) {
      return;
    }
    if (may_wait()) {
      process_.sample_activity();
      request_time_ = volumes_.has_pending_request() ? now : request_time_;
      warn_of_long_wait();
    }
    if (now - exit_time_ < kDescendantGracePeriod ||
        (may_wait() && (completion_.has_writer() || !are_descendants_idle()))) {
      return;
    }
    // A handler of SIGTERM that has begun to save its state must be able to finish.
    if (now - termination_time_ >= kKillDelay &&
        !(may_wait() && completion_.has_changed_since(termination_time_))) {
      is_killing_ = true;
      process_.kill_descendants();
      return;
    }
    termination_time_ = std::min(termination_time_, now);
    const int previous_count = status_.terminated_count;
    process_.terminate_descendants();
    if (status_.terminated_count > previous_count) {
      record_interruption();
    }
  }

  void record_signals() {
    if (is_killing_ || status_.is_termination_pending) {
      record_interruption();
    }
    if (status_.terminated_descendants && !std::exchange(has_recorded_termination_, true)) {
      completion_.record_terminated_descendants(*status_.terminated_descendants);
    }
  }

  void record_interruption() {
    completion_.record_interruption(
        fmt::format("it was still being written when the command's descendants got {}; let the "
                    "command wait for them, or stop them",
                    is_killing_ ? "SIGKILL" : "SIGTERM"),
        is_killing_ ? termination_time_ : kNever);
  }

  JobProcess& process_;
  MountedVolumes& volumes_;
  JobCompletion& completion_;
  const JobStatus& status_ = process_.get_status();
  // The waits count from the report of the command's exit, because a paused mount delays writers.
  const Time exit_time_ = read_boot_clock();
  // Of the last check at which a mount had a pending request, or of the first after a writer.
  Time request_time_;
  Time termination_time_ = kNever;  // Of the first SIGTERM.
  bool is_killing_ = false;
  bool has_recorded_termination_ = false;
  bool has_warned_ = false;
};

}  // namespace

void shut_down_job(JobProcess& process, MountedVolumes& volumes, JobCompletion& completion) {
  JobShutdown shutdown(process, volumes, completion);
  shutdown.end_descendants();
  shutdown.wait_for_outside_writers();
}

}  // namespace ramvol
