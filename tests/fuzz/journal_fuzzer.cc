// Mounts a files volume whose journal the input describes, as a writer with a token could have left
// it. The mount may refuse it. Otherwise every inode must be readable, and after changes through a
// new writer a reader must still load the volume and see the writer's tree. The same holds for a
// clone of the volume. A file with pages in a layer that does not exist may give an error. An
// index of the volume must show the same tree, also below a second such journal.
#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kVolumeBytes = 256 * kKiB;
constexpr int kMaxRecordCount = 200;

InodeId read_inode_id(FuzzReader& reader) {
  return reader.read_number({kFirstInodeId, kRootInodeId, kFirstInodeId + 4, INT64_MAX});
}

std::uint64_t read_page_number(FuzzReader& reader) {
  return reader.read_number({0, 8, kVolumeBytes / kPageSize, kMaxFileBytes / kPageSize});
}

std::string_view read_text(FuzzReader& reader) {
  return to_string_view(reader.read_bytes(reader.read_byte() % 4));
}

void add_record(FuzzReader& reader, FrameEncoder& encoder) {
  const RecordType type{static_cast<std::uint16_t>(reader.read_byte() % 15)};
  const InodeId inode_id = read_inode_id(reader);
  switch (type) {
    case RecordType::kCreateInode:
    case RecordType::kUpdateInode: {
      const InodeAttributes attributes{
          .inode_id = inode_id,
          .size = reader.read_number({0, 8 * kPageSize, kMaxFileBytes}),
          .mode = static_cast<std::uint32_t>(reader.read_number({S_IFREG, S_IFDIR, S_IFLNK}))};
      return encoder.add_record(type, attributes, read_text(reader));
    }
    case RecordType::kAddEntry: {
      const EntryRecord record{read_inode_id(reader), inode_id,
                               reader.read_number({8, 16, INT64_MAX})};
      return encoder.add_record(type, record, read_text(reader));
    }
    case RecordType::kAddPages:
    case RecordType::kRemovePages:
      return encoder.add_record(
          type, PageRecord{inode_id, read_page_number(reader), read_page_number(reader)});
    case RecordType::kAddInheritedPages:
      return encoder.add_record(
          type, InheritedPageRecord{inode_id, static_cast<std::uint32_t>(read_page_number(reader)),
                                    static_cast<std::uint32_t>(read_page_number(reader)),
                                    reader.read_number({1, kMaxLayerCount})});
    case RecordType::kCompressedRecords:
      return encoder.add_record_bytes(type, reader.read_bytes(reader.read_byte()));
    case RecordType::kUnlinkTime:
      return encoder.add_record(
          type, UnlinkTimeRecord{inode_id,
                                 static_cast<std::int64_t>(reader.read_number({0, INT64_MAX}))});
    case RecordType::kSetExtendedAttribute: {
      const std::string_view name = read_text(reader);
      const std::string value(
          reader.read_number({0, kMaxExtendedAttributeValueBytes}) % (32 * kKiB), 'v');
      return encoder.add_record(type, inode_id, encode_extended_attribute(name, value));
    }
    default:
      return encoder.add_record(type, inode_id, read_text(reader));
  }
}

// The frames have valid checksums, which the fuzzer could not guess. Arbitrary bytes may follow.
void store_journal(FuzzReader& reader, const Superblock& superblock, MemoryVolume& volume) {
  const Bytes suffix = reader.read_bytes(reader.read_byte() / 16);
  FrameEncoder encoder;
  for (int count = 0; count < kMaxRecordCount && !reader.is_empty(); ++count) {
    add_record(reader, encoder);
  }
  const Bytes frames = encoder.finish_frames();
  const std::uint64_t stream_id = get_journal_stream_id(superblock.epoch);
  volume.overwrite_bytes(kSuperblockStreamId, 0, get_record_bytes(superblock));
  volume.overwrite_bytes(stream_id, 0, frames);
  volume.overwrite_bytes(stream_id, frames.size(), suffix);
}

