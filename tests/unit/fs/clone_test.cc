// Clones on volumes in memory. model_test.cc has random chains of them.
#include <gmock/gmock.h>

#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

using Volume = std::shared_ptr<MemoryVolume>;

std::string generate_text(std::size_t length, std::uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::string text(length, '\0');
  std::ranges::generate(text, [&] { return static_cast<char>('a' + random() % 26); });
  return text;
}

Volume seal_and_clone(const Volume& parent, std::uint64_t size_bytes = 0) {
  parent->run_until_idle();
  parent->is_sealed = true;
  return MemoryVolume::create_clone(parent, size_bytes);
}

InodeId write_new_file(TestMount& mount, const std::string& name, const std::string& data) {
  const InodeId inode_id = mount.create(name).value().inode_id;
  for (std::size_t offset = 0; offset < data.size(); offset += kMaxTransferBytes) {
    EXPECT_TRUE(mount.write(inode_id, offset, data.substr(offset, kMaxTransferBytes)));
  }
  return inode_id;
}

// The parent has one file of three and a half pages.
class Clone : public testing::Test {
 protected:
  Clone() {
    TestMount writer(*parent, true);
    file_id = write_new_file(writer, "file", text);
  }

  Volume parent = std::make_shared<MemoryVolume>(64 * kMiB);
  std::string text = generate_text(14'000);
  InodeId file_id = 0;
};

TEST_F(Clone, ThatIsPrivateIsMountedWithoutARequestToItsOwnGroup) {
  const Volume clone = seal_and_clone(parent);
  const std::uint64_t log_index = clone->get_log_index();
  clone->read_error = ErrorCode::kNoQuorum;

  TestMount writer(*clone, true, {.mode = WriterMode::kAsync, .is_private = true});
  clone->run_until_idle();

  EXPECT_EQ(clone->get_log_index(), log_index);
  clone->read_error.reset();
  EXPECT_EQ(writer.read(file_id), text);
  write_new_file(writer, "new", "data");
  ASSERT_TRUE(
      writer.wait_for<Result<void>>([&](auto done) { writer.file_system.await_changes(done); }));
  EXPECT_EQ(TestMount(*clone, false).read(file_id), text);
}

class CloneInMode : public Clone, public testing::WithParamInterface<WriterMode> {};

TEST_P(CloneInMode, MergesPartlyChangedPages) {
  const Volume clone = seal_and_clone(parent);
  TestMount writer(*clone, true, {.mode = GetParam()});
  EXPECT_EQ(writer.read(file_id), text);

  ASSERT_TRUE(writer.write(file_id, 4090, "across pages"));
  text.replace(4090, 12, "across pages");
  ASSERT_TRUE(
      writer.call(&FileSystem::allocate_range, file_id, 9000, 10, AllocateMode::kPunchHole));
  text.replace(9000, 10, 10, '\0');
  ASSERT_TRUE(
      writer.call(&FileSystem::change_attributes, file_id, AttributeChange{.size = 13'000}));
  ASSERT_TRUE(
      writer.call(&FileSystem::change_attributes, file_id, AttributeChange{.size = 20'000}));
  text = text.substr(0, 13'000) + std::string(7000, '\0');

  EXPECT_EQ(writer.read(file_id), text);
  ASSERT_TRUE(
      writer.wait_for<Result<void>>([&](auto done) { writer.file_system.await_changes(done); }));
  EXPECT_EQ(TestMount(*clone, false).read(file_id), text);
}

TEST_P(CloneInMode, RenameDoesNotOvertakeAWriteThatWaitsForItsPage) {
  const Volume clone = seal_and_clone(parent);
  TestMount writer(*clone, true, {.mode = GetParam()});
  FileSystem& file_system = writer.file_system;
  bool is_saved = false;
  file_system.write_file({.is_page_write_back = true}, file_id, 1, to_bytes("new"), [](auto) {});
  file_system.rename_entry({}, {kRootInodeId, "file"}, {kRootInodeId, "done"}, RenameMode::kReplace,
                           [](auto) {});
  file_system.await_changes([&](const Result<void>& result) { is_saved = result.has_value(); });
  const TreeContents old_contents = {{"/file", text}};
  text.replace(1, 3, "new");

  while (!is_saved) {
    ASSERT_TRUE(clone->run_step());
    const std::unique_ptr<MemoryVolume> crashed = clone->clone_pages();
    const TreeContents contents = TestMount(*crashed, false).read_tree();
    ASSERT_TRUE(
        contents == TreeContents({{"/done", text}}) ||
        (!is_saved && (contents == old_contents || contents == TreeContents({{"/file", text}}))));
  }
}

INSTANTIATE_TEST_SUITE_P(, CloneInMode,
                         testing::Values(WriterMode::kStrict, WriterMode::kLeaseReads,
                                         WriterMode::kWriteBack, WriterMode::kAsync));

TEST_F(Clone, DoesNotReadPagesThatItReplacesWhole) {
  const Volume clone = seal_and_clone(parent);
  TestMount writer(*clone, true);
  parent->read_count = 0;
  ASSERT_TRUE(writer.write(file_id, 4096, std::string(4096, 'x')));
  ASSERT_TRUE(writer.write(file_id, 12'288, std::string(2000, 'y')));
  ASSERT_TRUE(writer.call(&FileSystem::change_attributes, file_id, AttributeChange{.size = 0}));
  EXPECT_EQ(parent->read_count, 0);
}

TEST_F(Clone, KeepsHolesApartFromInheritedPages) {
  const Volume child = seal_and_clone(parent);
  {
    TestMount writer(*child, true);
    ASSERT_TRUE(writer.write(file_id, 4096, std::string(4096, 'x')));
    ASSERT_TRUE(
        writer.call(&FileSystem::allocate_range, file_id, 8192, 4096, AllocateMode::kPunchHole));
  }
  text.replace(4096, 8192, std::string(4096, 'x') + std::string(4096, '\0'));
  const Volume grandchild = seal_and_clone(child);
  TestMount writer(*grandchild, true);
  const auto seek = [&](std::uint64_t offset, bool is_hole) {
    return writer.wait_for<FileResult<std::uint64_t>>(
        [&](auto done) { writer.file_system.seek_hole_or_data(file_id, offset, is_hole, done); });
  };
  EXPECT_EQ(seek(0, /*is_hole=*/true), 8192);
  EXPECT_EQ(seek(8192, /*is_hole=*/false), 12'288);
  EXPECT_EQ(writer.look_up("file")->page_count, 3);

  ASSERT_TRUE(
      writer.call(&FileSystem::allocate_range, file_id, 0, 14'000, AllocateMode::kKeepSize));
  EXPECT_EQ(writer.look_up("file")->page_count, 4);
  EXPECT_EQ(writer.read(file_id), text);
}

TEST_F(Clone, CountsInheritedFilesButNotTheOrphansOfItsParent) {
  std::uint64_t free_pages = 0;
  InodeId orphan_id = 0;
  {
    TestMount writer(*parent, true);
    write_new_file(writer, "large", std::string(kMiB, 'x'));
    orphan_id = write_new_file(writer, "orphan", std::string(kMiB, 'y'));
    ASSERT_TRUE(writer.unlink("orphan"));
    ASSERT_TRUE(writer.read(orphan_id));
    free_pages = writer.get_free_pages();
  }
  const Volume clone = seal_and_clone(parent);
  EXPECT_EQ(get_error(TestMount(*clone, false).read(orphan_id)), ESTALE);
  EXPECT_EQ(TestMount(*clone, true).get_free_pages(), free_pages);

  const Volume small_clone = seal_and_clone(parent, 3 * kMiB / 2);
  TestMount writer(*small_clone, true);
  EXPECT_GT(writer.create("new")->inode_id, orphan_id);
  EXPECT_EQ(get_error(writer.write(file_id, kMiB, std::string(kMiB / 2, 'z'))), ENOSPC);

  const Volume tiny_clone = seal_and_clone(parent, kMiB);
  EXPECT_EQ(TestMount(*tiny_clone, true).load_result.error().code, ErrorCode::kNoSpace);
}

// Every other page gives the most records. The volume itself checks that it is never overfull.
TEST_F(Clone, OfAFullVolumeAllowsEveryOverwrite) {
  Volume volume = std::make_shared<MemoryVolume>(8 * kMiB);
  std::uint64_t page_count = 0;
  {
    TestMount writer(*volume, true);
    file_id = writer.create("file")->inode_id;
    while (writer.write(file_id, page_count * kPageSize, std::string(kPageSize, 'x'))) {
      ++page_count;
    }
    for (int index = 0; writer.create(std::to_string(index)); ++index) {
    }
  }
  for (const std::uint64_t pass_count : {1, 2}) {
    volume = seal_and_clone(volume);
    TestMount writer(*volume, true);
    ASSERT_TRUE(writer.load_result);
    for (std::uint64_t pass = 0; pass < pass_count; ++pass) {
      for (std::uint64_t page = pass; page < page_count; page += 2) {
        ASSERT_TRUE(writer.write(file_id, page * kPageSize + 1, "y")) << page;
      }
      EXPECT_EQ(get_error(writer.create("one more name than fits")), ENOSPC);
    }
  }
}

TEST_F(Clone, FailsInsteadOfShowingZerosForALostLayer) {
  const Volume clone = seal_and_clone(parent);
  TestMount writer(*clone, true);
  TestMount reader(*clone, false);
  const InodeId own_id = write_new_file(writer, "own", "own data");
  ASSERT_TRUE(writer.write(file_id, 0, std::string(4096, 'x')));
  text.replace(0, 4096, 4096, 'x');
  parent->read_error = ErrorCode::kLost;

  EXPECT_EQ(get_error(writer.read(file_id)), EIO);
  EXPECT_EQ(get_error(reader.read(file_id)), EIO);
  EXPECT_EQ(reader.file_system.get_last_error()->code, ErrorCode::kLost);
  EXPECT_EQ(get_error(writer.write(file_id, 5000, "part")), EIO);
  EXPECT_EQ(get_error(writer.call(&FileSystem::change_attributes, file_id,
                                  AttributeChange{.size = 5000})),
            EIO);
  EXPECT_EQ(TestMount(*clone, false).load_result.error().code, ErrorCode::kLost);
  EXPECT_EQ(writer.read(own_id), "own data");

  parent->read_error.reset();
  writer.advance_time(1s);
  EXPECT_EQ(writer.read(file_id), text);
}

TEST_F(Clone, FailsTheWriterIfAMappedPageCannotBeMerged) {
  const Volume clone = seal_and_clone(parent);
  TestMount writer(*clone, true);
  parent->read_error = ErrorCode::kLost;
  writer.caller.is_page_write_back = true;
  EXPECT_FALSE(writer.write(file_id, 5000, "part"));
  EXPECT_FALSE(writer.file_system.check_failure());
}

// The copy changes no attribute. The seeds vary the order in which the reads complete.
TEST_F(Clone, ReaderRetriesAReadThatPrecededTheCopyOfItsPage) {
  for (int seed = 0; seed < 200; ++seed) {
    const Volume clone = seal_and_clone(parent);
    TestMount writer(
        *clone, true,
        {.may_publish = true, .flattening_bounds = {.layer_count = 0, .start_delay = 0s}});
    ASSERT_TRUE(writer.write(file_id, 0, text.substr(0, kPageSize)));
    TestMount reader(*clone, false);
    writer.file_system.poll();
    for (int count = 0; count < 30; ++count) {
      reader.file_system.read_file({}, file_id, 0, kMaxTransferBytes, [&](FileResult<Bytes> data) {
        EXPECT_TRUE(data && to_string_view(*data) == text) << "seed=" << seed;
      });
      clone->run_step();
    }
    clone->run_until_idle();
  }
}

TEST_F(Clone, OfAnUnwrittenVolumeBelongsToItsFirstWriter) {
  const Volume clone = seal_and_clone(std::make_shared<MemoryVolume>(kMiB));
  for (const std::uint32_t uid : {7, 8}) {
    TestMount writer(*clone, true, {.root_uid = uid});
    EXPECT_EQ(writer.call(&FileSystem::get_status, kRootInodeId)->uid, 7);
  }
}

TEST_F(Clone, IsNoCompleteCopyWhileItsJournalContinuesAnother) {
  const Volume clone = seal_and_clone(parent);
  TestMount writer(*clone, true, {.may_publish = true});
  ASSERT_TRUE(writer.write(file_id, 0, text));
  ASSERT_EQ(writer.file_system.get_tree().get_inherited_page_count(), 0);
  EXPECT_FALSE(writer.finish_clone()->is_complete_copy);
}

TEST_F(Clone, RefusesAParentWhoseCheckpointIsLongerThanItsJournal) {
  for (const std::uint64_t checkpoint_bytes : {kMiB, UINT64_MAX - 1}) {
    const Superblock superblock =
        make_superblock(kBaseFormatVersion, /*epoch=*/2, checkpoint_bytes);
    parent->overwrite_bytes(kSuperblockStreamId, 0, get_record_bytes(superblock));
    parent->overwrite_bytes(get_journal_stream_id(2), 0, get_record_bytes(FrameHeader{60'000}));
    EXPECT_THAT(TestMount(*seal_and_clone(parent), false).load_result.error().message,
                testing::HasSubstr("corrupt"));
  }
}

TEST_F(Clone, IsNotEmptyWithoutItsLayers) {
  const Volume clone = seal_and_clone(parent);
  clone->layers.clear();
  EXPECT_THAT(TestMount(*clone, false).load_result.error().message,
              testing::HasSubstr("layer_count=0"));
}

TEST_F(Clone, WritesOnlyItsOwnChangesOfALargeTree) {
  constexpr int kFileCount = 12'000;
  {
    TestMount writer(*parent, true, {.mode = WriterMode::kAsync});
    for (int index = 0; index < kFileCount; ++index) {
      ASSERT_TRUE(writer.create(fmt::format("{:0100}", index)));
    }
    writer.advance_time(1s);
    parent->run_until_idle();
  }
  Volume volume = parent;
  for (int version = 0; version < 4; ++version) {
    volume = seal_and_clone(volume);
    TestMount writer(*volume, true);
    ASSERT_TRUE(writer.unlink(fmt::format("{:0100}", version)));
    EXPECT_EQ(writer.list(kRootInodeId).size(), kFileCount - version);
    EXPECT_LT(volume->written_bytes, kPageSize);
  }
}

class Flattening : public Clone {
 protected:
  static constexpr FlatteningBounds kBounds{
      .layer_count = 2, .min_dead_bytes = kMiB, .start_delay = 0s};

  Flattening() {
    TestMount writer(*parent, true);
    large_id = write_new_file(writer, "large", large_text);
  }

  // Returns a clone with that many layers.
  Volume create_chain(std::size_t layer_count) {
    Volume volume = parent;
    while (volume->layers.size() < layer_count) {
      volume = seal_and_clone(volume);
    }
    return volume;
  }

  static void run_in_background(TestMount& writer, MemoryVolume& volume) {
    while (writer.file_system.poll() <= writer.now || volume.run_step()) {
    }
  }

  void expect_contents_without_layers(MemoryVolume& volume) {
    volume.layers.clear();
    TestMount reader(volume, false);
    EXPECT_EQ(reader.read(file_id), text);
    for (std::size_t offset = 0; offset < large_text.size(); offset += kMiB) {
      ASSERT_TRUE(reader.read(large_id, offset) == large_text.substr(offset, kMiB)) << offset;
    }
  }

  const FileSystemOptions options{
      .mode = WriterMode::kAsync, .may_publish = true, .flattening_bounds = kBounds};
  std::string large_text = generate_text(12 * kMiB + 100, 2);
  InodeId large_id = 0;
};

TEST_F(Flattening, CopiesNothingWithinTheBoundsOrWithoutAChange) {
  for (const bool is_changed : {true, false}) {
    const Volume clone = create_chain(is_changed ? 2 : 5);
    TestMount writer(*clone, true, options);
    ASSERT_TRUE(!is_changed || writer.create("new"));
    run_in_background(writer, *clone);
    const CloneSummary summary = writer.finish_clone().value();
    EXPECT_EQ(summary.is_changed, is_changed);
    EXPECT_FALSE(summary.is_complete_copy);
    EXPECT_LT(clone->written_bytes, kPageSize);
  }
}

TEST_F(Flattening, SkipsWhatTheJobChangesMeanwhile) {
  const Volume clone = create_chain(3);
  TestMount writer(*clone, true, options);
  ASSERT_TRUE(writer.create("new"));
  writer.file_system.poll();
  ASSERT_GT(parent->read_count, 1);
  ASSERT_TRUE(writer.write(large_id, 4096, std::string(8192, 'x')));
  large_text.replace(4096, 8192, 8192, 'x');
  ASSERT_TRUE(writer.call(&FileSystem::change_attributes, file_id, AttributeChange{.size = 4096}));
  ASSERT_TRUE(writer.call(&FileSystem::change_attributes, file_id, AttributeChange{.size = 9000}));
  text = text.substr(0, 4096) + std::string(9000 - 4096, '\0');
  run_in_background(writer, *clone);

  EXPECT_TRUE(writer.finish_clone()->is_complete_copy);
  expect_contents_without_layers(*clone);
}

TEST_F(Flattening, DelaysPublishingOnlyPastTwiceTheDepth) {
  for (const std::size_t layer_count : {4, 5}) {
    const Volume clone = create_chain(layer_count);
    TestMount writer(*clone, true, options);
    ASSERT_TRUE(writer.create("new"));
    writer.file_system.poll();
    ASSERT_EQ(writer.finish_clone()->is_complete_copy, layer_count == 5);
    if (layer_count == 5) {
      expect_contents_without_layers(*clone);
    }
  }
}

TEST_F(Flattening, SparesAShortJobAndKeepsLittleInFlightOnASlowLink) {
  const Volume clone = create_chain(3);
  TestMount writer(*clone, true, {.may_publish = true, .flattening_bounds = {.layer_count = 2}});
  ASSERT_TRUE(writer.create("new"));
  run_in_background(writer, *clone);
  EXPECT_LT(clone->written_bytes, kPageSize);

  while (clone->written_bytes < kMiB) {
    writer.advance_time(30ms);
    clone->run_step();
    ASSERT_LE(clone->written_bytes, clone->get_page_count() * kPageSize + 128 * kKiB);
  }
  writer.file_system.stop_copy();
  const std::size_t read_count = parent->read_count;
  run_in_background(writer, *clone);
  EXPECT_EQ(parent->read_count, read_count);
}

TEST_F(Flattening, DropsLayersThatAreMostlyDead) {
  const Volume clone = create_chain(1);
  TestMount writer(*clone, true, options);
  ASSERT_TRUE(writer.unlink("large"));
  large_text.clear();
  EXPECT_TRUE(writer.finish_clone()->is_complete_copy);
  EXPECT_LT(clone->get_page_count(), 10);
  expect_contents_without_layers(*clone);
}

TEST_F(Flattening, ReportsARequiredCopyThatFails) {
  const Volume clone = create_chain(5);
  TestMount writer(*clone, true, options);
  ASSERT_TRUE(writer.create("new"));
  parent->read_error = ErrorCode::kLost;
  const CloneSummary summary = writer.finish_clone().value();
  EXPECT_FALSE(summary.is_complete_copy);
  EXPECT_EQ(summary.copy_error.value().code, ErrorCode::kLost);
}

TEST_F(Flattening, RepeatsARequiredCopyAfterAnOutage) {
  const Volume clone = create_chain(5);
  TestMount writer(*clone, true, options);
  ASSERT_TRUE(writer.create("new"));
  parent->read_error = ErrorCode::kNoQuorum;
  run_in_background(writer, *clone);
  parent->read_error.reset();
  writer.advance_time(1s);
  EXPECT_TRUE(writer.finish_clone()->is_complete_copy);
  expect_contents_without_layers(*clone);
}

}  // namespace
}  // namespace ramvol
