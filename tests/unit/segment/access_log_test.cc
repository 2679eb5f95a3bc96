#include "segment/access_log.h"

#include <gtest/gtest.h>

#include "unit/segment/test_segment.h"

namespace ramvol {
namespace {

std::string load_after_restart(TestSegment& test) {
  test.recover_segment();
  return AccessLog(*test.allocator).load_bytes().value();
}

TEST(AccessLog, HasItsOldOrItsNewBytesAfterACrashAtAnyStore) {
  const std::string old_bytes(6000, 'a');
  const std::string bytes(9000, 'b');
  for (const bool is_append : {false, true}) {
    const std::string new_bytes = is_append ? old_bytes + bytes : bytes;
    TestSegment test;
    ASSERT_TRUE(AccessLog(*test.allocator).replace_bytes(old_bytes));
    int crash_count = 0;
    for (; load_after_restart(test) == old_bytes; ++crash_count) {
      AccessLog log(*test.allocator);
      ASSERT_TRUE(log.load_bytes());
      test.stores_until_crash = crash_count;
      try {
        ASSERT_TRUE(is_append ? log.append_bytes(bytes) : log.replace_bytes(bytes));
      } catch (const SimulatedCrash&) {  // NOLINT(bugprone-empty-catch): the loop recovers.
      }
      test.stores_until_crash.reset();
    }

    EXPECT_GT(crash_count, 10);
    EXPECT_EQ(load_after_restart(test), new_bytes);
    EXPECT_EQ(get_access_page_count(*test.segment), is_append ? 5 : 3);
    EXPECT_TRUE(test.allocator->check_free_pages());
  }
}

TEST(AccessLog, ReplacesItsLargestContentInOneTransactionAndRefusesMore) {
  TestSegment test;
  AccessLog log(*test.allocator);
  const std::string bytes(AccessLog::kMaxPageCount * (kPageSize - 12), 'a');

  ASSERT_TRUE(log.replace_bytes(bytes));
  EXPECT_TRUE(log.replace_bytes(bytes));
  EXPECT_FALSE(log.append_bytes("b"));

  EXPECT_EQ(load_after_restart(test), bytes);
}

TEST(AccessLog, RefusesACorruptPage) {
  TestSegment test;
  ASSERT_TRUE(AccessLog(*test.allocator).replace_bytes("revocations"));
  const PageId page_id = test.segment->get_regions().slots[kAccessLogSlotIndex].header_page_id;

  test.get_memory()[get_value(page_id) * kPageSize + 14] ^= std::byte{1};

  EXPECT_FALSE(AccessLog(*test.allocator).load_bytes());
}

}  // namespace
}  // namespace ramvol
