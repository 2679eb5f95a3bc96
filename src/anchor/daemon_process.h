// One child process of the anchor, from fork() until it is reaped.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "anchor/channel.h"

namespace ramvol {

// A binary held by descriptor: replacing or deleting its path does not change what runs.
struct DaemonBinary {
  std::filesystem::path path;
  FileDescriptor file;
};

Result<std::shared_ptr<DaemonBinary>> open_daemon_binary(const std::filesystem::path& path);

struct UpgradeRequest {
  std::uint64_t upgrade_id = 0;
  std::filesystem::path path;
};

struct DaemonExit {
  enum class Cause : std::uint8_t {
    kPlanned,   // terminate() was called.
    kExternal,  // SIGKILL or SIGTERM from another process, which says nothing about the binary.
    kFailure,   // It exited, crashed or made no progress.
  };
  Cause cause;
  std::string description;
};

// Times are those of the supervisor's RunningClock.
class DaemonProcess {
 public:
  enum class State : std::uint8_t { kLoading, kLoaded, kRecovering, kReady };

  static constexpr Duration kExitTimeout = 200ms;

  // The child receives SIGKILL when the calling thread exits. A failed exec() is reported as an
  // exit of the child.
  static Result<std::unique_ptr<DaemonProcess>> spawn(std::shared_ptr<DaemonBinary> binary,
                                                      Duration now);
  // Kills the child, and waits for it.
  ~DaemonProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] const std::shared_ptr<DaemonBinary>& get_binary() const { return binary_; }
  [[nodiscard]] Duration get_progress_time() const { return progress_time_; }
  // Returns for how long the daemon has reported progress since it became ready.
  [[nodiscard]] Duration get_serving_duration() const;
  [[nodiscard]] bool is_killed() const { return forced_exit_.has_value(); }
  // Returns the descriptor to poll, or -1 once the child has closed it.
  [[nodiscard]] int get_channel() const { return channel_.get(); }

  // Reads the queued messages. Returns the last upgrade request among them.
  std::optional<UpgradeRequest> receive_messages(Duration now);

  // Gives the child the segment. Requires kLoaded.
  void send_start(const StartParameters& parameters, std::span<const int> descriptors,
                  Duration now);

  // Both send SIGKILL; the segment is consistent after every store. The first call decides the
  // cause of the exit.
  void terminate(std::string description);
  void fail(std::string description);

  // Returns the exit once every thread of the child is gone, so that none can store any more.
  // A child that has left its address space but does not finish its exit counts as gone after
  // kExitTimeout. The caller must reap it later.
  std::optional<DaemonExit> reap_child(Duration now);
  // Returns when reap_child() must be called although no signal has arrived, if ever.
  [[nodiscard]] std::optional<Duration> get_exit_deadline() const { return exit_deadline_; }

 private:
  DaemonProcess(std::shared_ptr<DaemonBinary> binary, pid_t pid, FileDescriptor channel,
                Duration now);

  void kill_child(DaemonExit exit);

  std::shared_ptr<DaemonBinary> binary_;
  pid_t pid_;
  bool is_reaped_ = false;
  FileDescriptor channel_;
  State state_ = State::kLoading;
  Duration progress_time_;
  Duration ready_time_{};
  std::string reported_failure_;
  std::optional<DaemonExit> forced_exit_;
  std::optional<Duration> exit_deadline_;
};

}  // namespace ramvol
