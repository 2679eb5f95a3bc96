// FileSystemOptions::is_private: what is never sent, and that the last state is complete.
#include <map>
#include <random>

#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

class PrivateVolumeTest : public testing::Test {
 protected:
  PrivateVolumeTest() {
    volume.run_until_idle();
    volume.written_bytes = 0;
  }

  void write_file(const std::string& name, std::size_t mebibyte_count) {
    const InodeId inode_id = writer.create(name)->inode_id;
    for (std::size_t index = 0; index < mebibyte_count; ++index) {
      ASSERT_TRUE(writer.write(inode_id, index * kMiB, std::string(kMiB, name.front())));
    }
  }

  // Does what precedes a seal.
  void save_changes() {
    volume.is_paused = false;
    writer.file_system.delete_old_orphans();
    ASSERT_TRUE(
        writer.wait_for<Result<void>>([&](auto done) { writer.file_system.await_changes(done); }));
  }

  MemoryVolume volume{32 * kMiB};
  TestMount writer{
      volume, true, {.mode = WriterMode::kAsync, .cache_bytes = 0, .is_private = true}};
};

TEST_F(PrivateVolumeTest, NeverSendsATemporaryFileThatSpansSeveralBatches) {
  write_file("temporary", 3);
  writer.advance_time(500ms);
  ASSERT_TRUE(writer.unlink("temporary"));
  save_changes();
  EXPECT_LT(volume.written_bytes, 4 * kKiB);
}

TEST_F(PrivateVolumeTest, SendsNoMoreOfAFileThatIsRemovedBehindASlowLink) {
  volume.is_paused = true;
  write_file("temporary", 24);
  ASSERT_TRUE(writer.unlink("temporary"));
  save_changes();
  EXPECT_LT(volume.written_bytes, 9 * kMiB);
}

TEST_F(PrivateVolumeTest, LeavesLittleForTheLastFlush) {
  write_file("file", 20);
  volume.run_until_idle();
  EXPECT_GE(volume.written_bytes, 15 * kMiB);
  writer.advance_time(1s);
  volume.run_until_idle();
  EXPECT_GE(volume.written_bytes, 20 * kMiB);
}

TEST_F(PrivateVolumeTest, KeepsNoRemovedFileForReaders) {
  write_file("removed", 4);
  save_changes();
  ASSERT_TRUE(writer.unlink("removed"));
  save_changes();
  EXPECT_LT(volume.get_page_count(), 8);
}

// The volume is often full, and would refuse a batch if a discard had moved behind it.
TEST_F(PrivateVolumeTest, SavesTheLastStateOfRandomChanges) {
  std::mt19937 generator(1);
  std::map<InodeId, std::string> files;
  for (int index = 0; index < 6; ++index) {
    files[writer.create(std::to_string(index))->inode_id] = "";
  }
  int refusal_count = 0;
  for (int step = 0; step < 1500; ++step) {
    auto& [inode_id, contents] =
        *std::next(files.begin(), static_cast<int>(generator() % files.size()));
    const std::size_t offset =
        generator() % 4 == 0 ? generator() % (contents.size() + 1) : contents.size();
    const std::string data(generator() % kMiB + 1, static_cast<char>('a' + step % 26));
    if (offset < contents.size() && generator() % 3 == 0) {
      ASSERT_TRUE(
          writer.call(&FileSystem::change_attributes, inode_id, AttributeChange{.size = offset}));
      contents.resize(offset);
    } else if (const int error = get_error(writer.write(inode_id, offset, data)); error == 0) {
      contents.replace(offset, data.size(), data);
    } else {
      ASSERT_EQ(error, ENOSPC);
      ++refusal_count;
    }
    if (step % 100 == 0) {
      volume.run_until_idle();
    }
  }
  save_changes();
  EXPECT_GT(refusal_count, 0);
  TestMount reader(volume, false);
  for (const auto& [inode_id, contents] : files) {
    for (std::size_t offset = 0; offset <= contents.size(); offset += kMaxTransferBytes) {
      EXPECT_TRUE(reader.read(inode_id, offset) == contents.substr(offset, kMaxTransferBytes));
    }
  }
}

}  // namespace
}  // namespace ramvol
