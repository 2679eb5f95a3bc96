#include "fs/format/format.h"

#include <gmock/gmock.h>

#include "fs/format/checkpoint_encoder.h"
#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

using testing::HasSubstr;

TEST(Format, TreatsZeroVolumeAsEmpty) {
  MemoryVolume volume(kMiB);
  TestMount reader(volume, /*is_writer=*/false);
  EXPECT_TRUE(reader.read_tree().empty());
  EXPECT_EQ(get_error(reader.create("file")), EROFS);
  EXPECT_EQ(volume.get_page_count(), 0);
}

TEST(Format, RefusesUnknownVersionWithoutWriting) {
  MemoryVolume volume(kMiB);
  Superblock superblock = make_superblock(kBaseFormatVersion, 0, 0);
  superblock.version = 99;
  volume.overwrite_bytes(kSuperblockStreamId, 0, get_record_bytes(superblock));
  const std::uint64_t log_index = volume.get_log_index();

  const TestMount writer(volume, /*is_writer=*/true);
  volume.run_until_idle();
  ASSERT_FALSE(writer.load_result);
  EXPECT_THAT(writer.load_result.error().message, HasSubstr("version=99"));
  EXPECT_EQ(volume.get_log_index(), log_index);
}

TEST(Format, RefusesCorruptJournal) {
  MemoryVolume volume(kMiB);
  ASSERT_TRUE(TestMount(volume, /*is_writer=*/true).create("file"));
  volume.overwrite_bytes(get_journal_stream_id(0), 150, to_bytes("X"));

  const TestMount reader(volume, /*is_writer=*/false);
  ASSERT_FALSE(reader.load_result);
  EXPECT_THAT(reader.load_result.error().message, HasSubstr("corrupt"));
}

TEST(Format, RefusesTooSmallVolume) {
  MemoryVolume volume(16 * kKiB);
  EXPECT_EQ(TestMount(volume, /*is_writer=*/true).load_result.error().code,
            ErrorCode::kInvalidArgument);
}

TEST(Format, RefusesNewNamesWhenTheJournalHasUsedTheLastIdOrCookie) {
  constexpr InodeId kLastId = kMaxCounterValue - 1;
  FrameEncoder encoder;
  encoder.add_record(RecordType::kCreateInode,
                     InodeAttributes{.inode_id = kLastId, .mode = S_IFDIR});
  encoder.add_record(RecordType::kAddEntry,
                     EntryRecord{kRootInodeId, kLastId, kMaxCounterValue - 1}, "last");
  MemoryVolume volume(1 * kMiB);
  volume.overwrite_bytes(get_journal_stream_id(0), 0, encoder.finish_frames());
  TestMount writer(volume, /*is_writer=*/true, {.checkpoint_interval_bytes = 0});

  EXPECT_EQ(get_error(writer.create("new", S_IFREG, kLastId)), ENOSPC);
  EXPECT_EQ(get_error(writer.call(&FileSystem::rename_entry, EntryName{kRootInodeId, "last"},
                                  EntryName{kRootInodeId, "new"}, RenameMode::kReplace)),
            ENOSPC);
  for (std::uint32_t uid = 0; uid < 10; ++uid) {  // Enough for a checkpoint.
    ASSERT_TRUE(writer.call(&FileSystem::change_attributes, kLastId, AttributeChange{.uid = uid}));
  }
  EXPECT_TRUE(TestMount(volume, /*is_writer=*/false).look_up("last"));
}

// A reader applies whatever a writer has stored, so no record may crash it or create a cycle.
TEST(Format, KeepsTreeValidForRandomRecords) {
  std::mt19937_64 random(1);
  std::size_t accepted_count = 0;
  for (int run = 0; run < 300; ++run) {
    FileTree tree;
    for (int step = 0; step < 300; ++step) {
      const auto generate_id = [&] { return random() % 5 == 0 ? 1 : kFirstInodeId + random() % 5; };
      const std::string name(1, static_cast<char>('a' + random() % 3));
      const std::uint32_t mode = random() % 2 == 0 ? S_IFDIR : S_IFREG;
      FrameEncoder encoder;
      const auto type = static_cast<RecordType>(random() % 12);
      if (type == RecordType::kAddEntry) {
        encoder.add_record(type, EntryRecord{generate_id(), generate_id(), 3U + step}, name);
      } else if (type == RecordType::kAddPages || type == RecordType::kRemovePages) {
        encoder.add_record(type, PageRecord{generate_id(), random() % 9, random() % 9});
      } else if (type == RecordType::kCreateInode || type == RecordType::kUpdateInode) {
        encoder.add_record(type, InodeAttributes{.inode_id = generate_id(), .mode = mode});
      } else if (type == RecordType::kSetExtendedAttribute) {
        encoder.add_record(type, generate_id(),
                           encode_extended_attribute(name, std::string(random() % 3, 'v')));
      } else {
        encoder.add_record(type, generate_id(), name);
      }
      const Bytes records = encoder.finish_frames().subspan(sizeof(FrameHeader));
      EXPECT_FALSE(tree.apply_records(records.first(1 + random() % (records.size() - 1)), {1}));
      FrameEncoder checkpoint;
      ASSERT_TRUE(CheckpointEncoder(tree, checkpoint).encode_slice(kMiB));
      const Bytes checkpoint_records = checkpoint.finish_frames().subspan(sizeof(FrameHeader));
      ASSERT_EQ(checkpoint_records.size(), tree.get_metadata_bytes());
      if (!tree.apply_records(records, {1})) {
        tree = FileTree();
        ASSERT_TRUE(tree.apply_records(checkpoint_records, {1}));
      } else {
        ++accepted_count;
      }
    }
  }
  EXPECT_GT(accepted_count, 20'000);
}

}  // namespace
}  // namespace ramvol
