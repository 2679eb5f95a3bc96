#include "fs/index/index_format.h"

#include <algorithm>
#include <bit>

#include "fs/format/frame_compression.h"
#include "wire/layers.h"

namespace ramvol {
namespace {

// It is no FrameHeader of zeros, so no reader takes an index for a retired journal.
constexpr std::array<char, 8> kIndexMagic = {'r', 'a', 'm', 'v', 'o', 'l', 'i', 'x'};
constexpr std::uint32_t kIndexVersion = 1;
constexpr std::size_t kMaxKeyBytes = 1 + sizeof(InodeId) + 1 + kMaxNameBytes;
constexpr std::uint8_t kDescendingMask = 0xff;

// Appends the count of the significant bytes of `value`, and those in big-endian order. Such keys
// sort like their values, or in reverse with kDescendingMask.
void append_sorted_number(std::string& key, std::uint64_t value, std::uint8_t mask = 0) {
  const auto byte_count = static_cast<int>(divide_rounding_up(std::bit_width(value), 8));
  key.push_back(static_cast<char>(byte_count ^ mask));
  for (int index = byte_count - 1; index >= 0; --index) {
    key.push_back(static_cast<char>((value >> (8 * index)) ^ mask));
  }
}

std::optional<std::uint64_t> consume_sorted_number(std::string_view& key, std::uint8_t mask = 0) {
  const auto get_byte = [&](std::size_t index) -> std::uint8_t { return key[index] ^ mask; };
  if (key.empty() || get_byte(0) > sizeof(std::uint64_t) || get_byte(0) >= key.size() ||
      (get_byte(0) > 0 && get_byte(1) == 0)) {
    return std::nullopt;
  }
  std::uint64_t value = 0;
  for (std::size_t index = 1; index <= get_byte(0); ++index) {
    value = value << 8 | get_byte(index);
  }
  key.remove_prefix(1 + get_byte(0));
  return value;
}

}  // namespace

IndexHeader finish_index_header(IndexHeader header) {
  header.magic = kIndexMagic;
  header.version = kIndexVersion;
  header.checksum = 0;
  header.checksum = compute_crc32c(get_record_bytes(header));
  return header;
}

// The bound of the totals keeps the sums of a SpaceBudget from overflowing.
std::optional<IndexHeader> decode_index_header(Bytes bytes, std::uint64_t epoch) {
  constexpr std::uint64_t kMaxTotal = std::uint64_t{1} << 48;
  const auto header = load_record<IndexHeader>(bytes);
  const bool is_valid =
      std::ranges::equal(bytes, get_record_bytes(finish_index_header(header))) &&
      header.epoch == epoch && header.journal_bytes <= kMaxStreamBytes - sizeof(FrameHeader) &&
      header.own_height <= UINT16_MAX && header.next_inode_id >= kFirstInodeId &&
      std::max({header.next_inode_id, header.next_cookie, header.min_new_cookie}) <= INT64_MAX &&
      std::max({header.inode_count, header.page_count, header.metadata_bytes,
                header.split_bytes}) <= kMaxTotal &&
      header.inherited_page_count <= header.page_count && is_valid_location(header.root);
  return is_valid ? std::optional(header) : std::nullopt;
}

void append_number(std::string& output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) {
    output.push_back(static_cast<char>(value | 0x80));
  }
  output.push_back(static_cast<char>(value));
}

void append_text(std::string& output, std::string_view text) {
  append_number(output, text.size());
  output.append(text);
}

std::uint64_t FieldDecoder::read_number(std::uint64_t max_value) {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64 && is_valid_ && !input_.empty(); shift += 7) {
    const auto byte = static_cast<std::uint8_t>(input_.front());
    input_.remove_prefix(1);
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) {
      is_valid_ = value <= max_value;
      return is_valid_ ? value : 0;
    }
  }
  is_valid_ = false;
  return 0;
}

std::string_view FieldDecoder::read_text(std::size_t max_length) {
  const std::uint64_t length = read_number(max_length);
  is_valid_ &= length <= input_.size();
  const std::string_view text = input_.substr(0, is_valid_ ? length : 0);
  input_.remove_prefix(text.size());
  return text;
}

