#include "volume/repair/digest_scanner.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "unit/segment/test_segment.h"

namespace ramvol {
namespace {

class DigestScannerTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kPageCount = 600;
  static constexpr std::size_t kSliceKeyCount = 10;

  DigestScannerTest() { apply_write(0, kPageCount); }

  void apply_write(std::uint64_t first_page, std::uint64_t page_count) {
    for (std::uint64_t page = first_page; page < first_page + page_count; ++page) {
      store_.index.put_page({1, page}, store_.pages.allocate_page(), store_.get_applied_index() + 1,
                            random_());
      store_.commit();
    }
    finish_entry();
  }

  void apply_discard(std::uint64_t first_page, std::uint64_t page_count) {
    const PageKey end_key{1, first_page + page_count};
    for (PageKey key{1, first_page}; key < end_key;) {
      key = store_.index.erase_prefix(key, end_key);
      store_.commit();
    }
    finish_entry();
  }

  void finish_entry() {
    store_.apply_state.update([](ApplyState& state) { ++state.volume.applied_index; });
    store_.commit();
    test_segment_.allocator->recycle_freed_pages();
  }

  // Returns the digest of the oldest scan, and the number of slices that it took.
  std::pair<std::uint64_t, std::size_t> complete_scan() {
    for (std::size_t slice_count = 1;; ++slice_count) {
      if (const auto result = scanner_.advance_scan(kSliceKeyCount)) {
        return {result->digest, slice_count};
      }
    }
  }

  std::mt19937 random_{1};
  TestSegment test_segment_;
  ReplicaStore& store_ = *test_segment_.store;
  DigestScanner scanner_{store_};
};

TEST_F(DigestScannerTest, BoundsEachSliceOfStoredPages) {
  scanner_.start_scan();

  EXPECT_EQ(complete_scan(), std::pair(compute_digest(store_), kPageCount / kSliceKeyCount));
}

TEST_F(DigestScannerTest, BoundsEachSliceOfDiscardedPages) {
  const std::uint64_t expected_digest = compute_digest(store_);
  scanner_.start_scan();
  apply_discard(0, kPageCount);

  EXPECT_EQ(complete_scan(), std::pair(expected_digest, kPageCount / kSliceKeyCount));
}

TEST_F(DigestScannerTest, OverlappingScansGiveTheDigestsOfTheirIndexesBesideLaterEntries) {
  std::map<LogIndex, std::uint64_t> expected_digests;
  int completed_count = 0;
  while (completed_count < 100) {
    const std::uint64_t first_page = random_() % kPageCount;
    const std::uint64_t page_count = 1 + random_() % 40;
    random_() % 3 == 0 ? apply_discard(first_page, page_count)
                       : apply_write(first_page, page_count);
    if (scanner_.get_scan_count() < 4 && random_() % 30 == 0) {
      expected_digests[store_.get_applied_index()] = compute_digest(store_);
      scanner_.start_scan();
    }
    if (scanner_.get_scan_count() == 0) {
      continue;
    }
    if (const auto result = scanner_.advance_scan(1 + random_() % (2 * kSliceKeyCount))) {
      ASSERT_EQ(result->digest, expected_digests.at(result->index)) << "index=" << result->index;
      ++completed_count;
    }
  }
}

}  // namespace
}  // namespace ramvol
