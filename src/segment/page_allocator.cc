#include "segment/page_allocator.h"

#include <vector>

#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kPrefetchDistance = 16;
constexpr int kOwnerShift = 2;
constexpr PageDescriptor kReferenceMask = 3;

// The next daemon would serve until it reached the same page, and the node would never count as
// dead. With a wrong checksum, Segment::open() refuses the segment.
[[noreturn]] void fail_corrupt_segment(Segment& segment, std::uint64_t page) {
  ++segment.get_unpublished(segment.get_header().table_checksum);
  fail_check(__FILE__, __LINE__, "the allocator's tables are intact",
             fmt::format("page={} is not a free page", page));
}

}  // namespace

PageAllocator::PageAllocator(Segment& segment)
    : segment_(segment), state_(segment.get_header().allocator), reusable_tail_(state_.free_tail) {}

std::uint64_t PageAllocator::get_available_count() const {
  return reusable_tail_ - state_.free_head + segment_.get_end_page() - state_.first_unused_page;
}

std::uint64_t PageAllocator::get_allocated_count() const {
  return state_.first_unused_page - segment_.get_first_page() -
         (state_.free_tail - state_.free_head);
}

PageId PageAllocator::allocate_page(SlotIndex owner) {
  const auto ring = segment_.get_free_ring();
  if (const std::uint64_t position = state_.free_head + kPrefetchDistance;
      position < state_.free_tail) {
    prefetch_descriptor(ring[position % ring.size()]);
  }
  const std::uint64_t page =
      state_.free_head < reusable_tail_
          ? get_value(ring[segment_.modify_counter(state_.free_head)++ % ring.size()])
          : segment_.modify_counter(state_.first_unused_page)++;
  RAMVOL_CHECK(state_.first_unused_page <= segment_.get_end_page(), "no page is available");
  if (page < segment_.get_first_page() || page >= state_.first_unused_page ||
      segment_.get_descriptors()[page] != 0) [[unlikely]] {
    fail_corrupt_segment(segment_, page);
  }
  segment_.modify(segment_.get_descriptors()[page]) = owner << kOwnerShift | 1;
  ++segment_.modify_counter(segment_.get_regions().slots[owner].page_count);
  return PageId{static_cast<std::uint32_t>(page)};
}

void PageAllocator::add_reference(PageId page_id) {
  PageDescriptor& descriptor = segment_.modify(segment_.get_descriptors()[get_value(page_id)]);
  if ((descriptor & kReferenceMask) == kReferenceMask) [[unlikely]] {
    segment_.fail_replica(descriptor >> kOwnerShift, "reference count");
  }
  ++descriptor;
}

void PageAllocator::remove_reference(PageId page_id) {
  PageDescriptor& descriptor = segment_.modify(segment_.get_descriptors()[get_value(page_id)]);
  if ((--descriptor & kReferenceMask) != 0) {
    return;
  }
  --segment_.modify_counter(segment_.get_regions().slots[descriptor >> kOwnerShift].page_count);
  descriptor = 0;
  const auto ring = segment_.get_free_ring();
  segment_.get_unpublished(ring[state_.free_tail % ring.size()]) = page_id;
  ++segment_.modify_counter(state_.free_tail);
}

int PageAllocator::get_reference_count(PageId page_id, SlotIndex owner) const {
  if (get_value(page_id) >= segment_.get_end_page()) {
    return 0;
  }
  const PageDescriptor descriptor = segment_.get_descriptors()[get_value(page_id)];
  return descriptor >> kOwnerShift == owner ? descriptor & kReferenceMask : 0;
}

Result<void> PageAllocator::check_free_pages() const {
  const auto ring = segment_.get_free_ring();
  std::vector<int> ring_counts(state_.first_unused_page);
  for (std::uint64_t position = state_.free_head; position < state_.free_tail; ++position) {
    ++ring_counts.at(get_value(ring[position % ring.size()]));
  }
  for (std::uint64_t page = segment_.get_first_page(); page < state_.first_unused_page; ++page) {
    const PageDescriptor descriptor = segment_.get_descriptors()[page];
    if (ring_counts[page] != (descriptor == 0 ? 1 : 0)) {
      return make_error(ErrorCode::kSystem, "page={} has descriptor={:#x} and free_ring_count={}",
                        page, descriptor, ring_counts[page]);
    }
  }
  return {};
}

}  // namespace ramvol
