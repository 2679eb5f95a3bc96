#include "anchor/supervisor.h"

#include <absl/strings/escaping.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>

#include "base/error.h"
#include "base/signals.h"
#include "base/units.h"

namespace ramvol {
namespace {

using State = DaemonProcess::State;
using Cause = DaemonExit::Cause;

constexpr Duration kProgressTimeout = 30s;
// A new binary loads while the old daemon still serves, but recovers while nothing serves.
constexpr Duration kUpgradeLoadTimeout = 5s;
constexpr Duration kUpgradeRecoveryTimeout = 3s;
// A daemon that has served for this long ends a crash loop, and confirms an upgrade.
constexpr Duration kStableDuration = 10s;

// Longer than kProgressInterval, so that an idle anchor wakes only for progress messages.
constexpr Duration kMaxWait = kProgressInterval * 3 / 2;
// A pause of the whole node counts for at most this long towards any timeout.
constexpr Duration kMaxClockStep = 2 * kProgressInterval;

// External kills, as by the OOM killer, roll back a new binary only from this many failures on.
constexpr int kMaxExternalKillCount = 3;

Time read_clock() { return Time(std::chrono::steady_clock::now().time_since_epoch()); }

std::string describe_process(const DaemonProcess& process, const std::string& event) {
  return fmt::format("daemon=\"{}\" pid={} {}",
                     absl::Utf8SafeCHexEscape(process.get_binary()->path.string()),
                     process.get_pid(), event);
}

}  // namespace

Duration get_restart_delay(int failure_count) {
  constexpr int kImmediateRestartCount = 2;
  constexpr int kMaxDoublingCount = 7;  // 2.56 s.
  if (failure_count <= kImmediateRestartCount) {
    return Duration::zero();
  }
  return 20ms * (1 << std::min(failure_count - kImmediateRestartCount - 1, kMaxDoublingCount));
}

Supervisor::Supervisor(const NodeResources& resources, StartParameters parameters,
                       std::shared_ptr<DaemonBinary> binary)
    : resources_(resources),
      parameters_(std::move(parameters)),
      clock_(kMaxClockStep),
      configured_path_(binary->path),
      binary_(std::move(binary)) {}

Result<void> Supervisor::run(const std::function<void()>& handle_ready) {
  const Result<FileDescriptor> signal_descriptor =
      open_signal_descriptor({SIGCHLD, SIGINT, SIGTERM, SIGUSR1});
  RAMVOL_RETURN_IF_ERROR(signal_descriptor);
  // A daemon's children outlive it, and the init process of a container may not reap them.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  while (true) {
    wait_for_event(signal_descriptor->get());
    const std::uint32_t signal_number =
        receive_signal(*signal_descriptor).value_or(signalfd_siginfo{}).ssi_signo;
    if (signal_number == SIGTERM || signal_number == SIGINT) {
      spdlog::warn("received signal {}; discarding the segment", signal_number);
      return {};
    }
    if (signal_number == SIGUSR1) {
      begin_upgrade({.path = configured_path_});
    }
    poll_daemon();
    poll_candidate();
    reap_orphans();
    if (!has_served_ && failure_count_ > 0) {
      return make_error(ErrorCode::kSystem, "the first daemon did not start: {}", last_failure_);
    }
    if (!daemon_ && get_time() >= restart_time_) {
      spawn_daemon();
    }
    if (daemon_ && daemon_->get_state() == State::kLoaded && !daemon_->is_killed()) {
      start_daemon();
    }
    if (!has_served_ && daemon_ && daemon_->get_state() == State::kReady) {
      has_served_ = true;
      handle_ready();
    }
  }
}

Duration Supervisor::get_timeout(const DaemonProcess& process) const {
  if (&process == candidate_.get()) {
    return kUpgradeLoadTimeout;
  }
  return rollback_binary_ && process.get_state() == State::kRecovering ? kUpgradeRecoveryTimeout
                                                                       : kProgressTimeout;
}

void Supervisor::wait_for_event(int signal_descriptor) {
  Duration deadline = daemon_ ? get_time() + kMaxWait : restart_time_;
  std::vector<pollfd> descriptors = {{.fd = signal_descriptor, .events = POLLIN}};
  for (const DaemonProcess* process : {daemon_.get(), candidate_.get()}) {
    if (process != nullptr) {
      deadline = std::min(deadline, process->get_exit_deadline().value_or(deadline));
    }
    if (process != nullptr && !process->is_killed()) {
      descriptors.push_back({.fd = process->get_channel(), .events = POLLIN});
      deadline = std::min(deadline, process->get_progress_time() + get_timeout(*process));
    }
  }
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      std::clamp(deadline - get_time(), Duration::zero(), kMaxWait));
  poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout.count()));
  clock_.advance(read_clock());
}

std::optional<DaemonExit> Supervisor::poll_process(DaemonProcess& process) {
  const Duration timeout = get_timeout(process);
  if (get_time() >= process.get_progress_time() + timeout) {
    process.fail(fmt::format("made no progress for {} and was killed", format_duration(timeout)));
  }
  return process.reap_child(get_time());
}

