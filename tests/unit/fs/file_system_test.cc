#include "fs/file_system.h"

#include <set>

#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

class FileSystemTest : public testing::Test {
 protected:
  InodeId create_file(const std::string& name, const std::string& contents) {
    const InodeId inode_id = writer.create(name).value().inode_id;
    EXPECT_TRUE(writer.write(inode_id, 0, contents));
    return inode_id;
  }

  // Appends to the file until the volume has no free page.
  void fill_volume(InodeId inode_id) {
    const std::string page(kPageSize, 'f');
    FileResult<FileStatus> status = FileStatus();
    while (status) {
      status = writer.write(inode_id, status->size, page);
    }
    EXPECT_EQ(status.error(), ENOSPC);
  }

  std::map<InodeId, InodeUse> inode_uses;
  MemoryVolume volume{4 * kMiB};
  TestMount writer{volume, true, {.get_inode_use = [this](InodeId id) { return inode_uses[id]; }}};
  TestMount reader{volume, false};
};

TEST_F(FileSystemTest, UsesOneRoundTripForEachOperation) {
  const InodeId inode_id = create_file("file", "abc");
  ASSERT_TRUE(reader.look_up("file"));
  const std::uint64_t log_index = volume.get_log_index();
  volume.read_count = 0;

  ASSERT_TRUE(writer.write(inode_id, 1, "X"));
  EXPECT_EQ(volume.get_log_index(), log_index + 1);
  EXPECT_EQ(volume.read_count, 0);
  EXPECT_EQ(writer.read(inode_id).value(), "aXc");
  EXPECT_EQ(reader.read(inode_id).value(), "aXc");
  EXPECT_EQ(volume.read_count, 2);
}

TEST(OpenOrphans, AreNotVisitedByTheChangesOfOtherFiles) {
  MemoryVolume volume(4 * kMiB);
  std::size_t visit_count = 0;
  const auto count_visit = [&](InodeId /*inode_id*/) {
    ++visit_count;
    return InodeUse::kOpen;
  };
  TestMount writer(volume, /*is_writer=*/true, {.get_inode_use = count_visit});
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(writer.create("unlinked"));
    ASSERT_TRUE(writer.unlink("unlinked"));
    ASSERT_TRUE(writer.call(&FileSystem::create_unnamed_file, kRootInodeId, S_IFREG));
  }
  const InodeId inode_id = writer.create("log").value().inode_id;

  visit_count = 0;
  ASSERT_TRUE(writer.write(inode_id, 0, "line"));
  EXPECT_EQ(visit_count, 0);

  // On a full volume, each change searches for an orphan to delete.
  const std::string page(kPageSize, 'f');
  std::uint64_t offset = 0;
  while (writer.write(inode_id, offset, page)) {
    offset += kPageSize;
  }
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(writer.write(inode_id, 0, "line"));
  }
  EXPECT_LE(visit_count, 200);
}

TEST_F(FileSystemTest, ReadsSealedMetadataWithoutRoundTrip) {
  const InodeId inode_id = create_file("file", "abc");
  volume.is_sealed = true;
  ASSERT_TRUE(reader.look_up("file"));
  volume.read_count = 0;
  EXPECT_EQ(reader.look_up("file").value().size, 3);
  EXPECT_EQ(volume.read_count, 0);
  EXPECT_EQ(reader.read(inode_id, 1).value(), "bc");
}

TEST_F(FileSystemTest, GivesNoAnswerAfterSuccessorAttached) {
  const InodeId inode_id = create_file("file", "old");
  TestMount successor(volume, true);
  ASSERT_TRUE(successor.write(inode_id, 0, "new"));

  EXPECT_EQ(get_error(writer.look_up("file")), ESTALE);
  EXPECT_EQ(get_error(writer.look_up("missing")), ESTALE);
  EXPECT_EQ(get_error(writer.create("file")), ESTALE);
  EXPECT_EQ(get_error(writer.read(inode_id)), ESTALE);
  EXPECT_EQ(get_error(writer.read(inode_id, 100)), ESTALE);
  EXPECT_EQ(get_error(writer.write(inode_id, 0, "late")), ESTALE);
  EXPECT_EQ(writer.file_system.check_failure().error().code, ErrorCode::kExpired);
  EXPECT_EQ(reader.read(inode_id).value(), "new");
}

TEST_F(FileSystemTest, RecoversFromFailedRead) {
  const InodeId inode_id = create_file("file", "abc");
  for (TestMount* mount : {&reader, &writer}) {
    volume.read_error = ErrorCode::kNoQuorum;
    EXPECT_EQ(get_error(mount->read(inode_id)), EIO);
    volume.read_count = 0;
    EXPECT_EQ(get_error(mount->look_up("file")), EIO);
    EXPECT_EQ(volume.read_count, 0);
    volume.read_error.reset();
    mount->advance_time(1s);
    EXPECT_EQ(mount->read(inode_id).value(), "abc");
  }
}

