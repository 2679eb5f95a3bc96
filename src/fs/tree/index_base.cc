#include "fs/tree/index_base.h"

#include "fs/index/inode_encoding.h"

namespace ramvol {

bool IndexBase::is_name_changed(InodeId directory_id, std::string_view name) const {
  const auto names = changed_names.find(directory_id);
  return names != changed_names.end() && names->second.contains(name);
}

// A name that the index has is removed before it can be added.
void IndexBase::record_added_name(InodeId directory_id, std::string_view name) {
  if (has_id(directory_id)) {
    changed_names[directory_id].emplace(name, 0);
  }
}

void IndexBase::record_removed_name(InodeId directory_id, std::string_view name,
                                    std::uint64_t cookie) {
  if (has_id(directory_id)) {
    ChangedNames& names = changed_names[directory_id];
    if (const auto entry = names.emplace(name, cookie).first; entry->second == 0) {
      names.erase(entry);
    }
  }
}

std::unique_ptr<Inode> IndexBase::read_inode(InodeId inode_id) const {
  const std::optional<std::string_view> first_chunk =
      reader->find_value(make_chunk_key(inode_id, 0));
  if (!first_chunk) {
    return nullptr;
  }
  FieldDecoder decoder(*first_chunk);
  const std::uint64_t chunk_count = decoder.read_number(kMaxInodeChunkCount);
  std::string_view bytes = decoder.get_remainder();
  bool is_complete = chunk_count > 0;
  std::string buffer(chunk_count > 1 ? bytes : "");
  for (std::uint64_t index = 1; index < chunk_count; ++index) {
    const std::optional<std::string_view> chunk =
        reader->find_value(make_chunk_key(inode_id, index));
    is_complete &= chunk.has_value();
    bytes = buffer.append(chunk.value_or(""));
  }
  std::unique_ptr<Inode> inode =
      is_complete ? decode_inode(inode_id, bytes, header.own_height, depth) : nullptr;
  if (!inode || (inode->directory && inode->directory->next_cookie > header.next_cookie)) {
    reader->report_corruption("a malformed record", inode_id);
    return nullptr;
  }
  inode->version = version;
  return inode;
}

std::optional<Directory::Entry> IndexBase::read_entry(const Inode& directory,
                                                      std::string_view name) const {
  const std::optional<std::string_view> value =
      reader->find_value(make_name_key(directory.get_id(), name));
  return value ? decode_entry(directory, *value) : std::nullopt;
}

std::optional<Directory::Entry> IndexBase::decode_entry(const Inode& directory,
                                                        std::string_view value) const {
  FieldDecoder decoder(value);
  const Directory::Entry entry{decoder.read_number(header.next_inode_id - 1),
                               decoder.read_number(directory.directory->next_cookie - 1)};
  if (!decoder.is_complete() || entry.cookie < kFirstEntryCookie) {
    reader->report_corruption("a malformed entry", directory.get_id());
    return std::nullopt;
  }
  return entry;
}

}  // namespace ramvol
