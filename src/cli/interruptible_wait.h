// Waits of a single-threaded command that end at a termination signal, so that it can clean up.
#pragma once

#include <memory>
#include <optional>

#include "api/client_stack.h"
#include "base/error.h"
#include "base/signals.h"

namespace ramvol {

class InterruptibleWait {
 public:
  // `signal_descriptor` is the result of block_termination_signals().
  InterruptibleWait(ClientStack& stack, FileDescriptor signal_descriptor)
      : stack_(stack), signal_descriptor_(std::move(signal_descriptor)) {}

  // Returns the signal that has ended a wait, or 0.
  [[nodiscard]] int get_signal_number() const { return signal_number_; }

  // Like ClientStack::wait_for_result(). After a signal it fails, and the operation keeps running.
  template <typename T, typename Start>
  Result<T> wait_for_result(Start&& start) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    EventLoop& loop = stack_.get_loop();
    RAMVOL_RETURN_IF_ERROR(loop.watch_descriptor(signal_descriptor_.get(), [this, result] {
      if (const auto signal = receive_signal(signal_descriptor_)) {
        signal_number_ = static_cast<int>(signal->ssi_signo);
        *result = make_error(ErrorCode::kSystem, "interrupted by signal {}", signal_number_);
      }
    }));
    std::forward<Start>(start)(Callback<T>([result](Result<T> value) {
      if (!*result) {
        *result = std::move(value);
      }
    }));
    loop.request_poll();
    while (!*result) {
      loop.run_once();
    }
    loop.unwatch_descriptor(signal_descriptor_.get());
    return **result;
  }

 private:
  ClientStack& stack_;
  FileDescriptor signal_descriptor_;
  int signal_number_ = 0;
};

}  // namespace ramvol
