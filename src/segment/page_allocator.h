// Allocation and reference counts of pages. Every change joins the segment's open transaction, so a
// crash leaks no page. Nothing here commits.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "segment/segment.h"

namespace ramvol {

using PageIdList = absl::InlinedVector<PageId, 4>;

// Free pages wait in a FIFO ring. A freed page is not reused before recycle_freed_pages(), so a
// queued send that refers to it stays valid, and a rollback finds its bytes unchanged.
class PageAllocator {
 public:
  explicit PageAllocator(Segment& segment);

  [[nodiscard]] Segment& get_segment() const { return segment_; }

  // The pages that can be allocated now.
  [[nodiscard]] std::uint64_t get_available_count() const;
  [[nodiscard]] std::uint64_t get_allocated_count() const;

  // Call only when no transaction is open and no send refers to a page.
  void recycle_freed_pages() { recycle_freed_pages(get_freed_count()); }
  // The same for the pages that were free when get_freed_count() returned `freed_count`.
  void recycle_freed_pages(std::uint64_t freed_count) {
    reusable_tail_ = std::max(reusable_tail_, freed_count);
  }
  // Returns how many times a page of this segment has been freed.
  [[nodiscard]] std::uint64_t get_freed_count() const { return state_.free_tail; }
  [[nodiscard]] bool has_unrecycled_pages() const { return reusable_tail_ < state_.free_tail; }

  // Returns a page with one reference and arbitrary contents. One must be available.
  PageId allocate_page(SlotIndex owner);
  void add_reference(PageId page_id);
  void remove_reference(PageId page_id);

  // Returns 0 if `page_id` is out of range, free, or not owned by `owner`.
  [[nodiscard]] int get_reference_count(PageId page_id, SlotIndex owner) const;

  // Any `page_id` is harmless.
  void prefetch_descriptor(PageId page_id) const {
    const auto descriptors = segment_.get_descriptors();
    __builtin_prefetch(
        &descriptors[std::min<std::size_t>(get_value(page_id), descriptors.size() - 1)], 1);
    asm volatile("");  // GCC would otherwise find no side effect here, and delete the call.
  }

  // Fails unless every page that was ever used is either referenced or once in the free ring.
  [[nodiscard]] Result<void> check_free_pages() const;

 private:
  Segment& segment_;
  const AllocatorState& state_;
  std::uint64_t reusable_tail_;
};

// The pages of one replica. A reference to any other page is corrupt metadata.
class ReplicaPages {
 public:
  ReplicaPages(PageAllocator& allocator, SlotIndex slot_index)
      : allocator_(allocator), slot_index_(slot_index) {}

  [[nodiscard]] Segment& get_segment() const { return allocator_.get_segment(); }
  [[nodiscard]] SlotIndex get_slot_index() const { return slot_index_; }
  [[nodiscard]] std::uint64_t get_available_count() const {
    return allocator_.get_available_count();
  }

  [[nodiscard]] Bytes get_page(PageId page_id) const { return get_segment().get_page(page_id); }

  template <typename T>
  [[nodiscard]] const T& get_page_as(PageId page_id) const {
    static_assert(sizeof(T) <= kPageSize);
    return *reinterpret_cast<const T*>(get_page(page_id).data());
  }

  PageId allocate_page() { return allocator_.allocate_page(slot_index_); }

  PageIdList allocate_pages(std::size_t page_count) {
    PageIdList page_ids(page_count);
    for (PageId& page_id : page_ids) {
      page_id = allocate_page();
    }
    return page_ids;
  }

  void prefetch_descriptor(PageId page_id) const { allocator_.prefetch_descriptor(page_id); }
  void prefetch_descriptors(std::span<const PageId> page_ids) const {
    for (const PageId page_id : page_ids) {
      prefetch_descriptor(page_id);
    }
  }

  void add_reference(PageId page_id) {
    verify_ownership(page_id);
    allocator_.add_reference(page_id);
  }

  void remove_reference(PageId page_id) {
    verify_ownership(page_id);
    allocator_.remove_reference(page_id);
  }

  void verify_ownership(PageId page_id) const {
    verify_metadata(allocator_.get_reference_count(page_id, slot_index_) > 0, "page ownership");
  }

  // Does not return if `is_valid` is false: see Segment::fail_replica().
  void verify_metadata(bool is_valid, std::string_view subject) const {
    if (!is_valid) [[unlikely]] {
      get_segment().fail_replica(slot_index_, subject);
    }
  }

 private:
  PageAllocator& allocator_;
  SlotIndex slot_index_;
};

}  // namespace ramvol
