#include "fs/index/inode_encoding.h"

namespace ramvol {
namespace {

// The times of a file are mostly close to each other, so each is stored as its difference in bits.
void append_time(std::string& output, const Timestamp& time, const Timestamp& base) {
  append_number(output, time.seconds ^ base.seconds);
  append_number(output, time.nanoseconds ^ base.nanoseconds);
}

Timestamp read_time(FieldDecoder& decoder, const Timestamp& base) {
  return {static_cast<std::int64_t>(decoder.read_number()) ^ base.seconds,
          static_cast<std::int64_t>(decoder.read_number()) ^ base.nanoseconds};
}

std::uint32_t read_word(FieldDecoder& decoder) { return decoder.read_number(UINT32_MAX); }

bool decode_pages(FieldDecoder& decoder, std::uint64_t own_height, LayerDepth depth,
                  PageSet& pages) {
  constexpr std::uint64_t kEndPage = count_pages(kMaxFileBytes);
  std::uint64_t end_page = 0;
  for (std::uint64_t count = decoder.read_number(); count > 0; --count) {
    const std::uint64_t first_page = end_page + decoder.read_number(kEndPage - end_page);
    end_page = first_page + decoder.read_number(kEndPage - first_page);
    if (first_page == end_page) {
      return false;
    }
    pages.add_range({first_page, end_page}, depth + own_height - decoder.read_number(own_height));
  }
  return true;
}

bool decode_extended_attributes(FieldDecoder& decoder, ExtendedAttributes& attributes) {
  for (std::uint64_t count = decoder.read_number(); count > 0; --count) {
    const std::string_view name = decoder.read_text(kMaxNameBytes);
    const std::string_view value = decoder.read_text(kMaxExtendedAttributeValueBytes);
    if (!ExtendedAttributes::is_valid_name(name) || !attributes.has_space(name, value)) {
      return false;
    }
    attributes.set_value(name, value);
  }
  return true;
}

}  // namespace

void encode_inode(const Inode& inode, std::uint64_t own_height, std::string& output) {
  const InodeAttributes& attributes = inode.attributes;
  for (const std::uint32_t word :
       {attributes.mode, attributes.uid, attributes.gid, attributes.device_number}) {
    append_number(output, word);
  }
  append_number(output, attributes.size);
  append_time(output, attributes.change_time, {});
  append_time(output, attributes.modification_time, attributes.change_time);
  append_time(output, attributes.access_time, attributes.change_time);
  append_number(output, inode.parent_ids.size());
  for (const InodeId parent_id : inode.parent_ids) {
    append_number(output, parent_id);
  }
  if (inode.directory) {
    append_number(output, inode.directory->entry_count);
    append_number(output, inode.directory->subdirectory_count);
    append_number(output, inode.directory->next_cookie);
  } else if (S_ISLNK(attributes.mode)) {
    append_text(output, inode.get_link_target());
  } else if (inode.is_regular_file()) {
    append_number(output, inode.pages.get_range_count());
    std::uint64_t previous_end = 0;
    for (const auto& [end_page, start] : inode.pages.get_ranges()) {
      append_number(output, start.first - previous_end);
      append_number(output, end_page - start.first);
      append_number(output, own_height - start.depth);
      previous_end = end_page;
    }
  }
  append_number(output, inode.extended_attributes.get_values().size());
  for (const auto& [name, value] : inode.extended_attributes.get_values()) {
    append_text(output, name);
    append_text(output, value);
  }
}

std::unique_ptr<Inode> decode_inode(InodeId inode_id, std::string_view bytes,
                                    std::uint64_t own_height, LayerDepth depth) {
  FieldDecoder decoder(bytes);
  auto inode = std::make_unique<Inode>();
  InodeAttributes& attributes = inode->attributes;
  attributes.inode_id = inode_id;
  for (std::uint32_t* word :
       {&attributes.mode, &attributes.uid, &attributes.gid, &attributes.device_number}) {
    *word = read_word(decoder);
  }
  attributes.size = decoder.read_number();
  attributes.change_time = read_time(decoder, {});
  attributes.modification_time = read_time(decoder, attributes.change_time);
  attributes.access_time = read_time(decoder, attributes.change_time);
  const bool is_directory = S_ISDIR(attributes.mode);
  inode->parent_ids.resize(decoder.read_number(is_directory ? 1 : kMaxLinkCount));
  for (InodeId& parent_id : inode->parent_ids) {
    parent_id = decoder.read_number();
  }
  bool is_valid = inode_id == kRootInodeId
                      ? is_directory && inode->parent_ids.empty()
                      : inode_id >= kFirstInodeId && !inode->parent_ids.empty();
  if (is_directory) {
    Directory& directory = *(inode->directory = std::make_unique<Directory>());
    directory.entry_count = read_word(decoder);
    directory.subdirectory_count = decoder.read_number(directory.entry_count);
    directory.next_cookie = decoder.read_number(kMaxCounterValue);
    is_valid &= directory.next_cookie >= kFirstEntryCookie;
  } else if (S_ISLNK(attributes.mode)) {
    inode->link_target = std::make_unique<std::string>(decoder.read_text(kMaxLinkTargetBytes));
    is_valid &= !inode->link_target->empty();
  } else if (inode->is_regular_file()) {
    is_valid &= decode_pages(decoder, own_height, depth, inode->pages);
  }
  is_valid = is_valid && decode_extended_attributes(decoder, inode->extended_attributes) &&
             decoder.is_complete() && are_attributes_valid(attributes) &&
             !attributes.is_incomplete();
  return is_valid ? std::move(inode) : nullptr;
}

}  // namespace ramvol
