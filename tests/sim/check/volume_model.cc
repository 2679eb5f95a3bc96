#include "sim/check/volume_model.h"

#include <algorithm>

#include "base/bytes.h"

namespace ramvol::sim {
namespace {

// Calls visitor(page_index, offset_in_page, length) for each page that `extent` overlaps.
template <typename Visitor>
void visit_pages(const Extent& extent, const Visitor& visitor) {
  const std::uint64_t end = extent.offset + extent.length;
  for (std::uint64_t offset = extent.offset; offset < end;) {
    const std::size_t length = std::min(end - offset, kPageSize - offset % kPageSize);
    visitor(offset / kPageSize, offset % kPageSize, length);
    offset += length;
  }
}

}  // namespace

void VolumeModel::apply_operations(std::span<const WriteOperation> operations) {
  for (const WriteOperation& operation : operations) {
    if (operation.data) {
      write_bytes(operation.extent, *operation.data);
    } else {
      discard_bytes(operation.extent);
    }
  }
}

std::uint32_t VolumeModel::compute_checksum(const Extent& extent) const {
  static constexpr Page kZeroPage{};
  std::uint32_t checksum = 0;
  visit_pages(extent, [&](std::uint64_t page_index, std::size_t offset, std::size_t length) {
    const auto entry = pages_.find({extent.stream_id, page_index});
    const Page& page = entry == pages_.end() ? kZeroPage : *entry->second;
    checksum = compute_crc32c(std::as_bytes(std::span(page).subspan(offset, length)), checksum);
  });
  return checksum;
}

bool VolumeModel::operator==(const VolumeModel& other) const {
  return std::ranges::equal(pages_, other.pages_, [](const auto& left, const auto& right) {
    return left.first == right.first &&
           (left.second == right.second || *left.second == *right.second);
  });
}

void VolumeModel::write_bytes(const Extent& extent, std::string_view data) {
  visit_pages(extent, [&](std::uint64_t page_index, std::size_t offset, std::size_t length) {
    std::shared_ptr<Page>& page = pages_[{extent.stream_id, page_index}];
    if (!page) {
      page = std::make_shared<Page>();
    } else if (page.use_count() > 1) {
      page = std::make_shared<Page>(*page);
    }
    if (data.empty()) {
      std::fill_n(page->data() + offset, length, 0);
    } else {
      data.remove_prefix(data.copy(page->data() + offset, length));
    }
  });
}

void VolumeModel::discard_bytes(const Extent& extent) {
  const std::uint64_t end = extent.offset + extent.length;
  const std::uint64_t aligned_start =
      std::min(end, divide_rounding_up(extent.offset, kPageSize) * kPageSize);
  const std::uint64_t aligned_end = std::max(aligned_start, end / kPageSize * kPageSize);
  write_bytes({extent.stream_id, extent.offset, aligned_start - extent.offset}, {});
  write_bytes({extent.stream_id, aligned_end, end - aligned_end}, {});
  pages_.erase(pages_.lower_bound({extent.stream_id, aligned_start / kPageSize}),
               pages_.lower_bound({extent.stream_id, aligned_end / kPageSize}));
}

}  // namespace ramvol::sim
