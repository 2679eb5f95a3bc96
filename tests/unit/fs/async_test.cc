// WriterMode::kAsync. The volume runs only where a test says so, so a call that waits fails.
#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

class AsyncTest : public testing::Test {
 protected:
  static constexpr std::size_t kBufferBytes = 20 * kMiB;

  AsyncTest() {
    volume.run_until_idle();
    volume.is_paused = true;
    volume.written_bytes = volume.read_count = 0;
  }

  Result<void> synchronize() {
    volume.is_paused = false;
    Result<void> result =
        writer.wait_for<Result<void>>([&](auto done) { writer.file_system.await_changes(done); });
    volume.is_paused = true;
    return result;
  }

  MemoryVolume volume{32 * kMiB};
  TestMount writer{
      volume,
      true,
      {.mode = WriterMode::kAsync, .cache_bytes = 0, .async_buffer_bytes = kBufferBytes}};
};

TEST_F(AsyncTest, CompletesCallsWithoutTheVolumeUntilTheBufferIsFull) {
  const InodeId inode_id = writer.create("file")->inode_id;
  const std::string data(kMiB, 'd');
  std::size_t size = 0;
  for (bool is_complete = true; is_complete; size += data.size()) {
    ASSERT_LE(size, kBufferBytes);
    ASSERT_TRUE(size == 0 || writer.read(inode_id) == data);
    const auto completion = std::make_shared<bool>(false);
    writer.file_system.write_file({}, inode_id, size, to_bytes(data),
                                  [=](const auto& status) { *completion = status.has_value(); });
    is_complete = *completion;
  }
  EXPECT_EQ(size, kBufferBytes);
  ASSERT_TRUE(synchronize());
  EXPECT_EQ(volume.get_page_count(), 2 + kBufferBytes / kPageSize);
}

TEST_F(AsyncTest, RefusesSpaceInTheCallItself) {
  const InodeId inode_id = writer.create("file")->inode_id;
  EXPECT_EQ(get_error(writer.call(&FileSystem::allocate_range, inode_id, std::uint64_t{0},
                                  33 * kMiB, AllocateMode::kExtendSize)),
            ENOSPC);
  EXPECT_TRUE(synchronize());
}

TEST_F(AsyncTest, SendsInterleavedAppendsWithin20MillisecondsAsOneExtentEach) {
  const std::array inode_ids = {writer.create("a")->inode_id, writer.create("b")->inode_id};
  for (std::uint64_t offset = 0; offset < 300; ++offset) {
    for (const InodeId inode_id : inode_ids) {
      ASSERT_TRUE(writer.write(inode_id, offset, "x"));
    }
  }
  EXPECT_EQ(volume.written_bytes, 0);
  EXPECT_LT(writer.file_system.poll(), writer.now + 20ms);
  volume.written_extent_count = 0;
  writer.advance_time(19ms);
  EXPECT_EQ(volume.written_extent_count, 3);
  EXPECT_LT(volume.written_bytes, 2 * kKiB);
}

TEST_F(AsyncTest, NeverSendsTheDataOfATemporaryFile) {
  const InodeId inode_id = writer.create("temporary")->inode_id;
  ASSERT_TRUE(writer.write(inode_id, 0, std::string(kMiB, 't')));
  ASSERT_TRUE(writer.unlink("temporary"));
  writer.advance_time(20ms);
  EXPECT_GT(volume.written_bytes, 0);
  EXPECT_LT(volume.written_bytes, 1 * kKiB);
}

TEST_F(AsyncTest, KeepsAnUnlinkedFileThatAReaderCanHaveOpened) {
  const InodeId inode_id = writer.create("file")->inode_id;
  ASSERT_TRUE(writer.write(inode_id, 0, "data"));
  writer.advance_time(20ms);
  ASSERT_TRUE(writer.unlink("file"));
  ASSERT_TRUE(synchronize());
  volume.is_paused = false;
  EXPECT_EQ(TestMount(volume, false).read(inode_id), "data");
}

TEST_F(AsyncTest, ReadsEvictedDataWithoutSendingTheChangesAroundIt) {
  const InodeId inode_id = writer.create("file")->inode_id;
  ASSERT_TRUE(writer.write(inode_id, 0, "abcdefgh"));
  EXPECT_TRUE(writer.file_system.is_file_cached(inode_id));
  ASSERT_TRUE(synchronize());
  EXPECT_FALSE(writer.file_system.is_file_cached(inode_id));
  volume.written_bytes = 0;
  ASSERT_TRUE(writer.write(inode_id, 2, "XY"));
  ASSERT_TRUE(writer.write(inode_id, 10, "Z"));
  EXPECT_EQ(writer.read(inode_id, 8), std::string("\0\0Z", 3));

  volume.is_paused = false;
  EXPECT_EQ(writer.read(inode_id), std::string("abXYefgh\0\0Z", 11));
  EXPECT_EQ(volume.read_count, 1);
  EXPECT_EQ(volume.written_bytes, 0);
}

TEST_F(AsyncTest, FailsEveryLaterCallOnceADeferredChangeIsRefused) {
  ASSERT_TRUE(writer.create("lost"));
  volume.attach(/*is_writer=*/true);
  EXPECT_EQ(synchronize().error().code, ErrorCode::kExpired);
  EXPECT_EQ(get_error(writer.look_up("lost")), ESTALE);
  EXPECT_EQ(get_error(writer.create("later")), ESTALE);
}

}  // namespace
}  // namespace ramvol
