#include "wire/batch.h"

#include <gtest/gtest.h>

#include <string>

namespace ramvol {
namespace {

TEST(Batch, SplitsAnUnalignedDiscardIntoZerosAndWholePages) {
  WriteBatch batch;
  batch.add_discard(1, 100, 3 * kPageSize);
  const BodyBuffer body = encode_batch(batch).value();

  ASSERT_TRUE(BatchView::is_valid(body, 3, kPageSize));
  const BatchOperation middle = BatchView(body, 3).get_operation(1);
  EXPECT_TRUE(middle.is_discard);
  EXPECT_EQ(middle.extent.offset, kPageSize);
  EXPECT_EQ(middle.extent.length, 2 * kPageSize);
}

TEST(Batch, DetectsAChangedPayloadAndWrongLengths) {
  std::string data(5000, 'a');
  WriteBatch batch;
  batch.add_write(0, 4000, to_bytes(data));
  const BodyBuffer body = encode_batch(batch).value();

  EXPECT_EQ(BatchView(body, 1).get_piece_count(), 3);
  EXPECT_TRUE(BatchView(body, 1).matches_payload(to_bytes(data)));
  data.back() = 'b';
  EXPECT_FALSE(BatchView(body, 1).matches_payload(to_bytes(data)));
  EXPECT_FALSE(BatchView::is_valid(body, 1, data.size() + 1));
  EXPECT_FALSE(BatchView::is_valid(Bytes(body).first(body.size() - 1), 1, data.size()));
  EXPECT_FALSE(BatchView::is_valid(body, 2, data.size()));
}

TEST(Batch, RefusesInputPastItsLimits) {
  WriteBatch large_batch;
  large_batch.add_write(0, 0, to_bytes(std::string(kMaxBatchBytes + 1, 'a')));
  EXPECT_EQ(encode_batch(large_batch).error().code, ErrorCode::kInvalidArgument);

  WriteBatch overflowing_batch;
  overflowing_batch.add_write(0, UINT64_MAX, to_bytes("ab"));
  EXPECT_EQ(encode_batch(overflowing_batch).error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace ramvol
