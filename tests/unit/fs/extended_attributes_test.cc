// Extended attributes, unnamed files and the reserve for metadata.
#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

int set_attribute(TestMount& mount, InodeId inode_id, const std::string& name,
                  const std::optional<std::string>& value) {
  return get_error(mount.call(&FileSystem::change_extended_attribute, inode_id,
                              ExtendedAttributeChange{name, value}));
}

InodeId create_unnamed_file(TestMount& mount) {
  return mount.call(&FileSystem::create_unnamed_file, kRootInodeId, 0600U).value().inode_id;
}

TEST(ExtendedAttributes, RaiseFormatVersionOnlyWhenFirstStored) {
  MemoryVolume volume(kMiB);
  TestMount writer(
      volume, /*is_writer=*/true,
      {.get_inode_use = [](InodeId) { return InodeUse::kOpen; }, .checkpoint_interval_bytes = 0});
  const InodeId inode_id = create_unnamed_file(writer);
  ASSERT_TRUE(writer.call(&FileSystem::link_inode, inode_id, EntryName{kRootInodeId, "a"}));
  ASSERT_TRUE(writer.call(&FileSystem::rename_with_whiteout, EntryName{kRootInodeId, "a"},
                          EntryName{kRootInodeId, "b"}, RenameMode::kReplace));
  EXPECT_EQ(writer.look_up("a")->mode, S_IFCHR);
  EXPECT_EQ(set_attribute(writer, inode_id, "user.a", std::nullopt), ENODATA);
  EXPECT_EQ(set_attribute(writer, inode_id, "user.a", std::string(17 * kKiB, 'v')), E2BIG);
  EXPECT_EQ(read_format_version(volume), 1);

  ASSERT_EQ(set_attribute(writer, inode_id, "user.a", ""), 0);
  EXPECT_EQ(read_format_version(volume), 2);
  for (int count = 0; count < 100; ++count) {  // Enough for several checkpoints.
    ASSERT_EQ(set_attribute(writer, inode_id, "user.a", "value"), 0);
    ASSERT_EQ(read_format_version(volume), 2);
  }
}

// The volume is mostly full, so changes meet ENOSPC and checkpoints in progress. It fails the
// writer if the quota's invariant does not hold.
TEST(ExtendedAttributes, MatchModelAcrossCheckpointsAndWriters) {
  std::mt19937_64 random(1);
  MemoryVolume volume(256 * kKiB);
  TestMount reader(volume, /*is_writer=*/false);
  std::map<InodeId, ExtendedAttributes::Values> expected;
  std::map<int, int> error_counts;
  for (int writer_count = 0; writer_count < 10; ++writer_count) {
    TestMount writer(volume, /*is_writer=*/true,
                     {.checkpoint_interval_bytes = 4000, .checkpoint_slice_bytes = 200});
    while (expected.size() < 4) {
      expected[writer.create(std::to_string(expected.size())).value().inode_id];
    }
    for (int step = 0; step < 300; ++step) {
      auto& [inode_id, values] = *std::next(expected.begin(), static_cast<int>(random() % 4));
      const std::string name = "user." + std::to_string(random() % 8);
      const std::size_t length = random() % 2 == 0 ? kMaxExtendedAttributeValueBytes : random() % 9;
      const std::string value(length, static_cast<char>(random()));
      const bool is_removal = random() % 4 == 0;
      const int error =
          set_attribute(writer, inode_id, name, is_removal ? std::nullopt : std::optional(value));
      ++error_counts[error];
      if (is_removal) {
        ASSERT_EQ(error, values.erase(name) == 0 ? ENODATA : 0);
      } else if (error == 0) {
        values[name] = value;
      } else {
        ASSERT_EQ(error, ENOSPC);
        ASSERT_TRUE(!values.contains(name) || values[name].size() < length);
      }
      writer.advance_time(1ms);
      ASSERT_TRUE(reader.read_extended_attributes(inode_id) == values);
    }
  }
  EXPECT_GT(error_counts[0], 1000);
  EXPECT_GT(error_counts[ENOSPC], 100);
}

TEST(UnnamedFile, IsDeletedOnceUnusedUnlessLinked) {
  MemoryVolume volume(kMiB);
  InodeUse use = InodeUse::kOpen;
  TestMount reader(volume, /*is_writer=*/false);
  TestMount writer(volume, /*is_writer=*/true, {.get_inode_use = [&](InodeId) { return use; }});
  const InodeId linked_id = create_unnamed_file(writer);
  const InodeId closed_id = create_unnamed_file(writer);
  ASSERT_TRUE(writer.write(linked_id, 0, "linked"));
  ASSERT_TRUE(writer.write(closed_id, 0, "closed"));
  ASSERT_TRUE(writer.call(&FileSystem::link_inode, linked_id, EntryName{kRootInodeId, "file"}));
  EXPECT_EQ(reader.read(closed_id), "closed");

  use = InodeUse::kUnused;
  writer.file_system.record_use_change(closed_id);
  ASSERT_TRUE(writer.unlink("file"));
  EXPECT_EQ(get_error(reader.read(closed_id)), ESTALE);
  EXPECT_EQ(reader.read(linked_id), "linked");
  EXPECT_EQ(
      get_error(writer.call(&FileSystem::link_inode, linked_id, EntryName{kRootInodeId, "a"})),
      ENOENT);

  use = InodeUse::kOpen;
  const InodeId abandoned_id = create_unnamed_file(writer);
  ASSERT_TRUE(TestMount(volume, /*is_writer=*/true).create("file"));
  EXPECT_EQ(get_error(reader.read(abandoned_id)), ESTALE);
}

TEST(MetadataReserve, HoldsEmptyFilesOnceDataHasFilledTheVolume) {
  MemoryVolume volume(4 * kMiB);
  TestMount writer(volume, /*is_writer=*/true);
  const std::string page(kPageSize, 'f');
  for (FileResult<FileStatus> status = writer.create("filler"); status;) {
    status = writer.write(status->inode_id, status->size, page);
  }
  int file_count = 0;
  while (const FileResult<FileStatus> status = writer.create(std::to_string(file_count))) {
    ++file_count;
    ASSERT_EQ(get_error(writer.write(status->inode_id, 0, "x")), ENOSPC);
  }
  EXPECT_GT(file_count, 4 * kMiB / 32 / 300);
}

}  // namespace
}  // namespace ramvol
