#include "base/read_backoff.h"

#include <gtest/gtest.h>

namespace ramvol {
namespace {

TEST(ReadBackoff, RepeatsTheErrorUntilItsDurationHasPassed) {
  ReadBackoff backoff;
  Time now(1s);
  const auto get_time = [&] { return now; };
  EXPECT_FALSE(backoff.find_error(get_time));

  backoff.record_failure({ErrorCode::kNoQuorum, "timeout"}, now);
  now += ReadBackoff::kDuration - 1ns;
  EXPECT_EQ(backoff.find_error(get_time).value().code, ErrorCode::kNoQuorum);
  now += 1ns;
  EXPECT_FALSE(backoff.find_error(get_time));
}

}  // namespace
}  // namespace ramvol
