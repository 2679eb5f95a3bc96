// The fixed regions of a segment. All references inside a segment are page numbers or offsets.
//
//   header | undo log | node record | replica slots | page descriptors | free ring | pages
//
// Changing any struct that is stored in a segment needs a new feature level and a migration, unless
// every earlier release ignores the change.
#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"
#include "base/ids.h"
#include "ramvol/volume_io.h"

namespace ramvol {

inline constexpr std::uint64_t kSegmentMagic = 0x0a'6c'6f'76'6d'61'72'89;  // "\x89ramvol\n"

inline constexpr std::size_t kUndoLogBytes = 256 * kKiB;
inline constexpr std::size_t kNodeRecordBytes = 16 * kKiB;
inline constexpr std::size_t kMaxReplicaSlots = 16384;
inline constexpr std::size_t kPageAlignment = 2 * kMiB;  // Of the first page: one huge page.

// The offset of a page in the segment, divided by kPageSize. 0 means "none".
enum class PageId : std::uint32_t {};
inline constexpr PageId kNoPage{};

using SlotIndex = std::uint16_t;

struct AllocatorState {
  std::uint64_t first_unused_page = 0;  // This page and all after it were never allocated.
  std::uint64_t free_head = 0;          // Positions in the free ring, which only increase.
  std::uint64_t free_tail = 0;
};

struct SegmentHeader {
  std::uint64_t magic;  // Stored last when formatting. It and layout_version never move.
  // The feature level with which the segment is marked. Levels 1 to 4 have the same regions.
  std::uint64_t layout_version;
  Incarnation incarnation;
  std::uint64_t segment_bytes;
  std::uint64_t generation;
  std::uint64_t undo_bytes;  // Above kUndoMarkerBytes while a transaction is open.
  std::uint64_t command_watermark;
  std::uint64_t node_record_bytes;
  std::uint64_t slot_count;  // The slots at and above this index were never used.
  AllocatorState allocator;
  std::uint64_t level_2_start_count;  // Only the daemons of releases 0.2.0 and 0.3.0 use it.
  // Releases before 0.3.0 do not maintain the checksums. Their recovery applies the marker, a
  // permanent first undo record that sets undo_checksum to 0. The next epoch then computes them
  // anew.
  std::uint64_t checksum_epoch;
  std::uint64_t table_checksum;
  // undo_bytes << 32 | the CRC32C of those bytes. The first is stored before undo_bytes and the
  // second after it, so one of them always matches.
  std::uint64_t next_undo_checksum;
  std::uint64_t undo_checksum;
  // The generations whose daemon supported that feature level. Release 0.4.0 uses the first.
  std::uint64_t level_3_start_count;
  std::uint64_t level_4_start_count;
};

inline constexpr std::size_t kUndoMarkerBytes = 16;

struct ReplicaSlot {
  static constexpr std::uint32_t kIsDeleted = 1;  // Its pages are being freed.
  static constexpr std::uint32_t kIsCorrupt = 2;
  // ReplicaHeader::extended is initialized. A daemon of release 0.3.0 keeps this flag and those
  // cells, and creates replicas without them.
  static constexpr std::uint32_t kHasExtendedCells = 4;

  PageId header_page_id;  // None if the slot is free.
  std::uint32_t flags;
  std::uint64_t page_count;  // All pages that the slot owns.
};

// The owner's slot in the upper 14 bits, and the reference count (log, index) in the lower 2.
using PageDescriptor = std::uint16_t;

struct FixedRegions {
  alignas(kPageSize) SegmentHeader header;
  alignas(kPageSize) std::array<std::byte, kUndoLogBytes> undo_log;
  std::array<char, kNodeRecordBytes> node_record;
  std::array<ReplicaSlot, kMaxReplicaSlots> slots;
};

}  // namespace ramvol