TEST_F(FileSystemTest, KeepsOrphanUntilItsSpaceIsNeededAndNeverReusesItsId) {
  const InodeId filler_id = create_file("filler", "");
  const InodeId inode_id = create_file("file", std::string(kMiB, 'x'));
  ASSERT_TRUE(writer.unlink("file"));
  writer.advance_time(24h);
  volume.run_until_idle();
  EXPECT_EQ(reader.read(inode_id), std::string(kMiB, 'x'));

  fill_volume(filler_id);
  EXPECT_EQ(get_error(reader.read(inode_id)), ESTALE);
  ASSERT_TRUE(writer.unlink("filler"));

  TestMount checkpointer(volume, true, {.checkpoint_interval_bytes = 0});
  ASSERT_TRUE(checkpointer.call(&FileSystem::change_attributes, kRootInodeId, AttributeChange{}));
  EXPECT_GT(TestMount(volume, true).create("file").value().inode_id, inode_id);
}

TEST_F(FileSystemTest, KeepsLargestOrphansAfterGracePeriod) {
  const InodeId large_id = create_file("large", std::string(kMiB, 'x'));
  const InodeId small_id = create_file("small", "x");
  inode_uses[small_id] = InodeUse::kOpen;
  ASSERT_TRUE(writer.unlink("large"));
  ASSERT_TRUE(writer.unlink("small"));
  for (const Duration age : {20s, 40s}) {
    volume.volume_time = age;
    TestMount successor(volume, true, {.max_old_orphan_count = 1}, Time(age));
    successor.advance_time(0s);
    volume.run_until_idle();
    EXPECT_EQ(volume.get_page_count(), 2 + kMiB / kPageSize + (age == 20s ? 1 : 0));
    EXPECT_EQ(get_error(reader.read(small_id)), age == 20s ? 0 : ESTALE);
    EXPECT_EQ(get_error(reader.read(large_id)), 0);
  }
}

TEST_F(FileSystemTest, GracePeriodSurvivesCheckpointsAndIgnoresWallClocks) {
  const InodeId inode_id = create_file("file", "data");
  volume.volume_time = 100s;
  ASSERT_TRUE(writer.unlink("file"));
  const auto read_after_takeover = [&](Duration volume_time, Duration wall_time) {
    volume.volume_time = volume_time;
    TestMount successor(volume, true, {.max_old_orphan_count = 0, .checkpoint_interval_bytes = 0},
                        Time(wall_time));
    for (int index = 0; index < 20; ++index) {  // Enough for a checkpoint.
      successor.advance_time(1ms);
      EXPECT_TRUE(successor.call(&FileSystem::change_attributes, kRootInodeId,
                                 AttributeChange{.mode = 0700 + index}));
    }
    return reader.read(inode_id);
  };

  EXPECT_EQ(read_after_takeover(110s, /*wall_time=*/1h), "data");
  EXPECT_EQ(read_after_takeover(129s, /*wall_time=*/2h), "data");
  EXPECT_EQ(get_error(read_after_takeover(131s, /*wall_time=*/0s)), ESTALE);
}

TEST_F(FileSystemTest, KeepsOpenOrphanEvenIfVolumeIsFull) {
  const InodeId open_id = create_file("open", std::string(kMiB, 'o'));
  const InodeId closed_id = create_file("closed", std::string(kMiB, 'c'));
  inode_uses[open_id] = InodeUse::kOpen;
  ASSERT_TRUE(writer.unlink("open"));
  ASSERT_TRUE(writer.unlink("closed"));

  fill_volume(create_file("filler", ""));
  writer.advance_time(100s);
  EXPECT_EQ(get_error(reader.read(closed_id)), ESTALE);
  EXPECT_EQ(writer.read(open_id).value(), std::string(kMiB, 'o'));
  EXPECT_EQ(writer.get_free_pages(), 0);
  inode_uses.clear();
  writer.file_system.record_use_change(open_id);
  EXPECT_EQ(writer.get_free_pages(), kMiB / kPageSize);
}

TEST_F(FileSystemTest, DeletesNoOrphanForAChangeThatCannotFit) {
  const InodeId orphan_id = create_file("orphan", "data");
  const InodeId image_id = create_file("image", "");
  ASSERT_TRUE(writer.unlink("orphan"));
  EXPECT_EQ(get_error(writer.call(&FileSystem::allocate_range, image_id, 0, 8 * kMiB,
                                  AllocateMode::kExtendSize)),
            ENOSPC);
  ASSERT_TRUE(writer.create("marker"));
  EXPECT_EQ(reader.read(orphan_id), "data");
}

