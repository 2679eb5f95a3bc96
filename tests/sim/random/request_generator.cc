#include "sim/random/request_generator.h"

#include <utility>

namespace ramvol::sim {
namespace {

constexpr std::size_t kTypicalMaxExtentBytes = 6 * kPageSize;
constexpr std::size_t kDescendingPageCount = 120;
constexpr std::uint64_t kPaddingStreamId = 4;

}  // namespace

RequestGenerator::RequestGenerator(Random random, const VolumeParameters& parameters, bool is_heavy)
    : random_(random),
      is_heavy_(is_heavy),
      discard_probability_(random_.draw_choice({0.0, 0.1, 0.3})),
      alignment_probability_(random_.draw_choice({0.0, 0.5, 0.9})) {
  const bool is_block = parameters.kind == VolumeKind::kBlock;
  if (is_block || is_heavy) {
    const std::uint64_t end = parameters.size_bytes + (is_block ? 0 : kMaxBatchBytes / 2);
    for (std::uint64_t offset = 0; offset < end; offset += kMaxBatchBytes) {
      regions_.push_back({0, offset, std::min<std::uint64_t>(end - offset, kMaxBatchBytes)});
    }
    return;
  }
  const std::uint64_t max_region_pages = random_.draw_boolean(0.1) ? 512 : 32;
  std::uint64_t total_bytes = 0;
  for (std::size_t count = random_.draw_integer(1, 5); count > 0; --count) {
    const std::uint64_t length = random_.draw_log_uniform(2, max_region_pages) * kPageSize;
    const std::uint64_t offset = random_.draw_choice<std::uint64_t>(
        {0, 0, kMaxStreamBytes - length, random_.draw_log_uniform(1, 1 << 30) * kPageSize});
    const auto stream_id =
        random_.draw_choice<std::uint64_t>({0, 1, 2, random_.generate(), UINT64_MAX});
    regions_.push_back({stream_id, offset, length});
    total_bytes += length;
  }
  if (random_.draw_boolean(0.1)) {
    regions_.push_back({3, 0, kDescendingPageCount * kPageSize});
    total_bytes += regions_.back().length;
  }
  if (const std::uint64_t quota_bytes = total_bytes * random_.draw_integer(3, 9) / 10;
      quota_bytes < parameters.size_bytes && random_.draw_boolean(0.4)) {
    const std::uint64_t padding_pages = (parameters.size_bytes - quota_bytes) / kPageSize;
    has_padding_region_ = padding_pages > 0 && padding_pages * kPageSize <= kMaxBatchBytes;
    if (has_padding_region_) {
      regions_.insert(regions_.begin(), {kPaddingStreamId, 0, padding_pages * kPageSize});
    }
  }
}

WriteBatch RequestGenerator::draw_batch() {
  WriteBatch batch;
  batch.depends_on_previous = random_.draw_boolean(0.3);
  // The padding is written again at times, because its first write may have failed.
  if (has_padding_region_ &&
      (std::exchange(is_first_batch_, false) || random_.draw_boolean(0.01))) {
    batch.add_borrowed_write(kPaddingStreamId, 0, draw_payload(random_, regions_.front().length));
    return batch;
  }
  if (is_heavy_ && random_.draw_boolean(0.7)) {
    Extent extent = random_.draw_element(regions_);
    extent.length /= random_.draw_integer(1, 2);
    batch.add_borrowed_write(extent.stream_id, extent.offset, draw_payload(random_, extent.length));
    return batch;
  }
  if (regions_.back().length >= kDescendingPageCount * kPageSize && random_.draw_boolean(0.03)) {
    add_descending_writes(batch);
    return batch;
  }
  // An unaligned discard counts as up to three extents, with up to two pages of zeros.
  const bool has_many_extents = random_.draw_boolean(0.01);
  const std::size_t extent_count = has_many_extents ? random_.draw_integer(0, kMaxBatchExtents / 3)
                                                    : random_.draw_log_uniform(1, 3);
  const std::uint64_t max_length = has_many_extents             ? kPageSize
                                   : random_.draw_boolean(0.02) ? kMaxBatchBytes / 4
                                                                : kTypicalMaxExtentBytes;
  for (std::size_t index = 0; index < extent_count; ++index) {
    if (random_.draw_boolean(discard_probability_)) {
      const Extent extent = draw_extent(kMaxBatchBytes);
      batch.add_discard(extent.stream_id, extent.offset, extent.length);
    } else {
      const Extent extent = draw_extent(max_length);
      batch.add_borrowed_write(extent.stream_id, extent.offset,
                               draw_payload(random_, extent.length));
    }
  }
  return batch;
}

ReadRequest RequestGenerator::draw_read() {
  ReadRequest request;
  if (random_.draw_boolean(0.05)) {
    request.extents.push_back(random_.draw_element(regions_));
    return request;
  }
  for (std::size_t count = random_.draw_integer(0, 3); count > 0; --count) {
    request.extents.push_back(draw_extent(kTypicalMaxExtentBytes));
  }
  return request;
}

// Each insertion moves the rest of its leaf, so the batch needs several segment transactions.
void RequestGenerator::add_descending_writes(WriteBatch& batch) {
  const Extent& region = regions_.back();
  batch.add_discard(region.stream_id, region.offset, kDescendingPageCount * kPageSize);
  for (std::size_t page_index = kDescendingPageCount; page_index-- > 0;) {
    batch.add_borrowed_write(region.stream_id, region.offset + page_index * kPageSize,
                             draw_payload(random_, 8));
  }
}

Extent RequestGenerator::draw_extent(std::uint64_t max_length) {
  const Extent& region =
      regions_[random_.draw_integer(has_padding_region_ ? 1 : 0, regions_.size() - 1)];
  const std::uint64_t unit = random_.draw_boolean(alignment_probability_) ? kPageSize : 1;
  const std::uint64_t offset = random_.draw_index(region.length / unit) * unit;
  max_length = std::min(max_length, region.length - offset) / unit;
  const std::uint64_t length = random_.draw_boolean(0.5) ? random_.draw_integer(0, max_length)
                                                         : random_.draw_log_uniform(1, max_length);
  return {region.stream_id, region.offset + offset, length * unit};
}

}  // namespace ramvol::sim
