#include "segment/page_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "unit/segment/test_segment.h"

namespace ramvol {
namespace {

using Model = std::map<PageKey, LogIndex>;

void put_page(TestSegment& test, PageKey key, LogIndex write_index) {
  test.store->index.put_page(key, test.store->pages.allocate_page(), write_index, 0);
  test.segment->commit();
  test.allocator->recycle_freed_pages();
}

void erase_range(TestSegment& test, PageKey first_key, PageKey end_key) {
  while (first_key < end_key) {
    first_key = test.store->index.erase_prefix(first_key, end_key);
    test.segment->commit();
  }
}

Model scan_index(TestSegment& test) {
  Model entries;
  test.store->index.scan_entries(kFirstPageKey, [&](const IndexEntry& entry) {
    return entries.emplace(entry.get_key(), entry.write_index).second;
  });
  return entries;
}

TEST(PageIndex, MatchesAModelAndStaysWithinItsReservation) {
  TestSegment test(1 * kGiB);
  std::mt19937_64 random(1);
  Model model;
  for (LogIndex step = 1; step <= 6000; ++step) {
    const PageKey key{random() % 4, random() % 30000};
    const bool is_shrinking = step / 1500 % 2 == 1;
    if (random() % 10 < (is_shrinking ? 8U : 1U)) {
      const PageKey end_key = key.advance(random() % (is_shrinking ? 900 : 100));
      erase_range(test, key, end_key);
      model.erase(model.lower_bound(key), model.lower_bound(end_key));
    } else {
      for (std::uint64_t count = random() % 120; count > 0; --count) {
        put_page(test, key.advance(count), step);
        model[key.advance(count)] = step;
      }
    }
    ASSERT_EQ(test.store->index.find_entry(key) != nullptr, model.contains(key));
    ASSERT_LE(test.allocator->get_allocated_count() * kPageSize,
              get_reservation_bytes(model.size() * kPageSize));
    if (step % 500 == 0) {
      test.recover_segment();
      ASSERT_EQ(scan_index(test), model);
      ASSERT_EQ(test.store->index.get_page_count(), model.size());
      ASSERT_TRUE(test.are_pages_accounted());
    }
  }
}

TEST(PageIndex, IsUnchangedByACrashAtAnyStoreOfASplit) {
  TestSegment test;
  for (std::uint64_t page_number = 0; page_number < 127; ++page_number) {
    put_page(test, {0, page_number * 2}, 1);
  }
  const Model expected = scan_index(test);
  int store_count = 0;
  for (;; ++store_count) {
    try {
      test.stores_until_crash = store_count;
      put_page(test, {0, 51}, 2);
      break;
    } catch (const SimulatedCrash&) {
      test.recover_segment();
      ASSERT_EQ(scan_index(test), expected);
      ASSERT_TRUE(test.are_pages_accounted());
    }
  }
  EXPECT_GT(store_count, 10);
  EXPECT_EQ(scan_index(test).size(), 128);
}

// Every lookup either gives the right answer or drops the replica.
TEST(PageIndex, NeverAnswersWronglyAfterABitFlip) {
  constexpr std::uint64_t kPageCount = 300;
  std::mt19937_64 random(2);
  int detected_count = 0;
  for (int trial = 0; trial < 200; ++trial) {
    TestSegment test;
    for (std::uint64_t page_number = 0; page_number < kPageCount; ++page_number) {
      put_page(test, {1, page_number * 2}, page_number);
    }
    const auto* entry = test.store->index.find_entry({1, random() % kPageCount * 2});
    auto* entry_bytes = reinterpret_cast<std::byte*>(const_cast<IndexEntry*>(entry));
    entry_bytes[random() % sizeof(IndexEntry)] ^= std::byte{1} << (random() % 8);
    try {
      for (std::uint64_t number = 0; number < kPageCount * 2; ++number) {
        const IndexEntry* found = test.store->index.find_entry({1, number});
        ASSERT_EQ(found != nullptr, number % 2 == 0);
        ASSERT_TRUE(found == nullptr || found->write_index == number / 2);
      }
    } catch (const SimulatedCrash&) {
      ++detected_count;
      test.recover_segment();
      ASSERT_FALSE(test.store);
    }
  }
  EXPECT_EQ(detected_count, 200);
}

// The search path is cached, so a split or a merge uses inner nodes that were verified long before.
TEST(PageIndex, DetectsACorruptCountInACachedInnerNode) {
  for (const bool is_split : {true, false}) {
    TestSegment test;
    for (std::uint64_t page_number = 0; page_number < 3 * 127; ++page_number) {
      put_page(test, {1, page_number * 2}, page_number);
    }
    ASSERT_NE(test.store->index.find_entry({1, 0}), nullptr);
    const PageId root_page_id = test.store->header.index_root.value.page_id;
    test.get_memory()[get_value(root_page_id) * kPageSize] ^=
        std::byte{1};  // From 3 children to 2.

    EXPECT_THROW(is_split ? put_page(test, {1, 1}, 1) : erase_range(test, {1, 0}, {1, 2 * 127}),
                 SimulatedCrash);
  }
}

}  // namespace
}  // namespace ramvol
