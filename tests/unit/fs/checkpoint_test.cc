#include "fs/format/checkpoint_encoder.h"
#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

constexpr std::size_t kFileCount = 16'000;  // A checkpoint of 5 MB.

std::string get_long_name(std::size_t index) {
  return std::string(200, 'n') + std::to_string(index);
}

std::uint64_t get_epoch(const MemoryVolume& volume) {
  const Bytes page = volume.get_pages().at({kSuperblockStreamId, 0});
  return decode_superblock(page.first(sizeof(Superblock)))->epoch;
}

TEST(WriterStart, DiscardsTheRestOfOlderJournals) {
  MemoryVolume volume(kMiB);
  TestMount first_writer(volume, true);
  ASSERT_TRUE(first_writer.create("file"));
  volume.run_until_idle();
  const std::size_t page_count = volume.get_page_count();
  for (const std::uint64_t epoch : {0, 1}) {
    volume.overwrite_bytes(get_journal_stream_id(epoch), kPageSize, to_bytes("old frames"));
    volume.overwrite_bytes(get_journal_stream_id(epoch), 2 * kMiB, to_bytes("old frames"));
  }

  TestMount writer(volume, true);
  volume.run_until_idle();
  EXPECT_EQ(volume.get_page_count(), page_count);
  EXPECT_TRUE(TestMount(volume, false).look_up("file"));
}

TEST(Checkpoint, KeepsTheLastParentOfARemovedDirectory) {
  MemoryVolume volume(kMiB);
  TestMount writer(volume, true, {.checkpoint_interval_bytes = 1});
  const InodeId parent_id = writer.create("parent", S_IFDIR | 0755).value().inode_id;
  const InodeId child_id = writer.create("child", S_IFDIR | 0755, parent_id).value().inode_id;
  ASSERT_TRUE(writer.call(&FileSystem::remove_entry, EntryName{parent_id, "child"}, true));
  const InodeId file_id = writer.create("file").value().inode_id;
  for (const std::uint64_t epoch = get_epoch(volume); get_epoch(volume) < epoch + 2;) {
    ASSERT_TRUE(writer.write(file_id, 0, "data"));
    writer.advance_time(1ms);
    volume.run_until_idle();
  }

  const TestMount reader(volume, false);

  EXPECT_EQ(reader.file_system.get_tree().get_inode(child_id).directory->last_parent_id, parent_id);
}

class CheckpointTest : public testing::Test {
 protected:
  void SetUp() override {
    for (std::size_t index = 0; index < kFileCount; ++index) {
      ASSERT_TRUE(writer.create(get_long_name(index)));
    }
  }

  // Replaces one file and polls once. Returns the bytes that the writer has sent meanwhile.
  std::size_t replace_file() {
    const std::size_t initial_bytes = volume.written_bytes;
    const std::string name = get_long_name(random() % kFileCount);
    EXPECT_TRUE(writer.unlink(name));
    EXPECT_TRUE(writer.create(name));
    writer.advance_time(1ms);
    volume.run_until_idle();
    return volume.written_bytes - initial_bytes;
  }

  void expect_same_listing(TestMount& mount) {
    const auto expected_entries = writer.list(kRootInodeId);
    EXPECT_TRUE(std::ranges::equal(mount.list(kRootInodeId), expected_entries,
                                   [](const DirectoryEntry& left, const DirectoryEntry& right) {
                                     return left.name == right.name && left.status == right.status;
                                   }));
  }

  std::mt19937_64 random{1};
  MemoryVolume volume{64 * kMiB};
  TestMount writer{volume, true, {.orphan_grace_period = 1ms, .max_old_orphan_count = 0}};
};

TEST_F(CheckpointTest, DelaysNoCallAndIsSkippedByCurrentReader) {
  TestMount reader(volume, false);
  TestMount idle_reader(volume, false);
  while (get_epoch(volume) < 2) {
    ASSERT_LT(replace_file(), 256 * kKiB);
    volume.read_bytes = 0;
    ASSERT_TRUE(reader.look_up(get_long_name(0)));
    ASSERT_LT(volume.read_bytes, 256 * kKiB);
  }
  expect_same_listing(reader);
  expect_same_listing(idle_reader);
}

