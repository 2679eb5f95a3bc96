// Writes to a descriptor on a thread of its own, so that a slow reader of a pipe does not keep the
// calling thread from renewing its attachment.
//
// A process that is killed before flush_bytes() has written a multiple of kTarTruncationUnitBytes.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "ramvol/error.h"

namespace ramvol {

// Runs the calling thread's event loop until the condition holds.
using ConditionWaiter = std::function<void(const std::function<bool()>&)>;

class BackgroundOutput {
 public:
  // `wake_waiter` is called from the new thread, and makes `wait_until` check its condition.
  static Result<std::unique_ptr<BackgroundOutput>> start(int descriptor, ConditionWaiter wait_until,
                                                         std::function<void()> wake_waiter);
  ~BackgroundOutput();

  // Copies `bytes`. Both fail once a write has failed.
  Result<void> write_bytes(Bytes bytes);
  // Waits until all bytes are written.
  Result<void> flush_bytes();

 private:
  // Waits until the thread is idle, and gives it all but the last `kept_bytes` of filling_buffer_.
  Result<void> submit_buffer(std::size_t kept_bytes);
  void write_buffers(int descriptor);

  ConditionWaiter wait_until_;
  std::function<void()> wake_waiter_;
  std::vector<std::byte> filling_buffer_;

  std::mutex mutex_;  // Guards the next three members. The thread owns a buffer that is not empty.
  std::vector<std::byte> writing_buffer_;
  Result<void> result_;
  bool is_stopping_ = false;
  std::condition_variable state_changed_;
  std::jthread thread_;
};

}  // namespace ramvol