// Appends the path, id and size of everything below the directory.
void describe_tree(TestMount& mount, InodeId directory_id, std::string& description) {
  for (const DirectoryEntry& entry : mount.list(directory_id)) {
    const FileStatus status = mount.look_up(entry.name, directory_id).value();
    description +=
        fmt::format("{} {} {} {} (", entry.name, status.inode_id, status.size, status.page_count);
    for (const auto& [name, value] : mount.read_extended_attributes(status.inode_id)) {
      description += fmt::format("{}={} ", name, value.size());
    }
    if (S_ISDIR(status.mode)) {
      describe_tree(mount, status.inode_id, description);
    } else if (S_ISREG(status.mode)) {
      RAMVOL_CHECK(mount.read(status.inode_id, status.size - std::min(status.size, kPageSize)) ||
                   mount.file_system.get_last_error()->message.find("depth=") != std::string::npos);
    }
    description += ")";
  }
}

std::string describe_tree(TestMount& mount) {
  std::string description;
  describe_tree(mount, kRootInodeId, description);
  return description;
}

// Each change may fail, for example because the journal claims more pages than the volume has.
void change_tree(TestMount& writer) {
  std::ignore = writer.get_free_pages();
  for (const DirectoryEntry& entry : writer.list(kRootInodeId)) {
    std::ignore = writer.write(entry.status.inode_id, 1, "data");
    std::ignore = writer.create("child", S_IFREG, entry.status.inode_id);
    std::ignore = writer.call(&FileSystem::change_extended_attribute, entry.status.inode_id,
                              ExtendedAttributeChange{entry.name, "value"});
    std::ignore = writer.call(
        entry.cookie % 2 == 0 ? &FileSystem::rename_entry : &FileSystem::rename_with_whiteout,
        EntryName{kRootInodeId, entry.name}, EntryName{kRootInodeId, "renamed"},
        RenameMode::kReplace);
  }
  std::ignore = writer.call(&FileSystem::create_unnamed_file, kRootInodeId, 0U);
  std::ignore = writer.create("new");
  std::ignore = writer.unlink("renamed");
  writer.advance_time(1h);
}

void check_volume(MemoryVolume& volume) {
  TestMount reader(volume, /*is_writer=*/false);
  TestMount writer(volume, /*is_writer=*/true, {.may_publish = !volume.layers.empty()});
  const bool is_too_small =
      !writer.load_result && writer.load_result.error().code == ErrorCode::kNoSpace;
  RAMVOL_CHECK(reader.load_result.has_value() == (writer.load_result || is_too_small));
  if (!writer.load_result) {
    return;
  }
  RAMVOL_CHECK(describe_tree(reader) == describe_tree(writer));
  change_tree(writer);
  volume.run_until_idle();
  if (writer.file_system.check_failure()) {
    RAMVOL_CHECK(describe_tree(reader) == describe_tree(writer));
  }
}

// A tree that starts from an index checks less, so it can accept a journal that is refused
// otherwise.
void compare_index(MemoryVolume& volume) {
  volume.is_sealed = true;
  TestMount journal_reader(volume, /*is_writer=*/false);
  TestMount index_reader(volume, /*is_writer=*/false, {.reads_index = true});
  if (journal_reader.load_result && index_reader.load_result) {
    RAMVOL_CHECK(describe_tree(index_reader) == describe_tree(journal_reader));
  }
}

void check_index(FuzzReader reader, const std::shared_ptr<MemoryVolume>& volume) {
  if (TestMount writer(*volume, /*is_writer=*/true,
                       {.min_indexed_metadata_bytes = 0, .index_node_bytes = 64});
      writer.load_result) {
    std::ignore =
        writer.wait_for<Result<void>>([&](auto done) { writer.file_system.write_index(done); });
  }
  volume->run_until_idle();
  compare_index(*volume);
  const std::shared_ptr<MemoryVolume> clone = MemoryVolume::create_clone(volume);
  store_journal(reader, make_superblock(kLatestFormatVersion, /*epoch=*/0, UINT64_MAX), *clone);
  compare_index(*clone);
}

}  // namespace

void fuzz_input(Bytes input) {
  FuzzReader input_reader(input);
  const auto volume = std::make_shared<MemoryVolume>(kVolumeBytes);
  const std::uint64_t epoch = input_reader.read_number({0});
  store_journal(input_reader,
                make_superblock(kLatestFormatVersion, epoch, input_reader.read_number({0})),
                *volume);
  check_volume(*volume);
  volume->run_until_idle();
  check_volume(*MemoryVolume::create_clone(volume));
  check_index(FuzzReader(input.subspan(input.size() / 2)), volume);
}

}  // namespace ramvol