TEST_F(CheckpointTest, FailsTheCallOfAReaderThatNeverCatchesUp) {
  TestMount reader(volume, false);
  const auto store_epoch = [&](std::uint64_t epoch) {
    const Superblock superblock =
        make_superblock(kBaseFormatVersion, epoch, /*checkpoint_bytes=*/0);
    volume.overwrite_bytes(kSuperblockStreamId, 0, get_record_bytes(superblock));
  };
  ASSERT_TRUE(writer.create("new"));
  std::optional<int> error;
  reader.file_system.get_status({}, kRootInodeId,
                                [&](const auto& status) { error = get_error(status); });
  const Time deadline = reader.now + 10s;
  for (std::uint64_t epoch = 2; !error && reader.now < deadline; epoch += 2) {
    store_epoch(epoch);
    reader.advance_time(100ms);
    volume.run_step();
  }
  EXPECT_EQ(error, EIO);
  store_epoch(0);
  EXPECT_TRUE(reader.look_up("new"));
}

// One load takes 7.5 s, and the writer completes two checkpoints during each.
TEST_F(CheckpointTest, DISABLED_FailsTheCallOfAReaderOnASlowLinkInTime) {
  constexpr std::int64_t kLinkBytesPerSecond = 150'000;
  TestMount reader(volume, false);
  ASSERT_TRUE(writer.create("new"));
  std::optional<int> error;
  reader.file_system.get_status({}, kRootInodeId,
                                [&](const auto& status) { error = get_error(status); });
  const Time start_time = reader.now;
  volume.read_bytes = 0;
  for (std::uint64_t step = 1; step < 1000 && !error; ++step) {
    const Superblock superblock =
        make_superblock(kBaseFormatVersion, 2 * step, /*checkpoint_bytes=*/kMiB);
    volume.overwrite_bytes(kSuperblockStreamId, 0, get_record_bytes(superblock));
    volume.run_step();
    const auto byte_count = static_cast<std::int64_t>(std::exchange(volume.read_bytes, 0));
    reader.advance_time(Duration(1s) * byte_count / kLinkBytesPerSecond);
  }
  EXPECT_EQ(error, EIO);
  EXPECT_LT(to_seconds(reader.now - start_time), 10);
}

TEST_F(CheckpointTest, FailsNoCallOfAReaderThatAnOutageHasDelayed) {
  TestMount reader(volume, false);
  ASSERT_TRUE(writer.create("new"));
  std::optional<int> error;
  reader.file_system.get_status({}, kRootInodeId,
                                [&](const auto& status) { error = get_error(status); });
  for (std::uint64_t step = 1; step < 100 && !error; ++step) {
    const Superblock superblock =
        make_superblock(kBaseFormatVersion, step < 20 ? 2 * step : 0, /*checkpoint_bytes=*/0);
    volume.overwrite_bytes(kSuperblockStreamId, 0, get_record_bytes(superblock));
    reader.advance_time(step == 5 ? 6s : 10ms);
    volume.run_step();
  }
  EXPECT_EQ(error, 0);
}

TEST_F(CheckpointTest, IsSpreadOverTheWritesThatFillTheVolume) {
  TestMount reader(volume, false);
  for (int count = 0; count < 4000; ++count) {
    replace_file();
  }
  const std::string data(128 * kKiB, 'd');
  FileResult<FileStatus> status = writer.create("filler");
  const InodeId inode_id = status->inode_id;
  ASSERT_EQ(get_epoch(volume), 0);
  while (status) {
    volume.written_bytes = 0;
    status = writer.write(inode_id, status->size, data);
    ASSERT_LT(volume.written_bytes, 4 * data.size());
  }
  while (get_epoch(volume) < 4) {
    ASSERT_LT(replace_file(), 256 * kKiB);
    volume.read_bytes = 0;
    ASSERT_TRUE(reader.look_up("filler"));
    ASSERT_TRUE(get_epoch(volume) < 2 || volume.read_bytes < 256 * kKiB) << volume.read_bytes;
  }
  expect_same_listing(reader);
}

