// Files whose mapped stores did not fit. tests/system/test_file_incomplete_files.py has the calls.
#include <gtest/gtest.h>

#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

// The file has one written page, and a write-back that exceeds the volume has followed.
class IncompleteFile : public testing::Test {
 protected:
  IncompleteFile() {
    TestMount writer(*volume, true);
    file_id = writer.create("file").value().inode_id;
    EXPECT_TRUE(writer.write(file_id, 0, std::string(kPageSize, 'o')));
    EXPECT_TRUE(
        writer.call(&FileSystem::change_attributes, file_id, AttributeChange{.size = kMiB}));
    EXPECT_EQ(read_format_version(*volume), kBaseFormatVersion);
    writer.caller.is_page_write_back = true;
    EXPECT_TRUE(writer.write(file_id, 0, std::string(kMiB, 's')));
    EXPECT_TRUE(
        writer.wait_for<Result<void>>([&](auto done) { writer.file_system.await_changes(done); }));
    volume->run_until_idle();
  }

  std::shared_ptr<MemoryVolume> volume = std::make_shared<MemoryVolume>(kMiB);
  InodeId file_id = 0;
};

TEST_F(IncompleteFile, RaisesTheFormatVersion) {
  EXPECT_EQ(read_format_version(*volume), kIncompleteFileFormatVersion);
  EXPECT_EQ(get_error(TestMount(*volume, false).read(file_id)), EIO);
}

TEST_F(IncompleteFile, StaysIncompleteInTheCheckpointOfAClone) {
  volume->is_sealed = true;
  const std::shared_ptr<MemoryVolume> clone = MemoryVolume::create_clone(volume, 64 * kMiB);
  TestMount writer(*clone, true, {.checkpoint_interval_bytes = 1});
  EXPECT_EQ(get_error(writer.read(file_id)), EIO);
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(writer.call(&FileSystem::change_attributes, kRootInodeId, AttributeChange()));
    writer.advance_time(1s);
  }
  clone->run_until_idle();
  EXPECT_EQ(read_format_version(*clone), kIncompleteFileFormatVersion);
  EXPECT_EQ(get_error(TestMount(*clone, false).read(file_id)), EIO);

  EXPECT_FALSE(writer.file_system.check_complete_files());
  ASSERT_TRUE(
      writer.call(&FileSystem::change_attributes, file_id, AttributeChange{.size = kPageSize}));
  EXPECT_TRUE(writer.file_system.check_complete_files());
  EXPECT_EQ(writer.read(file_id), std::string(kPageSize, 's'));
}

}  // namespace
}  // namespace ramvol
