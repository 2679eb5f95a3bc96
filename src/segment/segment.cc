#include "segment/segment.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "base/segment_limits.h"

namespace ramvol {
namespace {

static_assert(kMaxSegmentBytes / kPageSize <= UINT32_MAX, "a page number has 32 bits");

std::size_t align_up(std::size_t offset, std::size_t alignment) {
  return divide_rounding_up(offset, alignment) * alignment;
}

Result<void> validate_header(const SegmentHeader& header, Incarnation incarnation,
                             std::size_t segment_bytes) {
  if (header.magic != kSegmentMagic || header.layout_version < kInitialFeatureLevel ||
      header.layout_version > kMaxFeatureLevel) {
    return make_error(ErrorCode::kInvalidArgument,
                      "segment has magic={:#x} and layout_version={}, but this daemon supports "
                      "magic={:#x} and layout_version up to {}",
                      header.magic, header.layout_version, kSegmentMagic, kMaxFeatureLevel);
  }
  if (header.incarnation != incarnation || header.segment_bytes != segment_bytes ||
      header.undo_bytes > kUndoLogBytes || header.slot_count > kMaxReplicaSlots ||
      header.node_record_bytes > kNodeRecordBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "segment header with incarnation={} and segment_bytes={} is corrupt or does "
                      "not belong to incarnation={} with segment_bytes={}",
                      header.incarnation, header.segment_bytes, incarnation, segment_bytes);
  }
  return {};
}

tl::unexpected<Error> make_corruption_error(std::string_view subject) {
  return make_error(ErrorCode::kInvalidArgument,
                    "the segment's {} is corrupt, so none of its replicas can be trusted; restart "
                    "the anchor, and the node is rebuilt from its peers",
                    subject);
}

struct UndoRecord {
  std::size_t offset = 0;
  Bytes old_bytes;
};

// Removes the last record from `records`. Returns nothing if that is malformed.
std::optional<UndoRecord> take_last_undo_record(Bytes& records) {
  if (records.size() < sizeof(std::uint64_t)) {
    return std::nullopt;
  }
  const auto trailer = load_record<std::uint64_t>(records.last(sizeof(std::uint64_t)));
  const std::size_t size = trailer & UINT16_MAX;
  const std::size_t record_size = align_up(size, 8) + sizeof(trailer);
  if (record_size > records.size()) {
    return std::nullopt;
  }
  const UndoRecord record{trailer >> 16, records.last(record_size).first(size)};
  records = records.first(records.size() - record_size);
  return record;
}

}  // namespace

std::string Segment::read_committed_node_record(Bytes memory) {
  const auto& regions = *reinterpret_cast<const FixedRegions*>(memory.data());
  std::vector<std::byte> copy(memory.begin(), memory.begin() + offsetof(FixedRegions, slots));
  Bytes records = Bytes(regions.undo_log).first(std::min(regions.header.undo_bytes, kUndoLogBytes));
  while (const std::optional<UndoRecord> record = take_last_undo_record(records)) {
    if (record->offset + record->old_bytes.size() <= copy.size()) {
      std::ranges::copy(record->old_bytes, copy.data() + record->offset);
    }
  }
  const Bytes bytes = Bytes(copy).subspan(offsetof(FixedRegions, node_record));
  return std::string(to_string_view(
      bytes.first(std::min(load_record<SegmentHeader>(copy).node_record_bytes, bytes.size()))));
}

void Segment::store_node_record(std::string_view record) {
  std::ranges::copy(record,
                    modify(std::span(get_regions().node_record).first(record.size())).begin());
  modify(get_header().node_record_bytes) = record.size();
  commit();
}

Segment::Layout Segment::get_layout(std::size_t segment_bytes) {
  const std::size_t page_count = segment_bytes / kPageSize;
  const std::size_t free_ring_offset =
      align_up(sizeof(FixedRegions) + page_count * sizeof(PageDescriptor), kPageSize);
  return {free_ring_offset,
          align_up(free_ring_offset + page_count * sizeof(PageId), kPageAlignment) / kPageSize};
}

