#include "anchor/other_anchors.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace ramvol {
namespace {

TEST(SharedLimits, CountOnlyTheAnchorsAtOrBelowTheirCgroup) {
  const auto fits_beside = [](const char* limit_cgroup, const char* other_cgroup) {
    return check_shared_limits({{limit_cgroup, 3 * kGiB}}, {{"7", other_cgroup, 2 * kGiB}}, kGiB)
        .has_value();
  };
  EXPECT_FALSE(fits_beside("/pod", "/pod"));
  EXPECT_FALSE(fits_beside("/pod", "/pod/node"));
  EXPECT_FALSE(fits_beside("/", "/pod"));
  EXPECT_FALSE(fits_beside("", "/../other"));
  EXPECT_TRUE(fits_beside("/pod", "/pod2"));
  EXPECT_TRUE(fits_beside("/pod/node", "/pod"));
  EXPECT_TRUE(fits_beside("/", "/../other"));
}

}  // namespace
}  // namespace ramvol
