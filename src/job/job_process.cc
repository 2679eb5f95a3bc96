#include "job/job_process.h"

#include <poll.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include "base/error.h"
#include "base/socket_pair.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

using MessageType = JobMessage::Type;

// The supervisor reads /proc, which can wait for a process that waits for a mount. On a slow
// machine it needs seconds for dozens of processes, and a timeout can cost the job its output.
constexpr Duration kTerminationTimeout = 5s;

}  // namespace

Result<JobProcess> JobProcess::create(const JobCommand& command) {
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  FileDescriptor lease_timer(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK));
  if (!lease_timer.is_valid()) {
    return make_system_error("timerfd_create");
  }
  const pid_t pid = fork();
  if (pid < 0) {
    return make_system_error("fork");
  }
  if (pid == 0) {
    sockets->first.reset();
    const Result<void> result =
        run_job_guard(std::move(sockets->second), std::move(lease_timer), command);
    _exit(result ? 0 : report_error(result.error()));
  }
  return JobProcess(pid, std::move(sockets->first), std::move(lease_timer));
}

void JobProcess::start_command() const { send_job_message(socket_, {MessageType::kStartCommand}); }

void JobProcess::forward_signal(int signal_number) const {
  send_job_message(socket_, {MessageType::kSignalCommand, signal_number});
}

void JobProcess::forward_terminal_signal(int signal_number) const {
  send_job_message(socket_, {MessageType::kSignalCommandGroup, signal_number});
}

void JobProcess::set_lease_expiry_time(Time time, bool has_missed_write) {
  has_missed_write_ |= has_missed_write;
  stop_time_ = time == kNever ? kNever : time - kDescendantStopTimeout;
  update_lease_timer();
}

// An expired timer stays expired until the supervisor reports, because it may have been paused too.
void JobProcess::update_lease_timer() {
  const Time now = read_boot_clock();
  if (stop_count_ ? stop_time_ <= now : (stop_time_ == timer_time_ || timer_time_ <= now)) {
    return;
  }
  if (status_.has_run_without_lease && has_missed_write_) {
    kill_descendants();
    return;
  }
  timer_time_ = stop_time_;
  // A value of zero disarms the timer.
  const itimerspec value{
      .it_interval = to_timespec(kDescendantStopTimeout),
      .it_value = to_timespec(stop_time_ == kNever ? 0ns : std::max(stop_time_ - Time(), 1ns))};
  timerfd_settime(lease_timer_.get(), TFD_TIMER_ABSTIME, &value, nullptr);
  if (const std::optional<int> count = std::exchange(stop_count_, std::nullopt)) {
    status_.has_run_without_lease = false;
    had_missed_write_ = std::exchange(has_missed_write_, false);
    send_job_message(socket_, {MessageType::kResumeDescendants, *count});
  }
}

void JobProcess::sample_activity() {
  if (!std::exchange(is_sample_pending_, true)) {
    send_job_message(socket_, {MessageType::kSampleActivity});
  }
}

void JobProcess::terminate_descendants() {
  status_.is_termination_pending = true;
  send_job_message(socket_, {MessageType::kTerminateDescendants});
  const Time deadline = read_boot_clock() + kTerminationTimeout;
  while (status_.is_termination_pending && wait_for_message(get_time_until(deadline))) {
    receive_messages();
  }
}

void JobProcess::kill_descendants() const {
  send_job_message(socket_, {MessageType::kKillDescendants});
}

bool JobProcess::wait_for_message(Duration timeout) const {
  pollfd descriptor{socket_.get(), POLLIN};
  const timespec timeout_value = to_timespec(timeout);
  return !status_.has_ended && ppoll(&descriptor, 1, &timeout_value, nullptr) > 0;
}

void JobProcess::receive_messages() {
  while (wait_for_message(0s)) {
    if (const std::optional<JobMessage> message = receive_job_message(socket_)) {
      handle_message(*message);
    } else {
      record_end();
    }
  }
}

void JobProcess::handle_message(const JobMessage& message) {
  switch (message.type) {
    case MessageType::kCommandExited:
      status_.exit_code = message.value;
      status_.exit_time = message.time;
      status_.command_id = message.descendants.front().id;
      last_activity_time_ = read_boot_clock();
      break;
    case MessageType::kActivitySampled: {
      const Time now = read_boot_clock();
      is_sample_pending_ = false;
      status_.descendants = message.descendants;
      last_activity_time_ = message.value != 0 ? now : last_activity_time_;
      status_.idle_duration = now - last_activity_time_;
      break;
    }
    case MessageType::kDescendantsTerminated:
      status_.is_termination_pending = false;
      status_.terminated_count += message.value;
      if (!status_.terminated_descendants) {
        status_.terminated_descendants = message.descendants;
      }
      break;
    case MessageType::kDescendantsFailed:
      status_.failed_orphans.insert(status_.failed_orphans.end(), message.descendants.begin(),
                                    message.descendants.end());
      break;
    case MessageType::kDescendantsStopped:
      stop_count_ = message.value;
      had_missed_write_ = false;
      update_lease_timer();
      break;
    case MessageType::kHelperDied:
      status_.has_helper_died = true;
      break;
    case MessageType::kStopWasLate:
      status_.has_run_without_lease = true;
      has_missed_write_ |= message.value != 0 && had_missed_write_;
      break;
    case MessageType::kAllExited:
      status_.may_have_descendants = false;
      record_end();
      break;
    default:
      break;
  }
}

// A command that is killed together with its descendants, or with its supervisor, has no message.
void JobProcess::record_end() {
  waitpid(guard_pid_, nullptr, 0);
  status_.exit_code = status_.exit_code.value_or(kSignalExitCodeBase + SIGKILL);
  status_.is_termination_pending = false;
  status_.has_ended = true;
}

}  // namespace ramvol
