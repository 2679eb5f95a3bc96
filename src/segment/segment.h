// A mapped segment, and the one mechanism by which anything published in it changes.
//
// Callers see the segment through const references. modify() saves the old bytes in an undo log and
// returns a writable reference; commit() empties that log with one store. Recovery rolls back what
// was not committed. A killed process keeps every store that it executed, so only the compiler's
// ordering matters, and the segment is recoverable after every single store. Not thread-safe.
#pragma once

#include <atomic>
#include <cstring>
#include <memory>
#include <optional>
#include <span>

#include "base/check.h"
#include "segment/layout.h"
#include "segment/segment_hooks.h"
#include "segment/table_checksum.h"

namespace ramvol {

class Segment {
 public:
  // The positions that depend on the size of a segment.
  struct Layout {
    std::size_t free_ring_offset;
    std::uint64_t first_page;
  };
  static Layout get_layout(std::size_t segment_bytes);

  // Formats or recovers `memory`, and increments the generation. Fails if the segment is foreign,
  // or if its undo log or a shared table is corrupt. It then stores nothing but a rollback.
  static Result<std::unique_ptr<Segment>> open(MutableBytes memory, Incarnation incarnation,
                                               SegmentHooks hooks);

  // Returns the node record that open() would recover, without a store to `memory`.
  static std::string read_committed_node_record(Bytes memory);
  // Replaces and commits that record. It has at most kNodeRecordBytes.
  void store_node_record(std::string_view record);

  [[nodiscard]] const FixedRegions& get_regions() const { return *regions_; }
  [[nodiscard]] const SegmentHeader& get_header() const { return regions_->header; }
  [[nodiscard]] std::span<const PageDescriptor> get_descriptors() const { return descriptors_; }
  [[nodiscard]] std::span<const PageId> get_free_ring() const { return free_ring_; }

  // Page ids range from get_first_page() up to get_end_page().
  [[nodiscard]] std::uint64_t get_first_page() const { return first_page_; }
  [[nodiscard]] std::uint64_t get_end_page() const { return descriptors_.size(); }

  [[nodiscard]] Bytes get_page(PageId page_id) const {
    return memory_.subspan(std::size_t{get_value(page_id)} * kPageSize, kPageSize);
  }

  // Makes `target` part of the open transaction. The result is writable until commit().
  template <typename T>
  std::span<T> modify(std::span<const T> target) {
    const Bytes bytes = std::as_bytes(target);
    table_checksum_->begin_change(bytes.data() - memory_.data(), bytes.size());
    save_bytes(bytes);
    return get_unpublished(target);
  }

  template <Record T>
  T& modify(const T& target) {
    return modify(std::span(&target, 1))[0];
  }

  // The same for a word of the header or of a table that a transaction changes once for each page.
  // Only the first change needs an undo record.
  std::uint64_t& modify_counter(const std::uint64_t& counter) {
    return table_checksum_->is_word_changing(get_record_bytes(counter).data() - memory_.data())
               ? get_unpublished(counter)
               : modify(counter);
  }

  // For bytes that no committed state refers to, such as a page allocated in this transaction.
  template <typename T>
  std::span<T> get_unpublished(std::span<const T> target) {
    call_store_hook();
    return {const_cast<T*>(target.data()), target.size()};
  }

  template <Record T>
  T& get_unpublished(const T& target) {
    return get_unpublished(std::span(&target, 1))[0];
  }

  // The commit point of everything modified since the previous call.
  void commit() {
    if (table_checksum_->apply_changes()) {
      modify(regions_->header.table_checksum) = table_checksum_->get_value();
    }
    publish_undo_log(kUndoMarkerBytes, marker_crc_);
  }

  // Returns whether a long operation should commit at its next consistent state.
  [[nodiscard]] bool is_transaction_large() const { return undo_bytes_ > kUndoLogBytes / 2; }

  // Rolls back, marks the slot as corrupt, and ends the daemon. Its successor recovers the others.
  [[noreturn]] void fail_replica(SlotIndex slot_index, std::string_view cause);

  // Marks the segment, unless it has a higher level. This is one store without an undo record,
  // because an older daemon checks it before it rolls back.
  void store_feature_level(std::uint32_t feature_level) {
    if (feature_level > regions_->header.layout_version) {
      publish_word(regions_->header.layout_version, feature_level);
    }
  }

 private:
  Segment(MutableBytes memory, SegmentHooks hooks);

  void format(Incarnation incarnation);
  Result<void> recover_checked_state();
  void begin_checksum_epoch();
  // Applies the undo records after the first `kept_bytes`, and removes them.
  void roll_back(std::size_t kept_bytes = kUndoMarkerBytes);

  void call_store_hook() const {
    if (hooks_.before_store) [[unlikely]] {
      hooks_.before_store();
    }
  }

  // An undo record is the old bytes, padded to 8, and then (offset << 16 | size).
  void save_bytes(Bytes target) {
    const std::size_t padded_size = divide_rounding_up(target.size(), 8) * 8;
    const std::uint64_t trailer = (target.data() - memory_.data()) << 16 | target.size();
    RAMVOL_CHECK(undo_bytes_ + padded_size + sizeof(trailer) <= kUndoLogBytes);
    std::byte* record = regions_->undo_log.data() + undo_bytes_;
    std::memcpy(record, target.data(), target.size());
    std::memcpy(record + padded_size, &trailer, sizeof(trailer));
    const Bytes record_bytes(record, padded_size + sizeof(trailer));
    publish_undo_log(undo_bytes_ + record_bytes.size(), compute_crc32c(record_bytes, undo_crc_));
  }

  void publish_undo_log(std::uint64_t undo_bytes, std::uint32_t crc) {
    undo_bytes_ = undo_bytes;
    undo_crc_ = crc;
    SegmentHeader& header = regions_->header;
    header.next_undo_checksum = undo_bytes << 32 | crc;
    publish_word(header.undo_bytes, undo_bytes);
    header.undo_checksum = undo_bytes << 32 | crc;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  // The fences keep the compiler from moving any other store across this one, in either direction.
  void publish_word(std::uint64_t& target, std::uint64_t value) const {
    call_store_hook();
    std::atomic_signal_fence(std::memory_order_seq_cst);
    std::atomic_ref(target).store(value, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  MutableBytes memory_;
  SegmentHooks hooks_;
  FixedRegions* regions_;
  std::span<const PageDescriptor> descriptors_;
  std::span<const PageId> free_ring_;
  std::uint64_t first_page_;
  std::uint64_t undo_bytes_ = 0;
  std::uint32_t undo_crc_ = 0;
  std::uint32_t marker_crc_ = 0;
  std::optional<TableChecksum> table_checksum_;  // Present once the segment is recovered.
};

}  // namespace ramvol
