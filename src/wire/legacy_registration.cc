#include "wire/legacy_registration.h"

#include <algorithm>

namespace ramvol {
namespace {

// Joins each range to its predecessor if their distance is at most `max_distance`, until only
// `min_count` ranges are left. `ranges` is sorted by first_id.
StreamRanges join_ranges(const std::vector<StreamRange>& ranges, std::uint64_t max_distance,
                         std::size_t min_count) {
  StreamRanges result;
  std::size_t count = ranges.size();
  for (const StreamRange& range : ranges) {
    if (result.empty() || count <= min_count ||
        range.first_id - std::min(range.first_id, result.back().last_id) > max_distance) {
      result.push_back(range);
    } else {
      result.back().last_id = std::max(result.back().last_id, range.last_id);
      --count;
    }
  }
  return result;
}

}  // namespace

StreamRanges merge_ranges(std::vector<StreamRange> ranges, std::size_t max_count) {
  std::ranges::sort(ranges, {}, &StreamRange::first_id);
  ranges = join_ranges(ranges, /*max_distance=*/1, /*min_count=*/0);
  if (ranges.size() <= max_count) {
    return ranges;
  }
  std::vector<std::uint64_t> distances;
  for (std::size_t index = 1; index < ranges.size(); ++index) {
    distances.push_back(ranges[index].first_id - ranges[index - 1].last_id);
  }
  std::ranges::sort(distances);
  return join_ranges(ranges, distances[ranges.size() - max_count - 1], max_count);
}

bool contains_stream(const StreamRanges& ranges, std::uint64_t stream_id) {
  const auto range = std::ranges::lower_bound(ranges, stream_id, {}, &StreamRange::last_id);
  return range != ranges.end() && range->first_id <= stream_id;
}

std::optional<StreamRanges> decode_ranges(Bytes bytes, std::size_t max_count) {
  if (bytes.size() % sizeof(StreamRange) != 0 || bytes.size() > max_count * sizeof(StreamRange)) {
    return std::nullopt;
  }
  StreamRanges ranges;
  ranges.reserve(bytes.size() / sizeof(StreamRange));
  while (const auto range = consume_record<StreamRange>(bytes)) {
    if (range->first_id > range->last_id ||
        (!ranges.empty() && range->first_id <= ranges.back().last_id)) {
      return std::nullopt;
    }
    ranges.push_back(*range);
  }
  return ranges;
}

std::vector<std::byte> encode_stream_list(const RegisteredStreams& streams) {
  std::vector<std::byte> bytes;
  const StreamListHeader header{streams.max_report_age, streams.pinned_ranges.size(),
                                streams.is_incomplete ? 1U : 0U};
  for (const Bytes part :
       {get_record_bytes(header), std::as_bytes(std::span(streams.pinned_ranges)),
        std::as_bytes(std::span(streams.all_ranges))}) {
    std::ranges::copy(part, std::back_inserter(bytes));
  }
  return bytes;
}

std::optional<RegisteredStreams> decode_stream_list(Bytes bytes) {
  const auto header = consume_record<StreamListHeader>(bytes);
  if (!header || header->pinned_range_count > bytes.size() / sizeof(StreamRange)) {
    return std::nullopt;
  }
  const std::size_t pinned_bytes = header->pinned_range_count * sizeof(StreamRange);
  auto pinned_ranges = decode_ranges(bytes.first(pinned_bytes), kMaxListedRangeCount);
  auto all_ranges = decode_ranges(bytes.subspan(pinned_bytes), kMaxListedRangeCount);
  if (!pinned_ranges || !all_ranges) {
    return std::nullopt;
  }
  return RegisteredStreams{std::move(*all_ranges), std::move(*pinned_ranges),
                           header->max_report_age, header->is_incomplete != 0};
}

}  // namespace ramvol
