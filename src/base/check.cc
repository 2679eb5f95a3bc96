#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace ramvol {

void fail_check(const char* file, int line, const char* condition, const std::string& details) {
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, details);
  std::abort();
}

}  // namespace ramvol