TEST_F(FileSystemTest, DeletesOldOrphansBeforeSealUnlessAReaderIsAttached) {
  const InodeId old_id = create_file("old", "old");
  const InodeId open_id = create_file("open", "open");
  const InodeId recent_id = create_file("recent", "recent");
  inode_uses[open_id] = InodeUse::kOpen;
  ASSERT_TRUE(writer.unlink("old") && writer.unlink("open"));
  writer.advance_time(31s);
  ASSERT_TRUE(writer.unlink("recent"));
  for (const bool has_readers : {true, false}) {
    volume.has_readers = has_readers;
    writer.file_system.delete_old_orphans();
    ASSERT_TRUE(
        writer.wait_for<Result<void>>([&](auto done) { writer.file_system.await_changes(done); }));
    EXPECT_EQ(get_error(reader.read(old_id)), has_readers ? 0 : ESTALE);
    EXPECT_EQ(reader.read(recent_id), "recent");
    EXPECT_EQ(reader.read(open_id), "open");
  }
}

TEST_F(FileSystemTest, OverwritesRenamesAndUnlinksOnFullVolume) {
  const std::uint64_t initial_free_pages = writer.get_free_pages();
  const InodeId inode_id = create_file("a", "");
  fill_volume(inode_id);
  for (int step = 0; step < 2000; ++step) {
    ASSERT_TRUE(writer.write(inode_id, step, "overwrite"));
  }
  ASSERT_TRUE(writer.call(&FileSystem::rename_entry, EntryName{kRootInodeId, "a"},
                          EntryName{kRootInodeId, "b"}, RenameMode::kReplace));
  ASSERT_TRUE(writer.unlink("b"));
  EXPECT_EQ(writer.get_free_pages(), initial_free_pages);
  EXPECT_EQ(reader.get_free_pages(), initial_free_pages);
}

TEST_F(FileSystemTest, RecoversFromVolumeFullOfMetadata) {
  const auto get_name = [](int index) { return std::string(200, 'n') + std::to_string(index); };
  for (int round = 0; round < 2; ++round) {
    int count = 0;
    while (writer.create(get_name(count))) {
      ++count;
    }
    ASSERT_GT(count, 5000);  // The checkpoint needs more than one read and more than one change.
    EXPECT_EQ(reader.list(kRootInodeId).size(), count);
    for (int index = 0; index < count; ++index) {
      ASSERT_TRUE(writer.unlink(get_name(index)));
    }
    EXPECT_TRUE(reader.list(kRootInodeId).empty());
  }
}

TEST_F(FileSystemTest, ReservesSpaceWithFallocate) {
  const InodeId inode_id = create_file("reserved", "");
  ASSERT_TRUE(writer.call(&FileSystem::allocate_range, inode_id, std::uint64_t{0}, kMiB,
                          AllocateMode::kExtendSize));
  fill_volume(create_file("filler", ""));
  EXPECT_EQ(reader.read(inode_id).value(), std::string(kMiB, '\0'));
  EXPECT_TRUE(writer.write(inode_id, 0, std::string(kMiB, 'r')));
}

TEST_F(FileSystemTest, EnforcesFileSizeLimit) {
  const InodeId inode_id = create_file("sparse", "");
  EXPECT_EQ(get_error(writer.write(inode_id, kMaxFileBytes - 1, "ab")), EFBIG);
  EXPECT_EQ(writer.write(inode_id, kMaxFileBytes - 1, "a").value().page_count, 1);
  EXPECT_EQ(reader.read(inode_id, kMaxFileBytes - 2).value(), std::string("\0a", 2));
  EXPECT_EQ(reader.read(inode_id, kMaxFileBytes + 5).value(), "");
}

TEST_F(FileSystemTest, ResumesListingAcrossChangesAndCheckpoints) {
  TestMount checkpointer(volume, true, {.checkpoint_interval_bytes = 0});
  for (int index = 0; index < 50; ++index) {
    ASSERT_TRUE(checkpointer.create("stable" + std::to_string(index)));
  }
  std::multiset<std::string> names;
  std::uint64_t cookie = 0;
  for (int step = 0;; ++step) {
    const std::vector<DirectoryEntry> entries = reader.list(kRootInodeId, cookie, 1);
    if (entries.empty()) {
      break;
    }
    names.insert(entries[0].name);
    cookie = entries[0].cookie;
    ASSERT_TRUE(checkpointer.create("temporary"));
    ASSERT_TRUE(checkpointer.call(&FileSystem::rename_entry, EntryName{kRootInodeId, "temporary"},
                                  EntryName{kRootInodeId, "stable" + std::to_string(step * 7 % 50)},
                                  RenameMode::kReplace));
  }
  EXPECT_EQ(names.size(), 52);
  EXPECT_EQ(std::set(names.begin(), names.end()).size(), 52);
}

