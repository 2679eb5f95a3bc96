// Metadata that is read on demand. index_model_test.cc compares it with the journals.
#include <gmock/gmock.h>

#include "fs/prefetch/prefetcher.h"
#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

// The parent has kDirectoryCount directories of kFileCount files, and the first has data.
class Index : public testing::Test {
 protected:
  static constexpr int kDirectoryCount = 20;
  static constexpr int kFileCount = 2000;

  static void SetUpTestSuite() {
    pristine_parent = std::make_unique<MemoryVolume>(256 * kMiB);
    TestMount writer(*pristine_parent, true, kWriterOptions);
    for (int directory = 0; directory < kDirectoryCount; ++directory) {
      const InodeId directory_id = writer.create(make_name(directory), S_IFDIR)->inode_id;
      for (int file = 0; file < kFileCount; ++file) {
        const InodeId inode_id = writer.create(make_name(file), S_IFREG, directory_id)->inode_id;
        ASSERT_TRUE(directory > 0 || writer.write(inode_id, 0, make_name(file)));
      }
    }
    ASSERT_TRUE(writer.finish_clone());
  }
  static void TearDownTestSuite() { pristine_parent.reset(); }

  Index() { parent->is_sealed = true; }

  static std::string make_name(int number) {
    return fmt::format("{:08x}", compute_crc32c(get_record_bytes(number)));
  }

  static FileResult<FileStatus> look_up_file(TestMount& mount, int directory, int file) {
    return mount.look_up(make_name(directory)).and_then([&](const FileStatus& status) {
      return mount.look_up(make_name(file), status.inode_id);
    });
  }

  // Returns the number of files, and polls after each listing as a mount does.
  static int walk_tree(TestMount& mount) {
    int file_count = 0;
    for (const DirectoryEntry& directory : mount.list(kRootInodeId)) {
      for (std::uint64_t cookie = kFirstEntryCookie - 1;;) {
        const std::vector<DirectoryEntry> entries =
            mount.list(directory.status.inode_id, cookie, /*max_count=*/25);
        mount.file_system.poll();
        if (entries.empty()) {
          break;
        }
        file_count += static_cast<int>(entries.size());
        cookie = entries.back().cookie;
      }
    }
    return file_count;
  }

  static std::uint64_t get_index_stream(const MemoryVolume& volume) {
    const Bytes page = volume.get_pages().at({kSuperblockStreamId, 0});
    return get_index_stream_id(decode_superblock(page.first(sizeof(Superblock)))->epoch);
  }

  static inline const FileSystemOptions kWriterOptions{
      .reads_index = true, .mode = WriterMode::kAsync, .may_publish = true};
  static inline std::unique_ptr<MemoryVolume> pristine_parent;
  std::shared_ptr<MemoryVolume> parent = pristine_parent->clone_pages();
};

TEST_F(Index, MountReadsLittleForOneFile) {
  const std::shared_ptr<MemoryVolume> clone = MemoryVolume::create_clone(parent);
  for (const bool is_writer : {false, true}) {
    parent->read_count = parent->read_bytes = 0;
    TestMount mount(is_writer ? *clone : *parent, is_writer, kWriterOptions);
    EXPECT_EQ(mount.read(look_up_file(mount, 0, 1234)->inode_id), make_name(1234));
    EXPECT_LE(parent->read_count, 12);
    EXPECT_LT(parent->read_bytes, 100 * kKiB);
    EXPECT_EQ(mount.file_system.get_tree().get_inodes().size(), 3);
    EXPECT_EQ(mount.get_free_pages(), TestMount(*parent, false).get_free_pages());
  }
}

