#include "fuse/kernel_behavior.h"

#include <gtest/gtest.h>

namespace ramvol {
namespace {

TEST(KernelBehavior, GuardsAppendsOnEveryKernelThatWasNotShownToBeSafe) {
  for (const KernelVersion& version : std::initializer_list<KernelVersion>{
           {5, 14, 0}, {6, 8, 0}, {6, 12, 0}, {6, 17, 0}, {7, 2, 12}, {7, 3, 0}, {8, 1, 0}, {}}) {
    EXPECT_TRUE(may_zero_beyond_size(version)) << testing::PrintToString(version);
  }
  EXPECT_FALSE(may_zero_beyond_size({6, 1, 0}));
  EXPECT_FALSE(may_zero_beyond_size({6, 12, 124}));
}

TEST(KernelBehavior, ReliesOnNoFeatureOfAnUnparsedVersion) {
  EXPECT_TRUE(may_queue_write_backs({}));
  EXPECT_FALSE(retrieves_only_current_pages({}));
  EXPECT_TRUE(may_cache_evicted_attributes({}));
  EXPECT_FALSE(sends_syncfs({}));
}

}  // namespace
}  // namespace ramvol
