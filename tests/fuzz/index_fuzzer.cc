// Mounts a sealed volume whose index the input describes, as a writer with a token could have left
// it, and then a chain of its clones. Any call may fail, but none may crash or hang.
#include "fs/format/frame_compression.h"
#include "fs/index/index_builder.h"
#include "fs/index/inode_encoding.h"
#include "fs/prefetch/prefetcher.h"
#include "fuzz/fuzz_input.h"
#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kVolumeBytes = 256 * kKiB;
constexpr InodeId kEndInodeId = kFirstInodeId + 8;
constexpr std::uint64_t kEndCookie = 12;
constexpr int kMaxItemCount = 100;
constexpr std::size_t kNodeBytes = 64;

using Items = std::map<std::string, std::string>;

InodeId read_inode_id(FuzzReader& reader) {
  return reader.read_number({kRootInodeId, kFirstInodeId, kFirstInodeId + 4, kEndInodeId});
}

std::string read_name(FuzzReader& reader) {
  return std::string(1, static_cast<char>('a' + reader.read_byte() % 4));
}

void add_inode(Items& items, const Inode& inode) {
  std::string value;
  append_number(value, /*value=*/1);  // The number of chunks.
  encode_inode(inode, kMaxLayerCount, value);
  items[make_chunk_key(inode.get_id(), 0)] = value;
}

Inode make_inode(InodeId inode_id, std::uint32_t mode, std::uint64_t entry_count) {
  Inode inode{.attributes = {.inode_id = inode_id, .size = 2 * kPageSize, .mode = mode}};
  if (S_ISDIR(mode)) {
    inode.directory = std::make_unique<Directory>(
        Directory{.entry_count = entry_count, .next_cookie = kEndCookie});
  }
  return inode;
}

// Adds an inode and both items of its entry. The bits of a byte select the parts to leave out.
void add_file(FuzzReader& reader, Items& items) {
  const std::uint8_t omissions = reader.read_byte();
  const InodeId parent_id = read_inode_id(reader);
  const std::string name = read_name(reader);
  const std::uint64_t cookie = reader.read_number({4, 8});
  Inode inode = make_inode(read_inode_id(reader), reader.read_number({S_IFDIR, S_IFREG, S_IFLNK}),
                           reader.read_byte() % 3);
  inode.parent_ids = {parent_id};
  if ((omissions & 8U) != 0) {
    inode.parent_ids.push_back(read_inode_id(reader));
  }
  inode.pages.add_range({0, 1 + reader.read_byte() % 100U}, reader.read_byte() % 3);
  if ((omissions & 1U) == 0) {
    add_inode(items, inode);
  }
  std::string value;
  append_number(value, inode.get_id());
  if ((omissions & 2U) == 0) {
    items[make_cookie_key(parent_id, cookie)] = value + name;
  }
  append_number(value, cookie);
  if ((omissions & 4U) == 0) {
    items[make_name_key(parent_id, name)] = value;
  }
}

Items read_items(FuzzReader& reader) {
  Items items;
  add_inode(items, make_inode(kRootInodeId, S_IFDIR, reader.read_byte() % 4));
  for (int count = reader.read_byte() % kMaxItemCount; count > 0 && !reader.is_empty(); --count) {
    const std::uint8_t choice = reader.read_byte() % 8;
    if (choice > 2) {
      add_file(reader, items);
      continue;
    }
    const auto item = std::next(items.begin(), reader.read_byte() % std::ssize(items));
    const std::size_t offset = reader.read_byte();
    const std::string_view text = to_string_view(reader.read_bytes(reader.read_byte() % 16));
    if (choice == 0) {
      items[item->first.substr(0, 1 + offset % item->first.size()).append(text)] = item->second;
    } else {
      item->second.replace(offset % (item->second.size() + 1), choice == 1 ? text.size() : 1, text);
    }
  }
  return items;
}

