// The recorder's operations on a mount report errors as std::system_error.
#pragma once

#include <sys/types.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "format/history_file.h"

namespace ramvol::history {

// Finds the longest call of one thread's operation. The calls between two checked ones count as
// part of the later one.
class CallTimer {
 public:
  explicit CallTimer(Timestamp start_time = 0) : previous_time_(start_time) {}

  void record_return() {
    const Timestamp now = read_clock();
    const Timestamp start_time = std::exchange(previous_time_, now);
    slow_call_count_ += now - start_time > kFailoverTime ? 1 : 0;
    if (now - start_time > longest_call_.second - longest_call_.first) {
      longest_call_ = {start_time, now};
    }
  }

  void finish_operation(Record& record) {
    record_return();
    // With two calls above the bound, the rules apply to the whole operation.
    if (slow_call_count_ <= 1) {
      record.set_longest_call(longest_call_.first, longest_call_.second);
    }
  }

 private:
  Timestamp previous_time_;
  std::pair<Timestamp, Timestamp> longest_call_;
  int slow_call_count_ = 0;
};

inline thread_local CallTimer call_timer;

// Returns the result of a system call, or throws its errno.
template <typename T>
T check_call(T result) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category());
  }
  call_timer.record_return();
  return result;
}

// Returns false for ENOENT, and throws any other errno.
inline bool check_existence(ssize_t result) {
  if (result < 0 && errno == ENOENT) {
    call_timer.record_return();
    return false;
  }
  return check_call(result) >= 0;
}

// EIO from a write that may be applied in part.
struct UnknownOutcome : std::system_error {
  UnknownOutcome(int cause_errno, const char* description)
      : std::system_error(EIO, std::generic_category(), description), cause(cause_errno) {}

  int cause;
};

inline int get_cause(const std::system_error& error) {
  const auto* outcome = dynamic_cast<const UnknownOutcome*>(&error);
  return outcome != nullptr ? outcome->cause : error.code().value();
}

// For calls whose failure does not refuse the recorded write. Throws EIO in place of any errno.
template <typename Function>
auto run_with_unknown_outcome(Function execute_calls) {
  try {
    return execute_calls();
  } catch (const std::system_error& error) {
    throw UnknownOutcome(get_cause(error), error.what());
  }
}

}  // namespace ramvol::history
