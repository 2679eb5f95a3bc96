#include "volume/quota.h"

#include <gtest/gtest.h>

#include <string>

#include "unit/segment/test_segment.h"

namespace ramvol {
namespace {

TEST(Quota, CountsOverwritesAndOverlappingDiscardsExactly) {
  TestSegment test;
  for (std::uint64_t page_number = 0; page_number < 10; ++page_number) {
    test.store->index.put_page({1, page_number}, test.store->pages.allocate_page(), 1, 0);
  }
  const std::string data(2 * kPageSize, 'x');
  WriteBatch batch;
  batch.add_write(1, 9 * kPageSize, to_bytes(data));  // Overwrites one page and adds one.
  batch.add_write(2, 0, to_bytes(data));              // Discarded below.
  batch.add_discard(1, 0, 4 * kPageSize);
  batch.add_discard(1, 2 * kPageSize, 4 * kPageSize);
  batch.add_discard(2, 0, kMaxStreamBytes);
  batch.add_write(1, 1, to_bytes("y"));  // Brings one discarded page back.
  const BodyBuffer body = encode_batch(batch).value();

  EXPECT_EQ(count_pages_after(test.store->index, {body, batch.get_operations().size()}), 6);
}

}  // namespace
}  // namespace ramvol
