// A byte string in the pages of a segment that is appended to or replaced crash-atomically. It
// holds the node's access table, which is too large for the node record. Not thread-safe.
#pragma once

#include <string>
#include <vector>

#include "segment/page_allocator.h"

namespace ramvol {

// Owns the pages, and has the last of them as its header_page_id. It stays beyond the header's
// slot_count, so nothing takes it for a replica.
inline constexpr SlotIndex kAccessLogSlotIndex = kMaxReplicaSlots - 1;

inline std::uint64_t get_access_page_count(const Segment& segment) {
  return segment.get_header().slot_count > kAccessLogSlotIndex
             ? 0
             : segment.get_regions().slots[kAccessLogSlotIndex].page_count;
}

class AccessLog {
 public:
  // One replacement must fit into the undo log.
  static constexpr std::size_t kMaxPageCount = 2048;

  explicit AccessLog(PageAllocator& allocator) : allocator_(allocator) {}

  // Call it once, before the others. Fails if a page is corrupt.
  Result<std::string> load_bytes();

  // Both commit, and start a new page. They return false, and change nothing, if the segment has
  // too few free pages or the log would exceed kMaxPageCount.
  bool append_bytes(std::string_view bytes) { return store_bytes(bytes, page_ids_.size()); }
  bool replace_bytes(std::string_view bytes) { return store_bytes(bytes, 0); }

 private:
  bool store_bytes(std::string_view bytes, std::size_t kept_page_count);
  [[nodiscard]] const ReplicaSlot& get_slot() const;

  PageAllocator& allocator_;
  std::vector<PageId> page_ids_;  // In the order of their bytes.
};

}  // namespace ramvol
