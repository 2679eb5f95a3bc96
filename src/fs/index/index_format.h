// The layout of the index of a sealed volume. docs/design/metadata-index.md describes it.
//
// The index is a copy-on-write B+tree of byte strings, in the journal stream that the volume's
// epoch does not use. It describes the same files as the journal, so a mount may ignore it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fs/format/format.h"
#include "fs/tree/page_set.h"

namespace ramvol {

// A tree with less metadata gets no index, since its journal loads in as few round trips.
inline constexpr std::uint64_t kMinIndexedMetadataBytes = 64 * kKiB;
inline constexpr std::size_t kDefaultIndexNodeBytes = 16 * kKiB;  // Before compression.
inline constexpr std::size_t kMaxIndexNodeBytes = 48 * kKiB;      // Before and after it.
inline constexpr std::size_t kMaxIndexValueBytes = 8 * kKiB;
inline constexpr std::uint64_t kMaxIndexLevel = 15;  // A leaf has level 0.

constexpr std::uint64_t get_index_stream_id(std::uint64_t epoch) {
  return get_journal_stream_id(epoch + 1);
}

struct NodeLocation {
  LayerDepth depth = kOwnDepth;  // Counted from the volume that stores this location.
  std::uint32_t stream_id = 0;
  std::uint64_t offset = 0;
  std::uint32_t length = 0;
  std::uint32_t checksum = 0;  // CRC32C of the stored bytes.
};

// Is at the start of the stream. The totals are those of the tree without its orphans.
struct IndexHeader {
  std::array<char, 8> magic{};
  std::uint32_t version = 0;
  std::uint32_t checksum = 0;  // CRC32C of the header with this field zero.
  // The index is valid only while the journal has this epoch and length.
  std::uint64_t epoch = 0;
  std::uint64_t journal_bytes = 0;
  // An inode stores own_height minus the depth of its pages. A clone's index has its parent's
  // own_height plus 1, so it can copy the parent's items unchanged.
  std::uint64_t own_height = 0;
  InodeId next_inode_id = 0;
  std::uint64_t next_cookie = 0;
  std::uint64_t min_new_cookie = 0;
  std::uint64_t inode_count = 0;
  std::uint64_t page_count = 0;
  std::uint64_t inherited_page_count = 0;
  std::uint64_t metadata_bytes = 0;
  std::uint64_t split_bytes = 0;
  NodeLocation root;
};

// Sets the magic, the version and the checksum.
IndexHeader finish_index_header(IndexHeader header);
// Returns nothing unless `bytes`, which has the size of an IndexHeader, is one for `epoch`.
std::optional<IndexHeader> decode_index_header(Bytes bytes, std::uint64_t epoch);

// Appends `value` in LEB128, or the length of `text` and then its bytes.
void append_number(std::string& output, std::uint64_t value);
void append_text(std::string& output, std::string_view text);

// Decodes what those functions append. After malformed input it returns zeros and empty texts.
class FieldDecoder {
 public:
  explicit FieldDecoder(std::string_view input) : input_(input) {}

  std::uint64_t read_number(std::uint64_t max_value = UINT64_MAX);
  std::string_view read_text(std::size_t max_length);

  [[nodiscard]] std::string_view get_remainder() const { return input_; }
  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] bool is_complete() const { return is_valid_ && input_.empty(); }

 private:
  std::string_view input_;
  bool is_valid_ = true;
};

// Keys sort by inode id, then by kind, so a directory's entries follow its inode.
enum class IndexKeyKind : std::uint8_t {
  kInodeChunk = 0,  // By chunk number. See inode_encoding.h.
  kName = 1,        // By name. The value is the inode id and the cookie.
  kCookie = 2,      // By descending cookie, as a listing. The value is the inode id and the name.
};

std::string make_key_prefix(InodeId inode_id, IndexKeyKind kind);
std::string make_chunk_key(InodeId inode_id, std::uint64_t chunk_index);
std::string make_name_key(InodeId directory_id, std::string_view name);
std::string make_cookie_key(InodeId directory_id, std::uint64_t cookie);

struct DecodedKey {
  InodeId inode_id;
  IndexKeyKind kind;
  std::uint64_t number;   // The chunk number or the cookie.
  std::string_view name;  // Part of the key.
};

std::optional<DecodedKey> decode_key(std::string_view key);

// The value of an item of an inner node, whose key is the first key of that child.
std::string encode_node_location(const NodeLocation& location);
std::optional<NodeLocation> decode_node_location(std::string_view value);
bool is_valid_location(const NodeLocation& location);

// A node after decompression: its level, and then the key and the value of each item as texts.
class NodeItems {
 public:
  // Returns nothing unless there is an item, and the keys are not empty and ascend.
  static std::optional<NodeItems> decode(Bytes stored_bytes);

  [[nodiscard]] std::uint64_t get_level() const { return level_; }
  [[nodiscard]] std::size_t get_count() const { return positions_.size(); }
  [[nodiscard]] std::string_view get_key(std::size_t index) const {
    return get_key(positions_[index]);
  }
  [[nodiscard]] std::string_view get_value(std::size_t index) const {
    return {bytes_.data() + positions_[index].value_offset, positions_[index].value_length};
  }
  // Returns the index of the first item whose key is not less than `key`.
  [[nodiscard]] std::size_t find_lower_bound(std::string_view key) const;

 private:
  struct Position {
    std::uint16_t key_offset;
    std::uint16_t key_length;
    std::uint16_t value_offset;
    std::uint16_t value_length;
  };

  [[nodiscard]] std::string_view get_key(const Position& position) const {
    return {bytes_.data() + position.key_offset, position.key_length};
  }

  std::string bytes_;
  std::vector<Position> positions_;
  std::uint64_t level_ = 0;
};

}  // namespace ramvol
