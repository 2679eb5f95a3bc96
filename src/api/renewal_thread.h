// Keeps attachments alive while the thread that uses them is busy or blocked. That thread still
// sends the renewals when it can, so no request or write involves this one. If it has not run its
// loop for 30 s, it may never do so, and the attachments are left to lapse.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>

#include "api/client_stack.h"

namespace ramvol {

class RenewalThread {
 public:
  // `user_loop` is that of the thread that uses the attachments, and must outlive this object.
  static Result<std::unique_ptr<RenewalThread>> start(const ClientConfig& config,
                                                      Runtime& user_loop);
  ~RenewalThread();

  // Renews `attachment` until it ends or is destroyed. Call it on the thread that uses
  // `attachment`.
  void add_attachment(VolumeIo& attachment);

 private:
  RenewalThread(std::unique_ptr<ClientStack> stack, Runtime& user_loop)
      : stack_(std::move(stack)), user_timers_(user_loop) {}

  void record_progress();
  void run_loop();

  std::mutex mutex_;  // Guards stack_.
  std::unique_ptr<ClientStack> stack_;
  TimerQueue user_timers_;
  std::atomic<Time> progress_time_;
  std::atomic<bool> is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace ramvol
