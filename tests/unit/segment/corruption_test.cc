// Changed bytes in the metadata that has no checksum in releases before 0.3.0.
#include <gtest/gtest.h>

#include <cstddef>
#include <vector>

#include "unit/segment/test_segment.h"

namespace ramvol {
namespace {

void store_pages(TestSegment& test, std::uint64_t stream_id, std::uint64_t page_count) {
  for (std::uint64_t page_number = 0; page_number < page_count; ++page_number) {
    test.store->index.put_page({stream_id, page_number}, test.store->pages.allocate_page(), 1, 0);
    test.segment->commit();
  }
}

void begin_overwrite(TestSegment& test) {
  store_pages(test, 1, 3);
  test.store->index.put_page({1, 1}, test.store->pages.allocate_page(), 2, 0);
}

// Expects that two starts in a row refuse the segment, whichever byte of the range has changed.
void expect_refusal_for_each_byte(const TestSegment& test, std::size_t offset, std::size_t size) {
  const MutableBytes memory = test.get_memory();
  const Bytes used_bytes = memory.first(test.get_header().allocator.first_unused_page * kPageSize);
  const std::vector<std::byte> image(used_bytes.begin(), used_bytes.end());
  for (const std::size_t end_offset = offset + size; offset < end_offset; ++offset) {
    memory[offset] ^= std::byte{1} << offset % 8;
    EXPECT_FALSE(Segment::open(memory, TestSegment::kIncarnation, {})) << "offset=" << offset;
    EXPECT_FALSE(Segment::open(memory, TestSegment::kIncarnation, {})) << "offset=" << offset;
    copy_bytes(image, memory.data());
  }
}

TEST(SegmentCorruption, RefusesAChangedUndoLog) {
  TestSegment test;
  begin_overwrite(test);
  expect_refusal_for_each_byte(test, offsetof(FixedRegions, undo_log),
                               test.get_header().undo_bytes);
  test.recover_segment();
  EXPECT_EQ(test.store->index.find_entry({1, 1})->write_index, 1);
}

TEST(SegmentCorruption, RefusesEveryOtherLengthOfTheUndoLog) {
  for (const bool is_committed : {false, true}) {
    TestSegment test;
    begin_overwrite(test);
    if (is_committed) {
      test.segment->commit();
    }
    const std::uint64_t true_length = test.get_header().undo_bytes;
    for (std::uint64_t length = 0; length < 512; ++length) {
      test.get_header().undo_bytes = length;
      EXPECT_TRUE(length == true_length ||
                  !Segment::open(test.get_memory(), TestSegment::kIncarnation, {}))
          << "length=" << length;
    }
  }
}

TEST(SegmentCorruption, RefusesAChangedSharedTable) {
  TestSegment test;
  store_pages(test, 1, 3);
  constexpr std::size_t kFirstField = offsetof(SegmentHeader, generation);
  expect_refusal_for_each_byte(test, kFirstField,
                               offsetof(SegmentHeader, next_undo_checksum) - kFirstField);
  expect_refusal_for_each_byte(test, offsetof(FixedRegions, node_record), 16);
  expect_refusal_for_each_byte(test, offsetof(FixedRegions, slots), 2 * sizeof(ReplicaSlot));
}

TEST(SegmentCorruptionDeathTest, NeverUpdatesAChangedSharedTable) {
  TestSegment test;
  test.get_header().allocator.first_unused_page += 4;
  EXPECT_DEATH(store_pages(test, 1, 1), "the segment is corrupt at offset");
}

// The store hook does not run between the stores of undo_bytes and undo_checksum.
TEST(SegmentCorruption, AcceptsCrashesBeforeTheUndoChecksumIsStored) {
  for (int store_count = 0; store_count < 30; ++store_count) {
    TestSegment test;
    store_pages(test, 1, 3);
    test.store->index.put_page({1, 1}, test.store->pages.allocate_page(), 2, 0);
    const std::uint64_t previous_checksum = test.get_header().undo_checksum;
    test.segment->modify(test.get_header().command_watermark);
    test.get_header().undo_checksum = previous_checksum;
    try {
      test.stores_until_crash = store_count;
      test.recover_segment();
    } catch (const SimulatedCrash&) {
      EXPECT_FALSE(test.store);
    }
    test.stores_until_crash.reset();
    test.recover_segment();
    EXPECT_EQ(test.store->index.find_entry({1, 1})->write_index, 1);
  }
}

TEST(SegmentCorruption, DetectsEqualChangesOfACountAndItsComplement) {
  TestSegment test;
  store_pages(test, 1, 3);
  const std::size_t offset = get_value(test.store->header.index_root.value.page_id) * kPageSize;
  test.get_memory()[offset] ^= std::byte{1};
  test.get_memory()[offset + sizeof(std::uint64_t)] ^= std::byte{1};

  EXPECT_THROW(test.store->index.find_entry({1, 2}), SimulatedCrash);
}

// A reference count that is too low frees a page early. Its last reference later frees whatever
// the replica has stored there since, and the allocator hands that page out again.
TEST(SegmentCorruption, DetectsALeafWhosePageHasBecomeAnotherLeaf) {
  TestSegment test;
  store_pages(test, 1, 3 * 127);
  const auto* entry = reinterpret_cast<const std::byte*>(test.store->index.find_entry({1, 127}));
  const PageId leaf_page_id{
      static_cast<std::uint32_t>((entry - test.get_memory().data()) / kPageSize)};
  const PageId data_page_id = test.store->pages.allocate_page();
  test.allocator->remove_reference(leaf_page_id);
  test.segment->commit();
  test.allocator->recycle_freed_pages();
  test.store->index.put_page({2, 0}, data_page_id, 1, 0);
  test.segment->commit();

  EXPECT_THROW(test.store->index.find_entry({1, 127}), SimulatedCrash);
}

}  // namespace
}  // namespace ramvol