TEST_F(Index, CostOfAVersionFollowsItsOwnChanges) {
  std::shared_ptr<MemoryVolume> volume = parent;
  for (int version = 0; version < 8; ++version) {
    volume = MemoryVolume::create_clone(volume);
    TestMount writer(*volume, true, kWriterOptions);
    const InodeId directory_id = writer.look_up(make_name(version))->inode_id;
    EXPECT_EQ(writer.file_system.get_tree().get_inodes().size(), 2);
    ASSERT_TRUE(writer.unlink(make_name(version), directory_id));
    ASSERT_TRUE(writer.create("new", S_IFREG, directory_id));
    ASSERT_TRUE(writer.finish_clone());
    EXPECT_LT(volume->written_bytes, 64 * kKiB);
    volume->is_sealed = true;
  }
  TestMount reader(*volume, false, {.reads_index = true});
  EXPECT_EQ(walk_tree(reader), kDirectoryCount * kFileCount);
  EXPECT_EQ(get_error(look_up_file(reader, 3, 3)), ENOENT);
}

TEST_F(Index, WalkReadsAheadAndKeepsFewInodes) {
  TestMount reader(*parent, false, {.reads_index = true});
  const InodeId first_id = look_up_file(reader, 0, 0)->inode_id;
  EXPECT_EQ(walk_tree(reader), kDirectoryCount * kFileCount);
  EXPECT_LT(parent->read_count, 80);  // The index has about 160 leaves.
  EXPECT_LT(reader.file_system.get_tree().get_inodes().size(),
            kDirectoryCount * kFileCount * 3 / 4);

  // The kernel still has those inodes, so they must be found without a read.
  parent->read_error = ErrorCode::kLost;
  EXPECT_EQ(walk_tree(reader), kDirectoryCount * kFileCount);
  EXPECT_TRUE(reader.file_system.get_known_status(first_id));
}

TEST_F(Index, WalkKeepsTheInodesThatHaveChanged) {
  const std::shared_ptr<MemoryVolume> clone = MemoryVolume::create_clone(parent);
  TestMount writer(*clone, true, kWriterOptions);
  const InodeId inode_id = look_up_file(writer, 0, 0)->inode_id;
  ASSERT_TRUE(writer.write(inode_id, 8, " changed"));
  ASSERT_TRUE(writer.create("new"));
  ASSERT_TRUE(writer.unlink("new"));
  EXPECT_EQ(walk_tree(writer), kDirectoryCount * kFileCount);
  EXPECT_EQ(writer.read(inode_id), make_name(0) + " changed");
}

TEST_F(Index, ListedNamesNeedNoFurtherRead) {
  parent = pristine_parent->clone_pages();
  {
    TestMount writer(*parent, true, {.index_node_bytes = 256});  // Too many for the read-ahead.
    ASSERT_TRUE(
        writer.wait_for<Result<void>>([&](auto done) { writer.file_system.write_index(done); }));
  }
  parent->is_sealed = true;
  TestMount reader(*parent, false, {.reads_index = true});
  const InodeId directory_id = reader.look_up(make_name(7))->inode_id;
  const std::vector<DirectoryEntry> entries = reader.list(directory_id, /*cookie=*/0, 25);
  parent->is_paused = true;
  for (const DirectoryEntry& entry : entries) {
    EXPECT_TRUE(look_up_inode(reader.file_system.get_tree(), {directory_id, entry.name}));
  }
}

TEST_F(Index, NextChangeOfItsWriterDiscardsIt) {
  const std::shared_ptr<MemoryVolume> clone = MemoryVolume::create_clone(parent);
  TestMount writer(*clone, true, {.reads_index = true});
  ASSERT_TRUE(writer.create("first"));
  ASSERT_TRUE(
      writer.wait_for<Result<void>>([&](auto done) { writer.file_system.write_index(done); }));
  EXPECT_TRUE(clone->get_pages().contains({get_index_stream(*clone), 0}));
  ASSERT_TRUE(writer.create("second"));
  EXPECT_FALSE(clone->get_pages().contains({get_index_stream(*clone), 0}));
}