std::string make_key_prefix(InodeId inode_id, IndexKeyKind kind) {
  std::string key;
  append_sorted_number(key, inode_id);
  key.push_back(static_cast<char>(kind));
  return key;
}

std::string make_chunk_key(InodeId inode_id, std::uint64_t chunk_index) {
  std::string key = make_key_prefix(inode_id, IndexKeyKind::kInodeChunk);
  append_sorted_number(key, chunk_index);
  return key;
}

std::string make_name_key(InodeId directory_id, std::string_view name) {
  return make_key_prefix(directory_id, IndexKeyKind::kName).append(name);
}

std::string make_cookie_key(InodeId directory_id, std::uint64_t cookie) {
  std::string key = make_key_prefix(directory_id, IndexKeyKind::kCookie);
  append_sorted_number(key, cookie, kDescendingMask);
  return key;
}

std::optional<DecodedKey> decode_key(std::string_view key) {
  const std::optional<InodeId> inode_id = consume_sorted_number(key);
  if (!inode_id || key.empty()) {
    return std::nullopt;
  }
  const IndexKeyKind kind{static_cast<std::uint8_t>(key.front())};
  key.remove_prefix(1);
  if (kind == IndexKeyKind::kName) {
    return DecodedKey{*inode_id, kind, 0, key};
  }
  const std::optional<std::uint64_t> number =
      consume_sorted_number(key, kind == IndexKeyKind::kCookie ? kDescendingMask : 0);
  if (kind > IndexKeyKind::kCookie || !number || !key.empty()) {
    return std::nullopt;
  }
  return DecodedKey{*inode_id, kind, *number, {}};
}

std::string encode_node_location(const NodeLocation& location) {
  return std::string(to_string_view(get_record_bytes(location)));
}

std::optional<NodeLocation> decode_node_location(std::string_view value) {
  Bytes bytes = to_bytes(value);
  const std::optional<NodeLocation> location = consume_record<NodeLocation>(bytes);
  return location && bytes.empty() && is_valid_location(*location) ? location : std::nullopt;
}

bool is_valid_location(const NodeLocation& location) {
  return location.depth <= kMaxLayerCount &&
         (location.stream_id == get_index_stream_id(0) ||
          location.stream_id == get_index_stream_id(1)) &&
         location.length > 0 && location.length <= kMaxIndexNodeBytes &&
         location.offset <= kMaxStreamBytes - location.length;
}

std::optional<NodeItems> NodeItems::decode(Bytes stored_bytes) {
  static_assert(kMaxIndexNodeBytes <= UINT16_MAX);
  const std::optional<std::vector<std::byte>> bytes = decompress_block(stored_bytes);
  if (!bytes || bytes->size() > kMaxIndexNodeBytes) {
    return std::nullopt;
  }
  NodeItems items;
  items.bytes_ = to_string_view(*bytes);
  const auto get_offset = [&](std::string_view part) {
    return static_cast<std::uint16_t>(part.data() - items.bytes_.data());
  };
  FieldDecoder decoder(items.bytes_);
  items.level_ = decoder.read_number(kMaxIndexLevel);
  std::string_view previous_key;
  do {
    const std::string_view key = decoder.read_text(kMaxKeyBytes);
    const std::string_view value = decoder.read_text(kMaxIndexValueBytes);
    if (!decoder.is_valid() || key <= previous_key) {
      return std::nullopt;
    }
    items.positions_.push_back({get_offset(key), static_cast<std::uint16_t>(key.size()),
                                get_offset(value), static_cast<std::uint16_t>(value.size())});
    previous_key = key;
  } while (!decoder.is_complete());
  items.positions_.shrink_to_fit();
  return items;
}

std::size_t NodeItems::find_lower_bound(std::string_view key) const {
  return std::ranges::lower_bound(positions_, key, {},
                                  [this](const Position& position) { return get_key(position); }) -
         positions_.begin();
}

}  // namespace ramvol
