// The attachment of a process that serves one block volume. A termination signal (SIGTERM, SIGINT
// or SIGHUP) releases it, whatever the other threads are blocked on.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "block/block_device.h"
#include "block/termination_signals.h"

namespace ramvol {

class BlockSession {
 public:
  // Runs on the session's thread and must release the attachment and end the process.
  using TerminationHandler = std::function<void(int signal_number, Attachment& attachment)>;

  // Blocks the termination signals, so it must be called before the process starts a thread. A
  // signal that arrives before the volume is attached ends the process by its default action.
  static Result<std::unique_ptr<BlockSession>> open(const std::string& config_path,
                                                    const std::string& volume_name,
                                                    const AttachOptions& options,
                                                    TerminationHandler handler);

  // Releases the attachment. Does not return if a signal is being handled.
  ~BlockSession();

  [[nodiscard]] const BlockDevice& get_device() const { return *device_; }

 private:
  explicit BlockSession(TerminationHandler handler) : handler_(std::move(handler)) {}

  Result<void> attach_device(Client& client, const std::string& volume_name, AttachOptions options);
  Result<void> start_signal_thread();
  void wait_for_signal();

  TerminationHandler handler_;
  FileDescriptor signal_descriptor_;
  FileDescriptor stop_event_;
  std::thread signal_thread_;
  std::atomic<bool> has_signal_ = false;
  std::timed_mutex device_mutex_;  // Held while the volume is being attached.
  std::optional<BlockDevice> device_;
};

}  // namespace ramvol
