#include "fs/reader/speculative_reader.h"

#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

class SpeculativeReaderTest : public testing::Test {
 protected:
  SpeculativeReaderTest() {
    EXPECT_TRUE(writer.write(inode_id, 0, "0123456789"));
    EXPECT_EQ(read_range(0, 4), "0123");
  }

  std::string finish_read(std::uint64_t speculation_id, std::uint64_t offset, std::size_t length) {
    return reader.wait_for<std::string>([&](auto done) {
      speculative_reader.read_file(speculation_id, {inode_id, offset, length},
                                   [done](FileResult<Bytes> data) {
                                     done(data ? std::string(to_string_view(*data)) : "error");
                                   });
    });
  }

  std::string read_range(std::uint64_t offset, std::size_t length) {
    return finish_read(speculative_reader.start_speculation(inode_id), offset, length);
  }

  MemoryVolume volume{4 * kMiB};
  TestMount writer{volume, true};
  InodeId inode_id = writer.create("file")->inode_id;
  TestMount reader{volume, false};
  Prefetcher prefetcher{reader.file_system};
  SpeculativeReader speculative_reader{reader.file_system, prefetcher};
};

TEST_F(SpeculativeReaderTest, AnswersSequentialReadsFromTheirSpeculations) {
  const std::uint64_t speculation_id = speculative_reader.start_speculation(inode_id);
  volume.run_until_idle();
  volume.read_count = 0;
  EXPECT_EQ(finish_read(speculation_id, 4, 3), "456");
  EXPECT_EQ(volume.read_count, 0);
  EXPECT_EQ(read_range(7, 3), "789");
  EXPECT_EQ(read_range(10, 100), "");
  EXPECT_EQ(volume.read_count, 2);
}

TEST_F(SpeculativeReaderTest, ReadsAgainIfAShorterSpeculationMissesTheEndOfAGrownFile) {
  EXPECT_EQ(read_range(4, 4), "4567");
  ASSERT_TRUE(writer.write(inode_id, 10, "abcdef"));
  EXPECT_EQ(read_range(8, 100), "89abcdef");
}

TEST_F(SpeculativeReaderTest, StopsAfterAWrongGuessUntilTheReadsAreSequentialAgain) {
  EXPECT_EQ(read_range(1, 2), "12");
  volume.run_until_idle();
  volume.read_count = 0;
  EXPECT_EQ(read_range(7, 2), "78");
  EXPECT_EQ(read_range(0, 2), "01");
  EXPECT_EQ(read_range(2, 2), "23");
  EXPECT_EQ(volume.read_count, 3);
  EXPECT_NE(speculative_reader.start_speculation(inode_id), 0);
}

TEST_F(SpeculativeReaderTest, UsesNoSpeculationOfAnEarlierCall) {
  speculative_reader.start_speculation(inode_id);
  volume.run_until_idle();
  ASSERT_TRUE(writer.write(inode_id, 4, "abcd"));
  EXPECT_EQ(read_range(4, 4), "abcd");
}

}  // namespace
}  // namespace ramvol