TEST_F(CheckpointTest, IsInvisibleUntilItsLastBatch) {
  int intermediate_state_count = 0;
  for (int step = 0; get_epoch(volume) == 0; ++step) {
    replace_file();
    const bool is_intermediate = volume.get_pages().contains({get_journal_stream_id(1), 0});
    if (get_epoch(volume) == 1 || (is_intermediate && step % 25 == 0)) {
      ++intermediate_state_count;
      const std::unique_ptr<MemoryVolume> crashed = volume.clone_pages();
      TestMount successor(*crashed, true);
      expect_same_listing(successor);
      EXPECT_FALSE(
          crashed->get_pages().contains({get_journal_stream_id(get_epoch(volume) + 1), 0}));
    }
  }
  EXPECT_GE(intermediate_state_count, 3);
}

// A successor discards the retired journal, and may write its own checkpoint to that stream.
TEST_F(CheckpointTest, IsLoadedByReaderThatMissedTheRetiredJournal) {
  for (int count = 0; count < 2000; ++count) {
    replace_file();
  }
  std::optional<TestMount> reader;
  while (get_epoch(volume) == 0) {
    if (!reader && volume.get_pages().contains({get_journal_stream_id(1), 0})) {
      reader.emplace(volume, false);
    }
    replace_file();
  }
  TestMount successor(volume, true);
  ASSERT_TRUE(successor.create("last"));
  EXPECT_EQ(reader->list(kRootInodeId).size(), kFileCount + 1);
}

std::vector<std::byte> encode_tree(const FileTree& tree) {
  FrameEncoder encoder;
  EXPECT_TRUE(CheckpointEncoder(tree, encoder).encode_slice(kGiB));
  const Bytes frames = encoder.finish_frames();
  return {frames.begin(), frames.end()};
}

FileResult<Transaction> plan_random_change(const FileTree& tree, std::mt19937_64& random) {
  const FileTree::Inodes& inodes = tree.get_inodes();
  const auto draw_inode = [&]() -> const Inode& {
    return *std::next(inodes.begin(), static_cast<int>(random() % inodes.size()))->second;
  };
  const auto draw_entry = [&] {
    return EntryName{draw_inode().get_id(), std::string(1, "abc"[random() % 3])};
  };
  const Inode& inode = draw_inode();
  if (inode.is_orphan()) {
    Transaction transaction;
    transaction.delete_inode(inode);
    return transaction;
  }
  const Caller caller;
  const Planner planner(tree, caller, {});
  const std::uint64_t choice = random() % 6;
  if (choice < 2 && inodes.size() < 25) {
    return planner.plan_create(draw_entry(), {choice == 0 ? 0U + S_IFREG : S_IFDIR});
  }
  if (choice == 2) {
    return planner.plan_remove(draw_entry(), random() % 2 == 0);
  }
  if (choice == 3) {
    return planner.plan_allocate(inode.get_id(), random() % 8 * kPageSize, kPageSize,
                                 static_cast<AllocateMode>(random() % 3));
  }
  return planner.plan_rename(draw_entry(), draw_entry(), static_cast<RenameMode>(random() % 3),
                             /*leaves_whiteout=*/random() % 8 == 0);
}

// Covers the moves and removals of directories, which the model test does not make.
TEST(CheckpointEncoder, BuildsTheTreeThatChangedDuringTheScan) {
  std::mt19937_64 random(1);
  FileTree tree;
  for (int checkpoint_count = 0; checkpoint_count < 1000; ++checkpoint_count) {
    FrameEncoder output;
    CheckpointEncoder checkpoint(tree, output);
    std::uint64_t max_bytes = tree.get_metadata_bytes() + sizeof(FrameHeader);
    while (!checkpoint.encode_slice(1 + random() % 200)) {
      FileResult<Transaction> transaction = plan_random_change(tree, random);
      if (Bytes frames = transaction ? transaction->encoder.finish_frames() : Bytes();
          !frames.empty()) {
        const Bytes records = consume_frame(frames).records;
        ASSERT_TRUE(tree.apply_records(records, {1}));
        checkpoint.encode_change(records, records.size());
        max_bytes = output.get_size() + checkpoint.get_remaining_bytes();
      }
    }
    Bytes frames = output.finish_frames();
    ASSERT_LE(frames.size(), max_bytes);
    FileTree loaded_tree;
    ASSERT_TRUE(loaded_tree.apply_records(consume_frame(frames).records, {1}));
    ASSERT_EQ(encode_tree(loaded_tree), encode_tree(tree));
  }
  EXPECT_GT(tree.get_next_inode_id(), 200);
}

}  // namespace
}  // namespace ramvol
