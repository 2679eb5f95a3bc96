// The layout of a files volume. docs/design/file-format.md describes it.
//
// Stream 0 holds the superblock, which names the current epoch. The journal of an epoch is a
// sequence of checksummed frames: first a checkpoint that builds the whole tree, then one frame for
// each change. A zero frame header ends it, so an all-zero volume is an empty file system. The
// first journal of a clone has no checkpoint, and continues the tree of the clone's parent.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "fs/file_types.h"

namespace ramvol {

// A volume has the base version until its first record of a later one, so that older programs can
// mount it for as long as possible. The version never decreases.
inline constexpr std::uint32_t kBaseFormatVersion = 1;
inline constexpr std::uint32_t kExtendedAttributeFormatVersion = 2;
inline constexpr std::uint32_t kCloneFormatVersion = 2;
inline constexpr std::uint32_t kIncompleteFileFormatVersion = 3;
inline constexpr std::uint32_t kLatestFormatVersion = 3;
inline constexpr std::uint64_t kSuperblockStreamId = 0;

// The epoch of an import's checkpoint. No volume that starts empty reaches it. It is odd, because
// the journal of an empty volume is in the stream of epoch 0.
inline constexpr std::uint64_t kImportEpoch = (std::uint64_t{1} << 48) + 1;

constexpr std::uint64_t get_journal_stream_id(std::uint64_t epoch) { return 2 + epoch % 2; }

struct Superblock {
  // Returns whether the journal starts from the tree of the parent, without its orphans.
  [[nodiscard]] bool inherits_checkpoint() const { return checkpoint_bytes == UINT64_MAX; }
  [[nodiscard]] std::uint64_t get_min_journal_bytes() const {
    return inherits_checkpoint() ? 0 : std::min(checkpoint_bytes, kMaxStreamBytes);
  }

  std::array<char, 8> magic{};
  std::uint32_t version = 0;
  std::uint32_t checksum = 0;  // CRC32C of the superblock with this field zero.
  std::uint64_t epoch = 0;
  std::uint64_t checkpoint_bytes = 0;
};

Superblock make_superblock(std::uint32_t version, std::uint64_t epoch,
                           std::uint64_t checkpoint_bytes);

// Returns a superblock with version 0 for zero bytes, and kInvalidArgument for an unknown version
// or a bad checksum. `bytes` has the size of a Superblock.
Result<Superblock> decode_superblock(Bytes bytes);

struct FrameHeader {
  std::uint32_t length = 0;  // Of the records that follow.
  std::uint32_t checksum = 0;
};
inline constexpr std::size_t kMaxJournalFrameBytes = 64 * kKiB;

// May replace the start of the previous epoch's journal. The frames [first_offset, end_offset) of
// that stream then lead to the tree of the checkpoint, so a reader that has the earlier ones need
// not load it. Every writer discards the whole stream before it writes a checkpoint there.
struct RetiredJournalHeader {
  FrameHeader zero_header;  // No checkpoint starts with it.
  std::uint64_t next_epoch = 0;
  std::uint64_t first_offset = 0;
  std::uint64_t end_offset = 0;
};

enum class RecordType : std::uint16_t {
  kCreateInode = 1,  // InodeAttributes, followed by the target of a symbolic link.
  kUpdateInode = 2,  // InodeAttributes.
  kDeleteInode = 3,  // The InodeId of an orphan.
  kAddEntry = 4,     // EntryRecord, followed by the name.
  kRemoveEntry = 5,  // The InodeId of the directory, followed by the name.
  kAddPages = 6,     // PageRecord. Pages that the file has already stay where they are.
  kRemovePages = 7,  // PageRecord.
  kNextInodeId = 8,  // InodeId, and since release 0.3.0 the next cookie, which others ignore.
  kUnlinkTime = 9,   // UnlinkTimeRecord.
  // Since version 2.
  kSetExtendedAttribute = 10,     // An InodeId, followed by the name, a zero byte and the value.
  kRemoveExtendedAttribute = 11,  // An InodeId, followed by the name.
  kAddInheritedPages = 12,        // InheritedPageRecord.
  kCompressedRecords = 13,        // Raw DEFLATE of at most one frame of records of other types.
};

struct RecordHeader {
  RecordType type;
  std::uint16_t length;  // Of the body and the text.
};

struct EntryRecord {
  InodeId parent_id;
  InodeId inode_id;
  std::uint64_t cookie;
};

struct PageRecord {
  InodeId inode_id;
  std::uint64_t first_page;
  std::uint64_t end_page;
};

// Pages that a layer stores, at the same offsets of the same stream.
struct InheritedPageRecord {
  InodeId inode_id;
  std::uint32_t first_page;
  std::uint32_t end_page;
  std::uint64_t depth;  // 1 for the parent of the volume that has this record.
};
// So a clone's tree is charged the same as its parent's.
static_assert(sizeof(InheritedPageRecord) == sizeof(PageRecord));

// When an inode lost its last name. It is smaller than an entry, so an unlink needs no space.
// In a checkpoint, that of a directory is followed by the InodeId of its last parent, which release
// 0.3.0 ignores.
struct UnlinkTimeRecord {
  InodeId inode_id;
  std::int64_t volume_time_ns;  // See ClockedVolumeIo::estimate_volume_time().
};

template <Record Body>
constexpr std::size_t get_record_size(std::size_t text_length = 0) {
  return sizeof(RecordHeader) + sizeof(Body) + text_length;
}

constexpr std::size_t get_extended_attribute_record_size(std::string_view name,
                                                         std::string_view value) {
  return get_record_size<InodeId>(name.size() + 1 + value.size());
}

// Returns the text of a kSetExtendedAttribute record.
inline std::string encode_extended_attribute(std::string_view name, std::string_view value) {
  return std::string(name).append(1, '\0').append(value);
}

// Encodes records into frames, and starts a new frame when one is full.
class FrameEncoder {
 public:
  template <Record Body>
  void add_record(RecordType type, const Body& body, std::string_view text = {}) {
    add_record_bytes(type, get_record_bytes(body), to_bytes(text));
  }

  void add_record_bytes(RecordType type, Bytes body, Bytes text = {});

  // Completes the last frame. The result is valid until the next call.
  Bytes finish_frames();
  [[nodiscard]] std::size_t get_size() const { return bytes_.size(); }

 private:
  std::vector<std::byte> bytes_;
  std::size_t frame_offset_ = 0;  // Of the incomplete frame; bytes_.size() if there is none.
};

struct DecodedFrame {
  enum class Status : std::uint8_t { kComplete, kEndOfJournal, kTruncated, kCorrupt };
  Status status;
  Bytes records;
};

// Removes one frame from the front of `input` if the status is kComplete.
DecodedFrame consume_frame(Bytes& input);

struct DecodedRecord {
  RecordType type;
  Bytes body;  // With the text.
};

// Removes one record from the front of `records`, if they start with a whole one.
std::optional<DecodedRecord> consume_journal_record(Bytes& records);

}  // namespace ramvol
