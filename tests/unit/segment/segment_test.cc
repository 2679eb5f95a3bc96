#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "unit/segment/test_segment.h"

#include "base/feature_level.h"

namespace ramvol {
namespace {

void append_write(LogStore& log, RaftTerm term, const std::string& data) {
  WriteBatch batch;
  batch.add_borrowed_write(3, 100, to_bytes(data));
  log.append_entry({.term = term, .kind = EntryKind::kWrite, .operation_count = 1},
                   encode_batch(batch).value(), to_bytes(data), Time(5s));
}

std::string load_payload(const LogStore& log, LogIndex index) {
  std::vector<Bytes> parts;
  log.collect_payload(log.get_entry(index), parts);
  std::string payload;
  for (const Bytes part : parts) {
    payload += to_string_view(part);
  }
  return payload;
}

TEST(Segment, LeavesAnUnknownLayoutUntouched) {
  const TestSegment test;
  const MutableBytes memory = test.get_memory();
  reinterpret_cast<SegmentHeader*>(memory.data())->layout_version = kMaxFeatureLevel + 1;
  const std::uint32_t checksum = compute_crc32c(memory);

  const auto segment = Segment::open(memory, TestSegment::kIncarnation, {});

  ASSERT_FALSE(segment);
  EXPECT_NE(segment.error().message.find(fmt::format("layout_version={}", kMaxFeatureLevel + 1)),
            std::string::npos);
  EXPECT_EQ(compute_crc32c(memory), checksum);
}

TEST(Segment, RefusesAnotherIncarnation) {
  const TestSegment test;
  EXPECT_FALSE(Segment::open(test.get_memory(), {9, 9}, {}));
}

TEST(SegmentDeathTest, StopsIfTheUndoLogRestoresAnImpossibleHeader) {
  TestSegment test;
  test.segment->modify(test.segment->get_header().slot_count);
  test.get_memory()[offsetof(FixedRegions, undo_log) + kUndoMarkerBytes + 4] = std::byte{1};
  test.get_header().undo_checksum = 0;  // As a daemon without checksums leaves it.

  EXPECT_DEATH(test.recover_segment(), "the undo log is corrupt");
}

TEST(LogStore, FailsTheReplicaIfItsPagesFormACycle) {
  TestSegment test;
  for (int count = 0; count < 200; ++count) {
    append_write(test.store->log, RaftTerm{1}, "data");
  }
  const PageId page_id = test.store->log.get_entry(2).position.page_id;
  std::memcpy(&test.get_memory()[get_value(page_id) * kPageSize], &page_id, sizeof(page_id));

  EXPECT_THROW(test.store->log.visit_references([](PageId) {}), SimulatedCrash);
}

TEST(LogStore, RecoversAfterRemovalsAtBothEnds) {
  TestSegment test;
  for (int number = 2; number <= 300; ++number) {
    append_write(test.store->log, RaftTerm{1}, std::string(number * 20, static_cast<char>(number)));
  }
  test.store->log.remove_after(200);
  test.store->log.remove_through(90);
  append_write(test.store->log, RaftTerm{2}, "replacement");

  test.recover_segment();

  const LogStore& log = test.store->log;
  EXPECT_EQ(log.get_base_index(), 90);
  EXPECT_EQ(log.get_last_index(), 201);
  EXPECT_EQ(load_payload(log, 91), std::string(91 * 20, 91));
  EXPECT_EQ(load_payload(log, 201), "replacement");
  EXPECT_EQ(log.get_term(201), RaftTerm{2});
  EXPECT_TRUE(test.are_pages_accounted());
}

TEST(LogStore, HoldsAWholeEntryOrNoneAfterACrashAtAnyStore) {
  TestSegment test;
  const std::string data(40000, 'x');
  for (int store_count = 0; test.store->log.get_last_index() == 1; ++store_count) {
    try {
      test.stores_until_crash = store_count;
      append_write(test.store->log, RaftTerm{1}, data);
      test.stores_until_crash.reset();
    } catch (const SimulatedCrash&) {
      try {
        test.stores_until_crash = store_count / 2;  // Crash during the recovery too.
        test.recover_segment();
      } catch (const SimulatedCrash&) {
        EXPECT_FALSE(test.store);
      }
      test.stores_until_crash.reset();
    }
    test.recover_segment();
    ASSERT_TRUE(test.are_pages_accounted());
  }
  EXPECT_EQ(load_payload(test.store->log, 2), data);
}

class SlotDeletion : public testing::TestWithParam<bool> {};

TEST_P(SlotDeletion, FreesEveryPageThroughCrashes) {
  TestSegment test;
  append_write(test.store->log, RaftTerm{1}, std::string(100000, 'x'));
  for (std::uint64_t page_number = 0; page_number < 5000; ++page_number) {
    test.store->index.put_page({0, page_number}, test.store->pages.allocate_page(), 1, 0);
    test.segment->commit();
  }
  if (GetParam()) {
    EXPECT_THROW(test.segment->fail_replica(0, "test"), SimulatedCrash);
  }
  test.store.reset();
  test.slots->delete_slot(0);

  int crash_count = 0;
  for (bool has_pages = true; has_pages;) {
    try {
      test.stores_until_crash = 3000;
      has_pages = test.slots->reclaim_pages();
    } catch (const SimulatedCrash&) {
      ++crash_count;
      test.recover_segment();
    }
  }

  EXPECT_GT(crash_count, 0);
  EXPECT_EQ(test.allocator->get_allocated_count(), 0);
  EXPECT_TRUE(test.allocator->check_free_pages());
}

INSTANTIATE_TEST_SUITE_P(IntactAndCorrupt, SlotDeletion, testing::Bool());

}  // namespace
}  // namespace ramvol
