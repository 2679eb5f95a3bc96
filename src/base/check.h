// Invariant checks, enabled in every build. Invalid input is a Result, never a failed check.
#pragma once

#include <fmt/format.h>

#include <string>

namespace ramvol {

// Prints the violated condition to stderr and aborts.
[[noreturn]] void fail_check(const char* file, int line, const char* condition,
                             const std::string& details = {});

}  // namespace ramvol

// RAMVOL_CHECK(condition) or RAMVOL_CHECK(condition, format, arguments...).
#define RAMVOL_CHECK(condition, ...)                                                               \
  do {                                                                                             \
    if (!(condition)) [[unlikely]] {                                                               \
      ::ramvol::fail_check(__FILE__, __LINE__, #condition __VA_OPT__(, fmt::format(__VA_ARGS__))); \
    }                                                                                              \
  } while (false)
