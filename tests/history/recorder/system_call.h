// The recorder's operations on a mount report errors as std::system_error.
#pragma once

#include <sys/types.h>

#include <cerrno>
#include <system_error>

namespace ramvol::history {

// Returns the result of a system call, or throws its errno.
template <typename T>
T check_call(T result) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category());
  }
  return result;
}

// Returns false for ENOENT, and throws any other errno.
inline bool check_existence(ssize_t result) {
  return (result >= 0 || errno != ENOENT) && check_call(result) >= 0;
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