TEST_F(FileSystemTest, EndsListingWhileNamesAreCreatedAndRenamed) {
  for (TestMount* mount : {&writer, &reader}) {
    const InodeId parent_id = writer.create(mount == &writer ? "a" : "b", S_IFDIR)->inode_id;
    for (int index = 0; index < 20; ++index) {
      ASSERT_TRUE(writer.create(std::to_string(index), S_IFREG, parent_id));
    }
    std::set<std::string> names;
    for (auto entries = mount->list(parent_id, kFirstEntryCookie - 1, 1); !entries.empty();
         entries = mount->list(parent_id, entries[0].cookie, 1)) {
      const std::string& name = entries[0].name;
      ASSERT_TRUE(names.insert(name).second) << name;
      ASSERT_LE(names.size(), 20);
      ASSERT_TRUE(writer.create(name + "-created", S_IFREG, parent_id));
      ASSERT_TRUE(writer.call(&FileSystem::rename_entry, EntryName{parent_id, name},
                              EntryName{parent_id, name + "-renamed"}, RenameMode::kReplace));
    }
    EXPECT_EQ(names.size(), 20);
  }
}

TEST(WriteBack, MergesDeferredChangesAndBoundsThem) {
  MemoryVolume volume(64 * kMiB);
  TestMount writer(volume, true, {.mode = WriterMode::kWriteBack});
  volume.run_until_idle();
  const std::uint64_t log_index = volume.get_log_index();
  writer.caller.defers_acknowledgement = true;
  const InodeId inode_id = writer.create("file").value().inode_id;
  ASSERT_TRUE(writer.write(inode_id, 0, "x"));
  volume.run_until_idle();
  EXPECT_EQ(volume.get_log_index(), log_index + 1);  // The first write is sent at once.
  for (std::uint64_t offset = 1; offset < 5000; ++offset) {
    ASSERT_TRUE(writer.write(inode_id, offset, "x"));
  }
  EXPECT_EQ(writer.read(inode_id).value(), std::string(5000, 'x'));
  EXPECT_FALSE(volume.run_step());
  writer.advance_time(1s);
  volume.run_until_idle();
  EXPECT_EQ(volume.get_log_index(), log_index + 2);

  int completed_count = 0;
  const std::string data(kMiB, 'y');
  for (std::uint64_t index = 0; index < 32; ++index) {
    writer.file_system.write_file(writer.caller, inode_id, index * kMiB, to_bytes(data),
                                  [&](const auto& status) { completed_count += status ? 1 : 0; });
  }
  EXPECT_LE(completed_count, 12);
  volume.run_until_idle();
  EXPECT_EQ(completed_count, 32);
}

TEST(WriteBack, ReadsSameDataAsReaderWhileCacheEvicts) {
  MemoryVolume volume(64 * kMiB);
  TestMount writer(volume, true, {.mode = WriterMode::kWriteBack, .cache_bytes = 100'000});
  TestMount reader(volume, false);
  writer.caller.defers_acknowledgement = true;
  for (int index = 0; index < 8; ++index) {
    ASSERT_TRUE(writer.create(std::to_string(index)));
  }
  std::mt19937_64 random(1);
  int cached_read_count = 0;
  for (int step = 0; step < 20'000; ++step) {
    const InodeId inode_id = kFirstInodeId + random() % 8;
    const std::uint64_t offset = random() % 4 == 0 ? 0 : random() % 18'000;
    const std::uint64_t length = 1 + random() % 9000;
    const std::uint64_t choice = random() % 4;
    ASSERT_TRUE(choice == 0 ? writer.call(&FileSystem::change_attributes, inode_id,
                                          AttributeChange{.size = offset})
                : choice == 1
                    ? writer.call(&FileSystem::allocate_range, inode_id, offset, length,
                                  static_cast<AllocateMode>(random() % 3))
                    : writer.write(inode_id, offset, std::string(length, static_cast<char>(step))));
    volume.read_count = 0;
    const std::string contents = writer.read(inode_id).value();
    cached_read_count += volume.read_count == 0 && !contents.empty() ? 1 : 0;
    ASSERT_TRUE(writer.wait_for<Result<void>>(
        [&](auto done) { writer.file_system.await_inode(inode_id, done); }));
    ASSERT_EQ(contents, reader.read(inode_id).value()) << "step=" << step;
  }
  EXPECT_GT(cached_read_count, 2000);
  EXPECT_LT(cached_read_count, 17'000);
}

}  // namespace
}  // namespace ramvol