Result<std::unique_ptr<Segment>> Segment::open(MutableBytes memory, Incarnation incarnation,
                                               SegmentHooks hooks) {
  if (memory.size() < kMinSegmentBytes || memory.size() > kMaxSegmentBytes) {
    return make_error(ErrorCode::kInvalidArgument, "segment_bytes={} is not between {} and {}",
                      memory.size(), kMinSegmentBytes, kMaxSegmentBytes);
  }
  std::unique_ptr<Segment> segment(new Segment(memory, std::move(hooks)));
  const SegmentHeader& header = segment->get_header();
  if (header.magic == 0) {
    segment->format(incarnation);
  }
  RAMVOL_RETURN_IF_ERROR(validate_header(header, incarnation, memory.size()));
  if (header.undo_checksum != 0) {
    RAMVOL_RETURN_IF_ERROR(segment->recover_checked_state());
  } else {
    segment->roll_back(0);
    RAMVOL_CHECK(validate_header(header, incarnation, memory.size()), "the undo log is corrupt");
    segment->begin_checksum_epoch();
  }
  segment->marker_crc_ = segment->undo_crc_;
  ++segment->modify(header.generation);
  ++segment->modify(header.level_3_start_count);
  ++segment->modify(header.level_4_start_count);
  segment->commit();
  return segment;
}

Segment::Segment(MutableBytes memory, SegmentHooks hooks)
    : memory_(memory),
      hooks_(std::move(hooks)),
      regions_(reinterpret_cast<FixedRegions*>(memory.data())) {
  const std::size_t page_count = memory.size() / kPageSize;
  const Layout layout = get_layout(memory.size());
  descriptors_ = {reinterpret_cast<const PageDescriptor*>(&memory[sizeof(FixedRegions)]),
                  page_count};
  free_ring_ = {reinterpret_cast<const PageId*>(&memory[layout.free_ring_offset]), page_count};
  first_page_ = layout.first_page;
}

void Segment::format(Incarnation incarnation) {
  get_unpublished(regions_->header) = {.layout_version = kInitialFeatureLevel,
                                       .incarnation = incarnation,
                                       .segment_bytes = memory_.size(),
                                       .allocator = {.first_unused_page = first_page_}};
  publish_word(regions_->header.magic, kSegmentMagic);
}

Result<void> Segment::recover_checked_state() {
  const SegmentHeader& header = regions_->header;
  const std::uint64_t checksum =
      header.undo_bytes << 32 | compute_crc32c(Bytes(regions_->undo_log).first(header.undo_bytes));
  if (checksum != header.undo_checksum && checksum != header.next_undo_checksum) {
    return make_corruption_error("undo log");
  }
  regions_->header.undo_checksum = checksum;  // The next store may replace next_undo_checksum.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  roll_back();
  if (table_checksum_.emplace(*regions_).get_value() != header.table_checksum) {
    return make_corruption_error("header, node record, table of replicas or table of free pages");
  }
  return {};
}

// The checksums mean nothing until the marker is published, so they need no undo record.
void Segment::begin_checksum_epoch() {
  SegmentHeader& header = get_unpublished(regions_->header);
  ++header.checksum_epoch;
  header.table_checksum = table_checksum_.emplace(*regions_).get_value();
  save_bytes(get_record_bytes(header.undo_checksum));
}

// Idempotent, so a crash during recovery needs no special case.
void Segment::roll_back(std::size_t kept_bytes) {
  Bytes records = Bytes(regions_->undo_log).first(regions_->header.undo_bytes);
  while (records.size() > kept_bytes) {
    mark_rare_branch("segment.roll_back");
    const std::optional<UndoRecord> record = take_last_undo_record(records);
    RAMVOL_CHECK(record && record->offset + record->old_bytes.size() <= memory_.size());
    call_store_hook();
    std::memcpy(&memory_[record->offset], record->old_bytes.data(), record->old_bytes.size());
  }
  publish_undo_log(records.size(), compute_crc32c(records));
}

void Segment::fail_replica(SlotIndex slot_index, std::string_view cause) {
  mark_rare_branch("segment.fail_replica");
  spdlog::error("replica in slot={} has corrupt metadata ({}); restarting without it", slot_index,
                cause);
  roll_back();
  modify(regions_->slots[slot_index].flags) |= ReplicaSlot::kIsCorrupt;
  commit();
  hooks_.restart_daemon();
  std::abort();
}

}  // namespace ramvol
