#include "segment/access_log.h"

#include <algorithm>

#include "base/error.h"

namespace ramvol {
namespace {

struct AccessLogPage {
  std::uint32_t checksum = 0;  // Of the rest of the page.
  PageId previous_page_id{};
  std::uint32_t byte_count = 0;
  std::array<char, kPageSize - 12> data{};

  [[nodiscard]] std::uint32_t compute_checksum() const {
    return compute_crc32c(get_record_bytes(*this).subspan(sizeof(checksum)));
  }
};

static_assert(Record<AccessLogPage> && sizeof(AccessLogPage) == kPageSize);

const AccessLogPage& get_log_page(const Segment& segment, PageId page_id) {
  return *reinterpret_cast<const AccessLogPage*>(segment.get_page(page_id).data());
}

}  // namespace

const ReplicaSlot& AccessLog::get_slot() const {
  return allocator_.get_segment().get_regions().slots[kAccessLogSlotIndex];
}

Result<std::string> AccessLog::load_bytes() {
  const Segment& segment = allocator_.get_segment();
  if (segment.get_header().slot_count > kAccessLogSlotIndex) {
    return {};  // An earlier release has given the slot to a replica.
  }
  for (PageId page_id = get_slot().header_page_id; page_id != kNoPage;
       page_id = get_log_page(segment, page_id).previous_page_id) {
    if (page_ids_.size() == kMaxPageCount ||
        allocator_.get_reference_count(page_id, kAccessLogSlotIndex) != 1 ||
        get_log_page(segment, page_id).checksum !=
            get_log_page(segment, page_id).compute_checksum()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "page={} of the segment's access table is corrupt, so the node cannot tell "
                        "which credentials are valid; restart the anchor, and the node is rebuilt "
                        "from its peers",
                        page_id);
    }
    page_ids_.push_back(page_id);
  }
  std::ranges::reverse(page_ids_);
  std::string bytes;
  for (const PageId page_id : page_ids_) {
    const AccessLogPage& page = get_log_page(segment, page_id);
    bytes += std::string_view(page.data.data(), page.data.size()).substr(0, page.byte_count);
  }
  return bytes;
}

bool AccessLog::store_bytes(std::string_view bytes, std::size_t kept_page_count) {
  Segment& segment = allocator_.get_segment();
  const std::size_t new_page_count = divide_rounding_up(bytes.size(), sizeof(AccessLogPage::data));
  if (kept_page_count + new_page_count > kMaxPageCount ||
      new_page_count > allocator_.get_available_count() ||
      segment.get_header().slot_count > kAccessLogSlotIndex) {
    return false;
  }
  for (; page_ids_.size() > kept_page_count; page_ids_.pop_back()) {
    allocator_.remove_reference(page_ids_.back());
  }
  while (!bytes.empty()) {
    AccessLogPage page{.previous_page_id = page_ids_.empty() ? kNoPage : page_ids_.back()};
    page.byte_count = static_cast<std::uint32_t>(bytes.copy(page.data.data(), page.data.size()));
    page.checksum = page.compute_checksum();
    bytes.remove_prefix(page.byte_count);
    page_ids_.push_back(allocator_.allocate_page(kAccessLogSlotIndex));
    segment.get_unpublished(get_log_page(segment, page_ids_.back())) = page;
  }
  segment.modify(get_slot().header_page_id) = page_ids_.empty() ? kNoPage : page_ids_.back();
  segment.commit();
  return true;
}

}  // namespace ramvol
