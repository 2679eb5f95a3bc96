#include "volume/readers/legacy/reader_table.h"

#include <gtest/gtest.h>

namespace ramvol {
namespace {

class ReaderTableTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kStreamId = 100;
  static constexpr LogIndex kWriteIndex = 20;

  bool send_report(const ReaderReport& report, Duration now = 0s, std::uint64_t connection = 1) {
    return table_.record_report({ConnectionId{connection}}, report, {{kStreamId, kStreamId}}, now);
  }

  bool must_wait(Duration now, std::uint64_t stream_id = kStreamId) {
    table_.expire_readers(now);
    return !table_.are_readers_current({stream_id, kWriteIndex});
  }

  // `digest_time` is when the previous leader appended its last digest.
  void replace_leader(Duration now, std::optional<Duration> digest_time = {}) {
    const Duration time = digest_time.value_or(now);
    table_ = ReaderTable(table_.get_digest(time, GroupTime{} + time), /*start_index=*/10, now);
  }

  // Ten readers have the 5,000 even ids from 1,000 on.
  void register_even_streams() {
    for (std::uint64_t reader_id = 1; reader_id <= 10; ++reader_id) {
      StreamRanges ranges(500);
      for (std::uint64_t index = 0; index < ranges.size(); ++index) {
        ranges[index] = {1000 * reader_id + 2 * index, 1000 * reader_id + 2 * index};
      }
      table_.record_report({}, {.reader_id = reader_id}, ranges, 0s);
    }
  }

  ReaderTable table_{{}, /*start_index=*/1, 0s};
};

TEST_F(ReaderTableTest, WriteWaitsUntilItsReaderHasReportedIt) {
  send_report({.reader_id = 7, .sequence = 1, .renews_lease = 1});
  EXPECT_TRUE(must_wait(1s));
  EXPECT_FALSE(must_wait(1s, kStreamId + 1));
  send_report({.reader_id = 7, .sequence = 3, .current_index = kWriteIndex, .renews_lease = 1});
  send_report({.reader_id = 7, .sequence = 2, .renews_lease = 1});
  EXPECT_FALSE(must_wait(1s));
}

TEST_F(ReaderTableTest, RegistrationOutlastsALeaseThatIsNotRenewed) {
  send_report({.reader_id = 7, .sequence = 1, .renews_lease = 1});
  send_report({.reader_id = 7, .sequence = 2}, 1s);
  EXPECT_TRUE(must_wait(kReaderLeaseDuration - 1ms));
  EXPECT_FALSE(must_wait(kReaderLeaseDuration));
  EXPECT_FALSE(must_wait(kRegistrationDuration));
  EXPECT_TRUE(contains_stream(table_.list_streams(2s).pinned_ranges, kStreamId));
  const RegisteredStreams streams =
      decode_stream_list(encode_stream_list(table_.list_streams(kRegistrationDuration))).value();
  EXPECT_TRUE(contains_stream(streams.all_ranges, kStreamId));
  EXPECT_TRUE(streams.pinned_ranges.empty());
  EXPECT_FALSE(must_wait(kRegistrationDuration + 1s));
  EXPECT_FALSE(table_.has_registrations());
}

TEST_F(ReaderTableTest, NewLeaderWaitsUntilEveryReaderHasReported) {
  send_report({.reader_id = 7, .renews_lease = 1});
  send_report({.reader_id = 50, .renews_lease = 1});
  replace_leader(1s);
  send_report({.reader_id = 7, .current_index = kWriteIndex, .is_in_digest = 1}, 1s);
  send_report({.reader_id = 900, .current_index = kWriteIndex}, 1s);
  EXPECT_TRUE(must_wait(1s, kStreamId + 1));
  EXPECT_TRUE(table_.are_readers_current({kStreamId + 1, kWriteIndex, /*min_creation_index=*/10}));
  send_report({.reader_id = 50, .current_index = kWriteIndex}, 1s);
  EXPECT_FALSE(must_wait(1s, kStreamId + 1));
}

TEST_F(ReaderTableTest, RestartsDoNotRenewADeadReader) {
  send_report({.reader_id = 7, .renews_lease = 1});
  replace_leader(1s);
  EXPECT_TRUE(must_wait(kReaderLeaseDuration));
  replace_leader(2s);
  EXPECT_TRUE(must_wait(2s));
  EXPECT_FALSE(must_wait(1s + kReaderLeaseDuration));
}

TEST_F(ReaderTableTest, NewLeaderWaitsForNoExpiredLease) {
  send_report({.reader_id = 7, .renews_lease = 1});
  EXPECT_FALSE(must_wait(2s));
  replace_leader(2s);
  EXPECT_FALSE(must_wait(2s));
}

TEST_F(ReaderTableTest, NewLeaderWaitsHoweverOldTheDigestSeems) {
  send_report({.reader_id = 7, .renews_lease = 1});
  replace_leader(60s, /*digest_time=*/1s);
  EXPECT_TRUE(must_wait(60s + kReaderLeaseDuration - 1ms));
  EXPECT_FALSE(must_wait(60s + kReaderLeaseDuration));
}

TEST_F(ReaderTableTest, ManyReadersPinEveryOpenFile) {
  register_even_streams();
  EXPECT_TRUE(contains_stream(table_.list_streams(0s).pinned_ranges, 1000));
}

TEST_F(ReaderTableTest, OneConnectionCannotFillTheTable) {
  std::uint64_t reader_id = 1;
  while (send_report({.reader_id = reader_id})) {
    ++reader_id;
  }
  EXPECT_TRUE(send_report({.reader_id = reader_id}, 0s, /*connection=*/2));
}

TEST(StreamRangesTest, MergingCoversTheSmallestGaps) {
  const StreamRanges ranges = merge_ranges({{50, 50}, {1, 1}, {4, 4}, {2, 2}, {90, 90}}, 3);
  EXPECT_EQ(ranges.size(), 3);
  for (std::uint64_t stream_id = 0; stream_id < 100; ++stream_id) {
    EXPECT_EQ(contains_stream(ranges, stream_id),
              (stream_id >= 1 && stream_id <= 4) || stream_id == 50 || stream_id == 90);
  }
}

}  // namespace
}  // namespace ramvol