TEST_F(Index, MissDoesNotDelayOtherCalls) {
  const std::shared_ptr<MemoryVolume> clone = MemoryVolume::create_clone(parent);
  TestMount writer(*clone, true, kWriterOptions);
  const FileStatus file = look_up_file(writer, 0, 5).value();
  const InodeId directory_id = writer.look_up(make_name(9))->inode_id;
  clone->run_until_idle();
  clone->is_paused = true;
  std::optional<FileResult<FileStatus>> missed;
  writer.file_system.look_up_entry({}, {directory_id, make_name(1500)},
                                   [&](FileResult<FileStatus> status) { missed = status; });
  ASSERT_FALSE(missed);

  EXPECT_EQ(look_up_file(writer, 0, 5), file);
  EXPECT_TRUE(writer.write(file.inode_id, kPageSize, "data"));
  clone->is_paused = false;
  clone->run_until_idle();
  EXPECT_TRUE(missed.value());
}

TEST_F(Index, UnreadableLayerGivesAnErrorUntilItReturns) {
  const std::shared_ptr<MemoryVolume> clone = MemoryVolume::create_clone(parent);
  TestMount writer(*clone, true, kWriterOptions);
  const InodeId directory_id = writer.look_up(make_name(9))->inode_id;
  const InodeId file_id = kFirstInodeId + 1 + 1500;
  clone->run_until_idle();
  parent->read_error = ErrorCode::kLost;

  EXPECT_EQ(get_error(writer.look_up(make_name(1500), directory_id)), EIO);
  EXPECT_EQ(get_error(writer.create(make_name(1500), S_IFREG, directory_id)), EIO);
  EXPECT_EQ(get_error(writer.read(file_id)), EIO);
  EXPECT_EQ(get_error(writer.write(file_id, 1, "x")), EIO);
  EXPECT_EQ(writer.file_system.get_last_error()->code, ErrorCode::kLost);

  parent->read_error.reset();
  writer.advance_time(1s);
  EXPECT_EQ(get_error(writer.create(make_name(1500), S_IFREG, directory_id)), EEXIST);
  ASSERT_TRUE(writer.write(file_id, 1, "x"));
  EXPECT_EQ(writer.read(file_id), make_name(1500).replace(1, 1, "x"));
}

TEST_F(Index, CorruptNodeGivesAnErrorAndNoMissingFile) {
  parent->overwrite_bytes(get_index_stream(*parent), 40 * kPageSize,
                          std::vector<std::byte>(10 * kPageSize));
  TestMount reader(*parent, false, {.reads_index = true});
  std::map<int, int> counts_by_error;
  for (int directory = 0; directory < kDirectoryCount; ++directory) {
    for (int file = 0; file < kFileCount; file += 10) {
      ++counts_by_error[get_error(look_up_file(reader, directory, file))];
    }
  }
  ASSERT_THAT(counts_by_error, testing::ElementsAre(testing::Key(0), testing::Key(EIO)));
  EXPECT_THAT(reader.file_system.get_last_error()->message, testing::HasSubstr("checksum"));
}

TEST_F(Index, IsIgnoredAfterALaterChangeOfTheJournal) {
  const std::unique_ptr<MemoryVolume> changed = parent->clone_pages();
  ASSERT_TRUE(TestMount(*changed, true).create("later"));
  changed->run_until_idle();
  const std::uint64_t stream_id = get_index_stream(*parent);
  EXPECT_FALSE(changed->get_pages().contains({stream_id, 0}));
  for (const auto& [key, page] : parent->get_pages()) {  // As if that writer had left it.
    if (key.first == stream_id) {
      changed->overwrite_bytes(stream_id, key.second * kPageSize, page);
    }
  }
  changed->is_sealed = true;
  EXPECT_TRUE(TestMount(*changed, false, {.reads_index = true}).look_up("later"));
}

TEST_F(Index, LiveReaderOfACloneHasTheWholeTree) {
  const std::shared_ptr<MemoryVolume> clone = MemoryVolume::create_clone(parent);
  TestMount reader(*clone, false, {.reads_index = true});
  EXPECT_EQ(reader.file_system.get_tree().get_index_base(), nullptr);
}