void Supervisor::poll_daemon() {
  if (!daemon_) {
    return;
  }
  if (const std::optional<UpgradeRequest> request = daemon_->receive_messages(get_time());
      request && request->upgrade_id != requested_upgrade_id_) {
    begin_upgrade(*request);
  }
  if (daemon_->get_serving_duration() >= kStableDuration) {
    failure_count_ = 0;
    rollback_binary_.reset();
  }
  if (const std::optional<DaemonExit> exit = poll_process(*daemon_)) {
    handle_daemon_exit(*exit);
    daemon_.reset();
  }
}

void Supervisor::poll_candidate() {
  if (!candidate_) {
    return;
  }
  candidate_->receive_messages(get_time());
  if (const std::optional<DaemonExit> exit = poll_process(*candidate_)) {
    reject_upgrade(describe_process(*candidate_, exit->description));
    candidate_.reset();
  } else if (candidate_->get_state() == State::kLoaded && !candidate_->is_killed()) {
    if (daemon_) {
      daemon_->terminate("was stopped for an upgrade");
      return;
    }
    if (!rollback_binary_) {  // Otherwise binary_ is itself unconfirmed.
      rollback_binary_ = binary_;
    }
    binary_ = candidate_->get_binary();
    daemon_ = std::move(candidate_);
    parameters_.node.last_upgrade = {.upgrade_id = requested_upgrade_id_};
    failure_count_ = 0;
  }
}

void Supervisor::reap_orphans() {
  const auto has_pid = [](const auto& process, pid_t pid) {
    return process && process->get_pid() == pid;
  };
  // A daemon that has just exited has a pending SIGCHLD, so the next iteration continues.
  siginfo_t child{};
  while (waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) == 0 && child.si_pid != 0 &&
         !has_pid(daemon_, child.si_pid) && !has_pid(candidate_, child.si_pid)) {
    waitpid(child.si_pid, nullptr, 0);
  }
}

void Supervisor::spawn_daemon() {
  Result<std::unique_ptr<DaemonProcess>> process = DaemonProcess::spawn(binary_, get_time());
  if (process) {
    daemon_ = std::move(*process);
    return;
  }
  last_failure_ = process.error().message;
  restart_time_ = get_time() + get_restart_delay(++failure_count_);
  spdlog::error("cannot start a daemon: {}", last_failure_);
}

void Supervisor::start_daemon() {
  NodeInfo& node = parameters_.node;
  ++node.generation;
  node.daemon_pid = daemon_->get_pid();
  node.daemon_path = binary_->path;
  std::array<int, kStartDescriptorCount> descriptors{};
  descriptors[kSegment] = resources_.segment.get();
  descriptors[kTcpListener] = resources_.tcp_listener.get();
  descriptors[kUnixListener] = resources_.unix_listener.get();
  daemon_->send_start(parameters_, descriptors, get_time());
}

void Supervisor::handle_daemon_exit(const DaemonExit& exit) {
  const std::string description = describe_process(*daemon_, exit.description);
  const bool was_ready = daemon_->get_state() == State::kReady;
  if (exit.cause == Cause::kPlanned || (exit.cause == Cause::kExternal && was_ready)) {
    failure_count_ = 0;
  } else {
    ++failure_count_;
    last_failure_ = description;
  }
  if (rollback_binary_ &&
      (exit.cause == Cause::kFailure || failure_count_ >= kMaxExternalKillCount)) {
    binary_ = std::exchange(rollback_binary_, nullptr);
    failure_count_ = 0;
    record_upgrade_failure(description);
  }
  const Duration delay = get_restart_delay(failure_count_);
  restart_time_ = get_time() + delay;
  spdlog::log(exit.cause == Cause::kPlanned ? spdlog::level::info : spdlog::level::warn,
              "{}; restart_delay={}", description, format_duration(delay));
}

void Supervisor::begin_upgrade(const UpgradeRequest& request) {
  requested_upgrade_id_ = request.upgrade_id;
  candidate_.reset();
  auto process = open_daemon_binary(request.path).and_then([&](const auto& binary) {
    return DaemonProcess::spawn(binary, get_time());
  });
  if (!process) {
    reject_upgrade(process.error().message);
    return;
  }
  candidate_ = std::move(*process);
  spdlog::info("upgrade_id={}: {}", request.upgrade_id,
               describe_process(*candidate_, "is loading"));
}

// Restarts the daemon, because an outcome is reported only in a start message.
void Supervisor::reject_upgrade(const std::string& failure) {
  parameters_.node.last_upgrade.upgrade_id = requested_upgrade_id_;
  record_upgrade_failure(failure);
  if (daemon_) {
    daemon_->terminate("was stopped to report a failed upgrade");
  }
}

// The failure can quote a path of any length, and must fit into every later start message.
void Supervisor::record_upgrade_failure(const std::string& failure) {
  parameters_.node.last_upgrade.failure = failure.substr(0, 8 * kMaxFailureLength);
  spdlog::error("upgrade_id={} was rolled back: {}", parameters_.node.last_upgrade.upgrade_id,
                failure);
}

}  // namespace ramvol
