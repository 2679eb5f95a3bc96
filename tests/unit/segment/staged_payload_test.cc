#include <gtest/gtest.h>

#include <string>

#include "unit/segment/test_segment.h"

namespace ramvol {
namespace {

class StagedPayloadTest : public testing::Test {
 protected:
  StagedPayloadTest() {
    for (std::size_t index = 0; index < data_.size(); ++index) {
      data_[index] = static_cast<char>(index % 251);
    }
    WriteBatch batch;
    batch.add_borrowed_write(3, 100, payload_);
    body_ = encode_batch(batch).value();
  }

  void stage_prefixes(std::initializer_list<std::size_t> prefix_sizes) {
    test_.store->staged_payload.allocate_pages({body_, 1});
    for (const std::size_t size : prefix_sizes) {
      test_.store->staged_payload.store_pieces(payload_.first(size));
    }
  }

  TestSegment test_;
  std::string data_ = std::string(40000, '\0');
  const Bytes payload_ = to_bytes(data_);
  BodyBuffer body_;
};

TEST_F(StagedPayloadTest, HoldsOnlyTheCompletePayloadAtItsOwnAddress) {
  StagedPayload& staged_payload = test_.store->staged_payload;
  stage_prefixes({0, 3995, 3996, 20000, data_.size() - 1});
  EXPECT_FALSE(staged_payload.holds_payload(payload_));

  staged_payload.store_pieces(payload_);
  EXPECT_TRUE(staged_payload.holds_payload(payload_));
  EXPECT_FALSE(staged_payload.holds_payload(to_bytes(std::string(data_))));
  EXPECT_TRUE(test_.are_pages_accounted());

  staged_payload.release_pages();
  EXPECT_FALSE(staged_payload.holds_payload(payload_));
  EXPECT_TRUE(test_.are_pages_accounted());
}

TEST_F(StagedPayloadTest, DoesNotHoldAPayloadWithAFlippedBit) {
  for (std::size_t index = 0; index < data_.size(); index += 3000) {
    data_[index] ^= 1;
    stage_prefixes({30000, data_.size()});
    EXPECT_FALSE(test_.store->verify_payload({body_, 1}, payload_)) << "index=" << index;
    test_.store->staged_payload.release_pages();
    data_[index] ^= 1;
  }
}

TEST_F(StagedPayloadTest, LeavesAWholeEntryOrNoPageAfterACrashAtAnyStore) {
  const std::uint64_t initial_page_count = test_.allocator->get_allocated_count();
  for (int store_count = 0; test_.store->log.get_last_index() == 1; ++store_count) {
    ASSERT_EQ(test_.allocator->get_allocated_count(), initial_page_count);
    try {
      test_.stores_until_crash = store_count;
      stage_prefixes({30000, data_.size()});
      test_.store->log.append_stored_entry({.kind = EntryKind::kWrite, .operation_count = 1}, body_,
                                           test_.store->staged_payload.take_pages(), Time(5s));
    } catch (const SimulatedCrash&) {
      try {
        test_.stores_until_crash = store_count / 2;  // Crash during the recovery too.
        test_.recover_segment();
      } catch (const SimulatedCrash&) {
        EXPECT_FALSE(test_.store);
      }
    }
    test_.stores_until_crash.reset();
    test_.recover_segment();
    ASSERT_TRUE(test_.are_pages_accounted());
  }
  EXPECT_TRUE(test_.store->log.is_payload_intact(test_.store->log.get_entry(2)));
}

}  // namespace
}  // namespace ramvol
