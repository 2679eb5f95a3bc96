// Keeps one daemon running on the node's segment: restarts, crash-loop backoff, the progress
// timeout, and upgrades with rollback. Single-threaded.
//
// Only `daemon_` is ever sent the segment, and it is replaced only after it has left its address
// space. So at most one process can store to the segment.
#pragma once

#include <functional>
#include <memory>

#include "anchor/daemon_process.h"
#include "anchor/node_resources.h"

namespace ramvol {

// Returns the delay before the next start, after `failure_count` consecutive failures.
Duration get_restart_delay(int failure_count);

class Supervisor {
 public:
  Supervisor(const NodeResources& resources, StartParameters parameters,
             std::shared_ptr<DaemonBinary> binary);

  // Runs until SIGTERM or SIGINT. SIGUSR1 upgrades to the file that is now at the path of the first
  // binary. Calls `handle_ready` when the first daemon serves. Fails only if that one cannot start,
  // when the segment holds nothing yet.
  Result<void> run(const std::function<void()>& handle_ready);

 private:
  [[nodiscard]] Duration get_time() const { return clock_.get_elapsed(); }
  [[nodiscard]] Duration get_timeout(const DaemonProcess& process) const;
  void wait_for_event(int signal_descriptor);

  void poll_daemon();
  void poll_candidate();
  void reap_orphans();
  std::optional<DaemonExit> poll_process(DaemonProcess& process);
  void spawn_daemon();
  void start_daemon();
  void handle_daemon_exit(const DaemonExit& exit);

  void begin_upgrade(const UpgradeRequest& request);
  void reject_upgrade(const std::string& failure);
  void record_upgrade_failure(const std::string& failure);

  const NodeResources& resources_;
  StartParameters parameters_;
  RunningClock clock_;
  std::filesystem::path configured_path_;

  std::shared_ptr<DaemonBinary> binary_;
  std::shared_ptr<DaemonBinary> rollback_binary_;  // The last confirmed one, during upgrades.
  std::unique_ptr<DaemonProcess> daemon_;
  std::unique_ptr<DaemonProcess> candidate_;  // A new binary that is loading.
  std::uint64_t requested_upgrade_id_ = 0;

  bool has_served_ = false;
  std::string last_failure_;
  int failure_count_ = 0;
  Duration restart_time_{};
};

}  // namespace ramvol
