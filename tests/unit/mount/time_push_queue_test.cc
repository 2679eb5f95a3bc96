#include "mount/time_push_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace ramvol {
namespace {

TEST(TimePushQueue, ReturnsAnInodeOnlyOnceItIsUnused) {
  constexpr InodeId kUsedId = 20;
  constexpr InodeId kUnusedId = 21;
  TimePushQueue queue;
  Time now(1s);
  queue.record_use(kUnusedId, now);
  std::vector<InodeId> pushed_ids;
  for (int round = 0; round < 100; ++round, now += TimePushQueue::kQuietTime / 2) {
    if (now >= queue.get_deadline()) {
      std::ranges::copy(queue.take_quiet_inodes(now), std::back_inserter(pushed_ids));
    }
    queue.record_use(kUsedId, now);
  }
  EXPECT_THAT(pushed_ids, testing::ElementsAre(kUnusedId));
  ASSERT_NE(queue.get_deadline(), kNever);
  EXPECT_THAT(queue.take_quiet_inodes(now + TimePushQueue::kQuietTime),
              testing::ElementsAre(kUsedId));
  EXPECT_EQ(queue.get_deadline(), kNever);
}

}  // namespace
}  // namespace ramvol