TEST_F(Index, VersionIsPublishedWithoutOneIfItsBaseIsUnreadable) {
  const std::shared_ptr<MemoryVolume> clone = MemoryVolume::create_clone(parent);
  {
    TestMount writer(*clone, true, kWriterOptions);
    ASSERT_TRUE(writer.create("new"));
    clone->run_until_idle();
    parent->read_error = ErrorCode::kNoQuorum;
    ASSERT_TRUE(writer.finish_clone());
  }
  EXPECT_FALSE(clone->get_pages().contains({get_index_stream(*clone), 0}));
  parent->read_error.reset();
  clone->is_sealed = true;
  TestMount reader(*clone, false, {.reads_index = true});
  EXPECT_TRUE(reader.look_up("new"));
  EXPECT_FALSE(reader.file_system.get_tree().is_whole());
}

TEST_F(Index, MetadataOfALayerIsNoDeadData) {
  const auto layer = std::make_shared<MemoryVolume>(16 * kMiB);
  {
    TestMount writer(*layer, true, {.mode = WriterMode::kAsync});
    for (int file = 0; file < kFileCount; ++file) {
      ASSERT_TRUE(writer.create(make_name(file) + std::string(100, 'n')));
    }
    ASSERT_TRUE(
        writer.wait_for<Result<void>>([&](auto done) { writer.file_system.write_index(done); }));
  }
  const std::shared_ptr<MemoryVolume> clone = MemoryVolume::create_clone(layer);
  FileSystemOptions options = kWriterOptions;
  options.flattening_bounds = {.min_dead_bytes = 0, .start_delay = 0s};
  TestMount writer(*clone, true, options);
  ASSERT_TRUE(writer.create("new"));
  writer.file_system.poll();
  clone->run_until_idle();
  EXPECT_FALSE(writer.file_system.get_tree().is_whole());
}

// The volume itself checks that it is never overfull.
TEST_F(Index, FullCloneLoadsTheTreeForItsCheckpoint) {
  const TreeSize size = TestMount(*parent, false).file_system.get_tree().get_named_size();
  const std::shared_ptr<MemoryVolume> clone = MemoryVolume::create_clone(
      parent, SpaceBudget{0, size.page_count, size.metadata_bytes}.get_charged_pages() * kPageSize);
  TestMount writer(*clone, true, {.reads_index = true, .mode = WriterMode::kAsync});
  for (InodeId inode_id = kFirstInodeId + 1; inode_id <= kFirstInodeId + kFileCount; ++inode_id) {
    ASSERT_TRUE(writer.write(inode_id, 0, std::string(8, 'x')));
  }
  // Asynchronous changes do not run the volume, so the load in the background cannot finish.
  for (std::uint32_t uid = 0; !writer.file_system.get_tree().is_whole(); ++uid) {
    ASSERT_LT(uid, 200'000);
    ASSERT_TRUE(writer.call(
        &FileSystem::change_extended_attribute, kRootInodeId,
        ExtendedAttributeChange{"user.a", uid % 2 == 0 ? std::optional("") : std::nullopt}));
  }
  ASSERT_TRUE(
      writer.wait_for<Result<void>>([&](auto done) { writer.file_system.await_changes(done); }));
  TestMount reader(*clone, false);
  EXPECT_EQ(walk_tree(reader), kDirectoryCount * kFileCount);
}

TEST_F(Index, PrefetcherFetchesTheNeighborsOfAFile) {
  TestMount reader(*parent, false, {.reads_index = true});
  Prefetcher prefetcher(reader.file_system);
  int miss_count = 0;
  for (int file = 0; file < kFileCount; ++file) {
    const InodeId inode_id = look_up_file(reader, 0, file)->inode_id;
    std::string text;
    prefetcher.read_file(inode_id, 0, kPageSize,
                         [&](FileResult<Bytes> data) { text = to_string_view(data.value()); });
    miss_count += text.empty() ? 1 : 0;
    reader.file_system.poll();
    parent->run_until_idle();
    ASSERT_EQ(text, make_name(file));
  }
  EXPECT_LT(miss_count, kFileCount / 10);
}

}  // namespace
}  // namespace ramvol
