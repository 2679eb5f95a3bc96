// Construction and propagation of errors.
#pragma once

#include <fmt/format.h>

#include <utility>

#include "ramvol/error.h"

namespace ramvol {

inline constexpr const char* kTokenPrefix = "ramvol1_";

// Shortens each token in `text`.
std::string redact_tokens(std::string text);
// Also shortens what may be a cluster secret. An error that repeats its input would otherwise put a
// misplaced credential into a job's log.
std::string redact_credentials(std::string text);

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(ErrorCode code,
                                               fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected(
      Error{code, redact_credentials(fmt::format(format, std::forward<Arguments>(arguments)...))});
}

// Returns kSystem with the message "<operation>: <strerror(errno)>".
[[nodiscard]] tl::unexpected<Error> make_system_error(std::string_view operation);

// Sums up two results. kUnknownOutcome outranks every other error, since a refusal would claim that
// nothing was applied. Otherwise the first error stands.
[[nodiscard]] Result<void> combine_results(const Result<void>& first, const Result<void>& second);

// Returns the process exit code that stands for `code`.
int get_exit_code(ErrorCode code);

// Prints `error` to stderr, and returns its exit code.
int report_error(const Error& error);

// Returns the errno value that stands for `code` in a mount.
int get_errno(ErrorCode code);

}  // namespace ramvol

#define RAMVOL_RETURN_IF_ERROR(expression)                       \
  do {                                                           \
    if (auto&& checked_result = (expression); !checked_result) { \
      return tl::unexpected(checked_result.error());             \
    }                                                            \
  } while (false)
