#include "anchor/daemon_process.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>

#include "anchor/exiting_process.h"
#include "base/error.h"
#include "base/socket_pair.h"
#include "base/thread_priority.h"

namespace ramvol {
namespace {

// Runs in the child. The anchor has one thread, so any function may be called after fork().
[[noreturn]] void execute_daemon(const DaemonBinary& binary, int channel, pid_t anchor_pid) {
  // SIGKILL also ends a stopped process. The anchor may have died before the prctl().
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != anchor_pid) {
    _exit(EXIT_FAILURE);
  }
  raise_thread_priority();  // Also for the loading of the program.
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  dup2(STDERR_FILENO, STDOUT_FILENO);
  fcntl(channel, F_SETFD, 0);
  fcntl(binary.file.get(), F_SETFD, 0);  // An interpreter opens a wrapper script through it.
  setenv(kChannelVariable, std::to_string(channel).c_str(), 1);
  std::string program_name = binary.path;
  const std::array<char*, 2> arguments = {program_name.data(), nullptr};
  fexecve(binary.file.get(), arguments.data(), environ);
  const Error error = make_system_error("cannot execute it").value();
  std::ignore = send_message(channel, {kFailedMessage, {{"reason", error.message}}});
  _exit(EXIT_FAILURE);
}

DaemonExit describe_exit(int wait_status, const std::string& reported_failure) {
  if (WIFEXITED(wait_status)) {
    return {DaemonExit::Cause::kFailure,
            reported_failure.empty() ? fmt::format("exited with code {}", WEXITSTATUS(wait_status))
                                     : fmt::format("failed: {}", reported_failure)};
  }
  const int signal_number = WTERMSIG(wait_status);
  const bool is_external = signal_number == SIGKILL || signal_number == SIGTERM;
  return {is_external ? DaemonExit::Cause::kExternal : DaemonExit::Cause::kFailure,
          fmt::format("ended on signal {} ({})", signal_number, strsignal(signal_number))};
}

}  // namespace

Result<std::shared_ptr<DaemonBinary>> open_daemon_binary(const std::filesystem::path& path) {
  FileDescriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!file.is_valid()) {
    const std::string cause = std::strerror(errno);
    return make_error(ErrorCode::kInvalidArgument, "cannot open daemon=\"{}\": {}",
                      absl::Utf8SafeCHexEscape(path.string()), cause);
  }
  if (struct stat status{}; fstat(file.get(), &status) == 0 && (status.st_mode & S_IWOTH) != 0) {
    return make_error(ErrorCode::kPermissionDenied,
                      "daemon=\"{}\" is writable by every user; run `chmod o-w` on it",
                      absl::Utf8SafeCHexEscape(path.string()));
  }
  return std::make_shared<DaemonBinary>(path, std::move(file));
}

Result<std::unique_ptr<DaemonProcess>> DaemonProcess::spawn(std::shared_ptr<DaemonBinary> binary,
                                                            Duration now) {
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  auto& [anchor_end, daemon_end] = *sockets;
  const pid_t anchor_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) {
    return make_system_error("fork");
  }
  if (pid == 0) {
    execute_daemon(*binary, daemon_end.get(), anchor_pid);
  }
  return std::unique_ptr<DaemonProcess>(
      new DaemonProcess(std::move(binary), pid, std::move(anchor_end), now));
}

DaemonProcess::DaemonProcess(std::shared_ptr<DaemonBinary> binary, pid_t pid,
                             FileDescriptor channel, Duration now)
    : binary_(std::move(binary)), pid_(pid), channel_(std::move(channel)), progress_time_(now) {}

DaemonProcess::~DaemonProcess() {
  if (!is_reaped_) {
    kill(pid_, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
  }
}

Duration DaemonProcess::get_serving_duration() const {
  return state_ == State::kReady ? progress_time_ - ready_time_ : Duration::zero();
}

std::optional<UpgradeRequest> DaemonProcess::receive_messages(Duration now) {
  std::optional<UpgradeRequest> request;
  errno = 0;
  while (const auto message = receive_message(channel_.get(), MSG_DONTWAIT)) {
    if (message->type == kLoadedMessage && state_ == State::kLoading) {
      state_ = State::kLoaded;
    } else if (message->type == kReadyMessage && state_ == State::kRecovering) {
      state_ = State::kReady;
      ready_time_ = now;
    } else if (message->type == kFailedMessage) {
      reported_failure_ = message->get_text("reason").substr(0, kMaxFailureLength);
    } else if (message->type == kUpgradeMessage) {
      request = {message->get_number("upgrade_id"), message->get_text("path")};
    }
    progress_time_ = now;
  }
  if (errno != EAGAIN) {
    channel_.reset();
  }
  return request;
}

void DaemonProcess::send_start(const StartParameters& parameters, std::span<const int> descriptors,
                               Duration now) {
  state_ = State::kRecovering;
  progress_time_ = now;
  const Result<void> result =
      send_message(channel_.get(), encode_start_message(parameters), descriptors);
  if (!result) {
    fail(fmt::format("did not start: {}", result.error().message));
  }
}

void DaemonProcess::terminate(std::string description) {
  kill_child({DaemonExit::Cause::kPlanned, std::move(description)});
}

void DaemonProcess::fail(std::string description) {
  kill_child({DaemonExit::Cause::kFailure, std::move(description)});
}

void DaemonProcess::kill_child(DaemonExit exit) {
  if (!forced_exit_ && !is_reaped_) {
    forced_exit_ = std::move(exit);
    kill(pid_, SIGKILL);
  }
}

std::optional<DaemonExit> DaemonProcess::reap_child(Duration now) {
  int wait_status = 0;
  if (waitpid(pid_, &wait_status, WNOHANG) != pid_) {
    const std::optional<int> pending_status = read_pending_exit_status(pid_);
    exit_deadline_ =
        pending_status ? std::optional(exit_deadline_.value_or(now + kExitTimeout)) : std::nullopt;
    if (!exit_deadline_ || now < *exit_deadline_) {
      return std::nullopt;
    }
    wait_status = *pending_status;
  }
  is_reaped_ = true;
  receive_messages(progress_time_);  // Its last message may give the reason.
  return forced_exit_.value_or(describe_exit(wait_status, reported_failure_));
}

}  // namespace ramvol