// The checksums are valid, which the fuzzer could not guess. A new root can hold arbitrary bytes,
// and refer to the first one.
std::vector<std::byte> read_index(FuzzReader& reader) {
  IndexHeader header{.own_height = reader.read_number({kMaxLayerCount}),
                     .next_inode_id = reader.read_number({kEndInodeId, INT64_MAX}),
                     .next_cookie = reader.read_number({kEndCookie, INT64_MAX}),
                     .inode_count = reader.read_number({0}),
                     .page_count = reader.read_number({8, 0, kVolumeBytes / kPageSize - 16}),
                     .metadata_bytes = reader.read_number({1000, 0, kVolumeBytes / 3}),
                     .split_bytes = reader.read_number({0, kVolumeBytes})};
  IndexBuilder builder(nullptr, get_index_stream_id(0), kNodeBytes << reader.read_byte() % 4);
  for (const auto& [key, value] : read_items(reader)) {
    builder.change_item(key, value);
  }
  std::vector<std::byte> stream = builder.finish_stream(header);
  if (reader.read_byte() == 1) {
    header = load_record<IndexHeader>(stream);
    std::string root;
    for (int count = 0; count < 3; ++count) {
      root += to_string_view(reader.read_bytes(reader.read_byte()));
      append_text(root, encode_node_location(header.root));
    }
    const std::vector<std::byte> node = compress_block(to_bytes(root));
    header.root.offset = stream.size();
    header.root.length = node.size();
    header.root.checksum = compute_crc32c(node);
    stream.insert(stream.end(), node.begin(), node.end());
    copy_bytes(get_record_bytes(finish_index_header(header)), stream.data());
  }
  return stream;
}

void read_inodes(TestMount& mount, MemoryVolume& volume) {
  Prefetcher prefetcher(mount.file_system);
  std::ignore = mount.get_free_pages();
  for (InodeId inode_id = 0; inode_id < kEndInodeId + 4; ++inode_id) {
    const auto entries = mount.wait_for<FileResult<std::vector<DirectoryEntry>>>(
        [&](auto done) { mount.file_system.list_directory(inode_id, 0, 100, done); });
    for (const DirectoryEntry& entry : entries.value_or(std::vector<DirectoryEntry>())) {
      std::ignore = mount.look_up(entry.name, inode_id);
    }
    prefetcher.read_file(inode_id, 0, kPageSize, [](const FileResult<Bytes>& /*data*/) {});
    mount.file_system.poll();
    volume.run_until_idle();
    if (const Inode* inode = mount.file_system.get_tree().find_inode(inode_id)) {
      std::ignore = find_path(mount.file_system.get_tree(), *inode);
    }
  }
}

void change_files(FuzzReader& reader, TestMount& writer) {
  for (int count = reader.read_byte() % 32; count > 0; --count) {
    const std::uint8_t choice = reader.read_byte() % 12;
    const EntryName entry{read_inode_id(reader), read_name(reader)};
    if (choice < 2) {
      std::ignore = writer.create(entry.name, choice == 0 ? S_IFDIR : S_IFREG, entry.parent_id);
    } else if (choice < 4) {
      std::ignore = writer.call(&FileSystem::remove_entry, entry, choice == 2);
    } else if (choice < 8) {
      std::ignore = writer.call(
          choice == 4 ? &FileSystem::rename_with_whiteout : &FileSystem::rename_entry, entry,
          EntryName{read_inode_id(reader), read_name(reader)}, RenameMode(choice % 3));
    } else if (choice == 8) {
      std::ignore = writer.call(&FileSystem::link_inode, read_inode_id(reader), entry);
    } else if (choice == 9) {
      std::ignore = writer.write(entry.parent_id, 1, "data");
    } else if (choice == 10) {
      std::ignore = writer.call(&FileSystem::change_attributes, entry.parent_id,
                                AttributeChange{.size = reader.read_byte()});
    } else {
      writer.advance_time(1h);
    }
  }
}

}  // namespace

void fuzz_input(Bytes input) {
  FuzzReader input_reader(input);
  auto volume = std::make_shared<MemoryVolume>(kVolumeBytes);
  volume->overwrite_bytes(kSuperblockStreamId, 0,
                          get_record_bytes(make_superblock(kBaseFormatVersion, 0, 0)));
  volume->overwrite_bytes(get_index_stream_id(0), 0, read_index(input_reader));
  for (int version = 0; version < 3; ++version) {
    volume->is_sealed = true;
    if (TestMount reader(*volume, false, {.reads_index = true}); reader.load_result) {
      read_inodes(reader, *volume);
    }
    volume = MemoryVolume::create_clone(volume);
    const std::uint8_t flags = input_reader.read_byte();
    TestMount writer(*volume, true,
                     {.reads_index = true,
                      .may_publish = true,
                      .flattening_bounds = {.layer_count = flags % 4U, .start_delay = 0s},
                      .index_node_bytes = kNodeBytes});
    if (!writer.load_result) {
      return;
    }
    change_files(input_reader, writer);
    read_inodes(writer, *volume);
    if ((flags & 4U) == 0) {
      std::ignore = writer.finish_clone();
    }
    volume->run_until_idle();
  }
}

}  // namespace ramvol
