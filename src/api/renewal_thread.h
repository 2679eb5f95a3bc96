// Keeps attachments alive while the thread that uses them is busy or blocked. That thread still
// sends the renewals when it can, so no request or write involves this one.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>

#include "api/client_stack.h"

namespace ramvol {

class RenewalThread {
 public:
  static Result<std::unique_ptr<RenewalThread>> start(const ClientConfig& config);
  ~RenewalThread();

  // Renews `attachment` until it ends or is destroyed. Call it on the thread that uses
  // `attachment`.
  void add_attachment(VolumeIo& attachment);

 private:
  explicit RenewalThread(std::unique_ptr<ClientStack> stack) : stack_(std::move(stack)) {}

  void run_loop();

  std::mutex mutex_;  // Guards stack_.
  std::unique_ptr<ClientStack> stack_;
  std::atomic<bool> is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace ramvol
