#include "fs/writer/contents_cache.h"

#include <algorithm>

namespace ramvol {
namespace {

std::size_t get_charged_bytes(const StreamBuffer& buffer) {
  constexpr std::size_t kOverheadBytes = 192;  // With two slices.
  return buffer.data.capacity() + kOverheadBytes;
}

// Returns the first slice that ends after the start of `range`, possibly of a later stream.
auto find_first_slice(auto& slices, const Extent& range) {
  auto slice = slices.upper_bound({range.stream_id, range.offset});
  if (slice != slices.begin()) {
    if (const auto previous = std::prev(slice);
        previous->first.first == range.stream_id && previous->second.end > range.offset) {
      return previous;
    }
  }
  return slice;
}

}  // namespace

void ContentsCache::add_buffer(std::shared_ptr<const StreamBuffer> buffer, std::uint64_t sequence) {
  pinned_buffers_.push_back({std::move(buffer), sequence});
}

void ContentsCache::map_range(const Extent& range, const StreamBuffer& buffer) {
  const Key first_key{range.stream_id, range.offset};
  const Key end_key{range.stream_id, range.offset + range.length};
  auto slice = find_first_slice(slices_, range);
  Slice remainder{};  // Of the last overlapped slice.
  while (slice != slices_.end() && slice->first < end_key) {
    remainder = slice->second;
    if (slice->first < first_key) {
      slice++->second.end = range.offset;
    } else {
      slice = slices_.erase(slice);
    }
  }
  if (remainder.end > end_key.second) {
    slice = slices_.emplace_hint(slice, end_key, remainder);
  }
  if (slice != slices_.begin()) {
    if (Slice& previous = std::prev(slice)->second;
        previous.buffer == &buffer && previous.end == range.offset) {
      previous.end = end_key.second;
      return;
    }
  }
  slices_.emplace_hint(slice, first_key, Slice{end_key.second, &buffer});
}

void ContentsCache::fill_gaps(std::shared_ptr<const StreamBuffer> buffer) {
  for (const Extent& gap : copy_data(buffer->extent, {})) {
    map_range(gap, *buffer);
  }
  add_evictable_buffer(std::move(buffer));
}

void ContentsCache::evict_buffers(std::uint64_t acknowledged_sequence) {
  while (!pinned_buffers_.empty() && pinned_buffers_.front().sequence <= acknowledged_sequence) {
    add_evictable_buffer(std::move(pinned_buffers_.front().buffer));
    pinned_buffers_.pop_front();
  }
}

void ContentsCache::add_evictable_buffer(std::shared_ptr<const StreamBuffer> buffer) {
  evictable_bytes_ += get_charged_bytes(*buffer);
  evictable_buffers_.push_back(std::move(buffer));
  while (evictable_bytes_ > capacity_bytes_) {
    const StreamBuffer& oldest = *evictable_buffers_.front();
    const Key end_key{oldest.extent.stream_id, oldest.get_end()};
    auto slice = find_first_slice(slices_, oldest.extent);
    while (slice != slices_.end() && slice->first < end_key) {
      slice = slice->second.buffer == &oldest ? slices_.erase(slice) : std::next(slice);
    }
    evictable_bytes_ -= get_charged_bytes(oldest);
    evictable_buffers_.pop_front();
  }
}

ContentsCache::Gaps ContentsCache::copy_data(const Extent& range,
                                             std::span<std::byte> output) const {
  const Key end_key{range.stream_id, range.offset + range.length};
  Gaps gaps;
  std::uint64_t offset = range.offset;
  const auto skip_to = [&](std::uint64_t next_offset) {
    if (offset < next_offset) {
      gaps.push_back({range.stream_id, offset, next_offset - offset});
      offset = next_offset;
    }
  };
  for (auto slice = find_first_slice(slices_, range);
       slice != slices_.end() && slice->first < end_key; ++slice) {
    skip_to(slice->first.second);
    const auto& [extent, data] = *slice->second.buffer;
    const std::uint64_t end = std::min(slice->second.end, end_key.second);
    if (!output.empty() && !data.empty()) {
      copy_bytes(Bytes(data).subspan(offset - extent.offset, end - offset),
                 &output[offset - range.offset]);
    }
    offset = end;
  }
  skip_to(end_key.second);
  return gaps;
}

}  // namespace ramvol
