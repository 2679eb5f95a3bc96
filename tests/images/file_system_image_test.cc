// A files volume that any version wrote must open whole. The image is a list of its pages.
#include "images/image_files.h"
#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kVolumeBytes = 16 * kMiB;
constexpr std::uint64_t kSparseOffset = 5 * kGiB;
constexpr Timestamp kModificationTime{1'700'000'000, 123};

struct PageHeader {
  std::uint64_t stream_id;
  std::uint64_t page_number;
};

void create_tree(TestMount& mount, const std::string& name) {
  const InodeId directory_id = mount.create(name, S_IFDIR | 0750)->inode_id;
  const auto create_file = [&](const std::string& file_name) {
    return mount.create(file_name, S_IFREG | 0644, directory_id)->inode_id;
  };
  const InodeId file_id = create_file("temporary");
  ASSERT_TRUE(mount.write(file_id, 0, generate_text(name, 20'000)));
  ASSERT_TRUE(
      mount.call(&FileSystem::allocate_range, file_id, 4000, 9000, AllocateMode::kPunchHole));
  ASSERT_TRUE(mount.call(&FileSystem::rename_entry, EntryName{directory_id, "temporary"},
                         EntryName{directory_id, "file"}, RenameMode::kReplace));
  ASSERT_TRUE(mount.call(&FileSystem::link_inode, file_id, EntryName{directory_id, "hard link"}));
  ASSERT_TRUE(mount.call(
      &FileSystem::change_attributes, file_id,
      AttributeChange{.mode = 0604,
                      .uid = 7,
                      .gid = 8,
                      .modification_time = {TimeChange::Kind::kExplicit, kModificationTime}}));
  ASSERT_TRUE(mount.call(&FileSystem::create_inode, EntryName{directory_id, "symbolic link"},
                         NewInode{.mode = S_IFLNK | 0777, .link_target = "../target"}));
  ASSERT_TRUE(mount.write(create_file("sparse"), kSparseOffset, "end"));
  ASSERT_TRUE(mount.write(create_file("orphan"), 0, "unlinked"));
  ASSERT_TRUE(mount.unlink("orphan", directory_id));
}

void check_tree(TestMount& mount, const std::string& name) {
  const FileStatus directory = mount.look_up(name).value();
  EXPECT_EQ(directory.mode, S_IFDIR | 0750);
  EXPECT_EQ(mount.list(directory.inode_id).size(), 4);
  const auto look_up = [&](const std::string& file_name) {
    return mount.look_up(file_name, directory.inode_id).value();
  };
  const FileStatus file = look_up("file");
  EXPECT_EQ(mount.read(file.inode_id), generate_text(name, 20'000).replace(4000, 9000, 9000, '\0'));
  EXPECT_EQ(std::tuple(file.mode, file.uid, file.gid, file.link_count, file.modification_time),
            std::tuple(S_IFREG | 0604U, 7U, 8U, 2U, kModificationTime));
  EXPECT_EQ(look_up("hard link").inode_id, file.inode_id);
  EXPECT_EQ(mount.read(look_up("sparse").inode_id, kSparseOffset - 1), std::string("\0end", 4));
  EXPECT_EQ(mount.wait_for<FileResult<std::string>>([&](auto done) {
    mount.file_system.read_link(mount.caller, look_up("symbolic link").inode_id, done);
  }),
            "../target");
}

// The features of format version 2.
void create_tree_with_attributes(TestMount& mount, const std::string& name) {
  const InodeId directory_id = mount.create(name, S_IFDIR | 0750)->inode_id;
  const InodeId file_id = mount.create("whiteout", S_IFREG | 0644, directory_id)->inode_id;
  for (const ExtendedAttributeChange& change :
       std::vector<ExtendedAttributeChange>{{"user.binary", "old"},
                                            {"user.binary", std::string("a\0b", 3)},
                                            {"trusted.empty", ""},
                                            {"user.removed", "value"},
                                            {"user.removed", std::nullopt}}) {
    ASSERT_TRUE(mount.call(&FileSystem::change_extended_attribute, file_id, change));
  }
  ASSERT_TRUE(mount.call(&FileSystem::rename_with_whiteout, EntryName{directory_id, "whiteout"},
                         EntryName{directory_id, "file"}, RenameMode::kReplace));
}

void check_tree_with_attributes(TestMount& mount, const std::string& name) {
  const InodeId directory_id = mount.look_up(name).value().inode_id;
  EXPECT_EQ(mount.look_up("whiteout", directory_id).value().mode, S_IFCHR);
  EXPECT_EQ(
      mount.read_extended_attributes(mount.look_up("file", directory_id).value().inode_id),
      (ExtendedAttributes::Values{{"trusted.empty", ""}, {"user.binary", std::string("a\0b", 3)}}));
}

std::string encode_pages(const MemoryVolume& volume) {
  std::string image;
  for (const auto& [key, page] : volume.get_pages()) {
    image += to_string_view(get_record_bytes(PageHeader{key.first, key.second}));
    image += to_string_view(page);
  }
  return image;
}

void load_pages(const std::filesystem::path& path, MemoryVolume& volume) {
  const std::string image = load_image(path);
  for (Bytes input = to_bytes(image); const auto header = consume_record<PageHeader>(input);
       input = input.subspan(kPageSize)) {
    volume.overwrite_bytes(header->stream_id, header->page_number * kPageSize,
                           input.first(kPageSize));
  }
}

Superblock get_superblock(const MemoryVolume& volume) {
  const Bytes first_page = volume.get_pages().at({kSuperblockStreamId, 0});
  return decode_superblock(first_page.first(sizeof(Superblock))).value();
}

// Only garbage makes the journal longer than twice a checkpoint.
void cause_checkpoint(TestMount& mount) {
  for (int count = 0; count < 1000; ++count) {
    EXPECT_TRUE(
        mount.call(&FileSystem::change_attributes, kRootInodeId, AttributeChange{.mode = 0755}));
    mount.advance_time(1ms);
  }
}

struct ImageKind {
  std::string file_name;
  std::uint32_t format_version;
  void (*create_tree)(TestMount& mount, const std::string& name);
  void (*check_tree)(TestMount& mount, const std::string& name);
};

std::string create_image(const ImageKind& kind) {
  MemoryVolume volume(kVolumeBytes);
  {
    TestMount mount(volume, /*is_writer=*/true, {.checkpoint_interval_bytes = 1});
    kind.create_tree(mount, "checkpoint");
    cause_checkpoint(mount);
    volume.run_until_idle();
  }
  TestMount mount(volume, /*is_writer=*/true);
  kind.create_tree(mount, "journal");
  const Superblock superblock = get_superblock(volume);
  EXPECT_GT(superblock.checkpoint_bytes, 500);
  EXPECT_EQ(superblock.version, kind.format_version);
  return encode_pages(volume);
}

void check_images(const ImageKind& kind) {
  store_current_image(kind.file_name, create_image(kind));
  for (const std::filesystem::path& directory : list_image_directories(kind.file_name)) {
    SCOPED_TRACE(directory);
    MemoryVolume volume(kVolumeBytes);
    load_pages(directory / kind.file_name, volume);
    TestMount reader(volume, /*is_writer=*/false);
    ASSERT_TRUE(reader.load_result);
    kind.check_tree(reader, "checkpoint");
    kind.check_tree(reader, "journal");

    TestMount writer(volume, /*is_writer=*/true);
    kind.create_tree(writer, "new");
    for (const std::string name : {"checkpoint", "journal", "new"}) {
      kind.check_tree(reader, name);
    }
  }
}

TEST(FileSystemImage, OfEveryVersionIsReadableAndWritable) {
  check_images({"files.pages", 1, create_tree, check_tree});
  check_images({"attributes.pages", 2, create_tree_with_attributes, check_tree_with_attributes});
}

// Only the last record of the checkpoint shows that the removed names had cookies.
constexpr std::uint64_t kRemovedNameCount = 100;

void create_tree_with_removed_names(TestMount& mount, const std::string& name) {
  create_tree(mount, name);
  const InodeId directory_id = mount.look_up(name)->inode_id;
  for (std::uint64_t count = 0; count < kRemovedNameCount; ++count) {
    ASSERT_TRUE(mount.create("removed", S_IFREG | 0644, directory_id));
    ASSERT_TRUE(mount.unlink("removed", directory_id));
  }
}

void check_tree_with_removed_names(TestMount& mount, const std::string& name) {
  check_tree(mount, name);
  const InodeId directory_id = mount.look_up(name)->inode_id;
  const FileTree& tree = mount.file_system.get_tree();
  EXPECT_GT(tree.get_next_cookie(*tree.get_inode(directory_id).directory),
            mount.list(directory_id).back().cookie + kRemovedNameCount);
}

TEST(FileSystemImage, KeepsTheNextCookie) {
  check_images({"cookies.pages", 1, create_tree_with_removed_names, check_tree_with_removed_names});
}

// Format version 2: a volume and a chain of clones, each of which adds a tree and changes a page of
// one file. The second clone has a compressed checkpoint.
constexpr std::size_t kChainLength = 4;

std::string get_clone_image_name(std::size_t index) { return fmt::format("clone-{}.pages", index); }

void store_clone_images() {
  auto volume = std::make_shared<MemoryVolume>(kVolumeBytes);
  for (std::size_t index = 0; index < kChainLength; ++index) {
    volume = index == 0 ? volume : MemoryVolume::create_clone(volume);
    TestMount mount(
        *volume, /*is_writer=*/true,
        {.checkpoint_interval_bytes = index == 2 ? 1 : kMiB, .may_publish = index == 2});
    if (index == 0) {
      EXPECT_TRUE(
          mount.write(mount.create("shared")->inode_id, 0, generate_text("shared", 20'000)));
    }
    const InodeId shared_id = mount.look_up("shared")->inode_id;
    const std::string name = std::to_string(index);
    create_tree(mount, name);
    EXPECT_TRUE(mount.write(shared_id, index * kPageSize + 10, name));
    EXPECT_TRUE(mount.call(&FileSystem::change_extended_attribute, shared_id,
                           ExtendedAttributeChange{"user." + name, name}));
    if (index == 2) {
      cause_checkpoint(mount);
    }
    volume->run_until_idle();
    EXPECT_EQ(get_superblock(*volume).inherits_checkpoint(), index % 2 == 1);
    store_current_image(get_clone_image_name(index), encode_pages(*volume));
  }
}

TEST(FileSystemImage, OfClonesIsReadableAndWritable) {
  store_clone_images();
  for (const std::filesystem::path& directory : list_image_directories(get_clone_image_name(0))) {
    SCOPED_TRACE(directory);
    auto volume = std::make_shared<MemoryVolume>(kVolumeBytes);
    for (std::size_t index = 0; index < kChainLength; ++index) {
      load_pages(directory / get_clone_image_name(index), *volume);
      volume = MemoryVolume::create_clone(volume);
    }
    TestMount writer(*volume, /*is_writer=*/true);
    ASSERT_TRUE(writer.load_result);
    create_tree(writer, "new");

    TestMount reader(*volume, /*is_writer=*/false);
    check_tree(reader, "new");
    const Inode& shared =
        reader.file_system.get_tree().get_inode(reader.look_up("shared")->inode_id);
    std::string expected = generate_text("shared", 20'000);
    for (std::size_t index = 0; index < kChainLength; ++index) {
      const std::string name = std::to_string(index);
      check_tree(reader, name);
      expected.replace(index * kPageSize + 10, 1, name);
      EXPECT_EQ(shared.extended_attributes.get_values().at("user." + name), name);
    }
    EXPECT_EQ(reader.read(shared.get_id()), expected);
  }
}

}  // namespace
}  // namespace ramvol
