// Repeats the error of a failed read for a short time. A front end that retries a read, or that has
// further reads queued, would otherwise wait for one full timeout after another. Not thread-safe.
#pragma once

#include <optional>

#include "base/time.h"
#include "ramvol/error.h"

namespace ramvol {

class ReadBackoff {
 public:
  static constexpr Duration kDuration = 250ms;

  void record_failure(const Error& error, Time now) {
    error_ = error;
    end_time_ = now + kDuration;
  }

  // Returns the error with which a new read must fail, if any. Calls get_time() only after a
  // failure.
  template <typename GetTime>
  const std::optional<Error>& find_error(const GetTime& get_time) {
    if (error_ && get_time() >= end_time_) {
      error_.reset();
    }
    return error_;
  }

 private:
  std::optional<Error> error_;
  Time end_time_;
};

}  // namespace ramvol
