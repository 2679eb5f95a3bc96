#include "base/check.h"

#include <cstdlib>

#include "base/log_output.h"

namespace ramvol {

void fail_check(const char* file, int line, const char* condition, const std::string& details) {
  write_stderr_nonblocking(
      fmt::format("{}:{}: check failed: {} {}\n", file, line, condition, details));
  std::abort();
}

}  // namespace ramvol
