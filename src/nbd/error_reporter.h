// Converts an export's errors to those that NBD has. Thread-safe.
#pragma once

#include <atomic>
#include <functional>

#include "ramvol/error.h"

namespace ramvol::nbd {

class ErrorReporter {
 public:
  // NBD carries only a number, so `print_error` gets each error whose code differs from the last.
  explicit ErrorReporter(std::function<void(const Error&)> print_error)
      : print_error_(std::move(print_error)) {}

  // From now on, a request that the released attachment refuses gets ESHUTDOWN.
  void start_shutdown() { is_shutting_down_ = true; }

  // Returns 0 or an errno value. NBD's numbers equal those of Linux.
  template <typename T>
  int report_result(const Result<T>& result) {
    return result ? 0 : report_error(result.error());
  }

 private:
  int report_error(const Error& error);

  std::function<void(const Error&)> print_error_;
  std::atomic<bool> is_shutting_down_ = false;
  std::atomic<ErrorCode> printed_code_{};
};

}  // namespace ramvol::nbd
