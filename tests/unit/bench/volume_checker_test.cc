#include "bench/volume_checker.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ramvol::bench {
namespace {

constexpr std::size_t kBlockSize = 4096;
constexpr BlockRange kFirstBlock{0, 1};
constexpr BlockRange kTwoBlocks{0, 2};

class VolumeCheckerTest : public testing::Test {
 protected:
  struct Write {
    Version version;
    std::vector<std::byte> data;
  };

  Write submit_write(BlockRange range) {
    std::vector<std::byte> data(range.count * kBlockSize);
    const Version version = checker.begin_write(range, data);
    return {version, data};
  }

  Write complete_write(BlockRange range) {
    Write write = submit_write(range);
    checker.record_write_success(range, write.version);
    return write;
  }

  // Returns the name of the violation, or "ok".
  std::string_view check_new_read(BlockRange range, Bytes data) {
    std::vector<Version> minimum_versions;
    checker.begin_read(range, minimum_versions);
    const auto violation = checker.check_read(range, minimum_versions, data);
    return violation ? violation->name : "ok";
  }

  VolumeChecker checker{/*seed=*/1, kBlockSize, /*block_count=*/4, /*is_initially_zero=*/true};
  const std::vector<std::byte> zeros = std::vector<std::byte>(kBlockSize);
};

TEST_F(VolumeCheckerTest, AcceptsZerosOnlyUntilAWriteIsAcknowledged) {
  EXPECT_EQ(check_new_read(kFirstBlock, zeros), "ok");
  complete_write(kFirstBlock);
  EXPECT_EQ(check_new_read(kFirstBlock, zeros), "stale_read");
}

TEST_F(VolumeCheckerTest, DetectsAnOverwrittenVersion) {
  const Write first = complete_write(kFirstBlock);
  const Write second = complete_write(kFirstBlock);
  EXPECT_EQ(check_new_read(kFirstBlock, first.data), "stale_read");
  EXPECT_EQ(check_new_read(kFirstBlock, second.data), "ok");
}

TEST_F(VolumeCheckerTest, AcceptsTheVersionThatWasCurrentWhenTheReadBegan) {
  const Write first = complete_write(kTwoBlocks);
  std::vector<Version> minimum_versions;
  checker.begin_read(kTwoBlocks, minimum_versions);
  complete_write(kTwoBlocks);
  EXPECT_FALSE(checker.check_read(kTwoBlocks, minimum_versions, first.data));
}

TEST_F(VolumeCheckerTest, DetectsAReadThatIsOlderThanAPreviousRead) {
  const Write first = complete_write(kFirstBlock);
  const Write in_flight = submit_write(kFirstBlock);
  EXPECT_EQ(check_new_read(kFirstBlock, first.data), "ok");
  EXPECT_EQ(check_new_read(kFirstBlock, in_flight.data), "ok");
  EXPECT_EQ(check_new_read(kFirstBlock, first.data), "stale_read");
}

TEST_F(VolumeCheckerTest, DetectsAFlippedBitInEveryByte) {
  Write write = complete_write(kFirstBlock);
  for (std::byte& byte : write.data) {
    byte ^= std::byte{0x80};
    ASSERT_EQ(check_new_read(kFirstBlock, write.data), "corrupt_read");
    byte ^= std::byte{0x80};
  }
  EXPECT_EQ(check_new_read(kFirstBlock, write.data), "ok");
}

TEST_F(VolumeCheckerTest, DetectsDataOfAnotherBlockOrVolumeAndAShortRead) {
  const Write write = complete_write(kTwoBlocks);
  EXPECT_EQ(check_new_read(kFirstBlock, Bytes(write.data).last(kBlockSize)), "corrupt_read");
  EXPECT_EQ(check_new_read(kTwoBlocks, Bytes(write.data).first(kBlockSize)), "corrupt_read");

  std::vector<std::byte> foreign_data(kBlockSize);
  BlockPattern(/*seed=*/2).fill_block(foreign_data, /*block_index=*/0, write.version);
  EXPECT_EQ(check_new_read(kFirstBlock, foreign_data), "corrupt_read");
}

TEST_F(VolumeCheckerTest, DetectsAPartlyAppliedWrite) {
  const Write first = complete_write(kTwoBlocks);
  Write second = submit_write(kTwoBlocks);
  std::copy_n(first.data.begin(), kBlockSize, second.data.begin());
  EXPECT_EQ(check_new_read(kTwoBlocks, second.data), "torn_read");
}

TEST_F(VolumeCheckerTest, DetectsARefusedWriteThatIsReadAfterOrBeforeTheRefusal) {
  const Write first = submit_write(kFirstBlock);
  EXPECT_FALSE(checker.record_write_failure(kFirstBlock, first.version, ErrorCode::kExpired));
  EXPECT_EQ(check_new_read(kFirstBlock, first.data), "refused_write_visible");

  const Write second = submit_write(kFirstBlock);
  EXPECT_EQ(check_new_read(kFirstBlock, second.data), "ok");
  EXPECT_TRUE(checker.record_write_failure(kFirstBlock, second.version, ErrorCode::kNoQuorum));
}

TEST_F(VolumeCheckerTest, AcceptsEitherOutcomeOfAnUnknownWrite) {
  const Write write = submit_write(kFirstBlock);
  EXPECT_FALSE(
      checker.record_write_failure(kFirstBlock, write.version, ErrorCode::kUnknownOutcome));
  EXPECT_EQ(check_new_read(kFirstBlock, zeros), "ok");
  EXPECT_EQ(check_new_read(kFirstBlock, write.data), "ok");
}

TEST_F(VolumeCheckerTest, AcceptsUnknownContentsOnlyInUnwrittenBlocksOfAnExistingVolume) {
  const std::vector<std::byte> previous_contents(kBlockSize, std::byte{7});
  EXPECT_EQ(check_new_read(kFirstBlock, previous_contents), "corrupt_read");

  VolumeChecker existing(/*seed=*/1, kBlockSize, /*block_count=*/1, /*is_initially_zero=*/false);
  EXPECT_FALSE(existing.check_read(kFirstBlock, {0}, previous_contents));
  EXPECT_TRUE(existing.check_read(kFirstBlock, {1}, previous_contents));
}

}  // namespace
}  // namespace ramvol::bench
