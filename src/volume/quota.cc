#include "volume/quota.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

namespace ramvol {

std::uint64_t count_pages_after(PageIndex& index, const BatchView& batch) {
  std::set<PageKey> written_keys;  // Those that no later discard of the batch covers.
  std::vector<std::pair<PageKey, PageKey>> replaced_ranges;
  for (std::size_t position = 0; position < batch.get_operation_count(); ++position) {
    const auto [extent, is_discard] = batch.get_operation(position);
    const PageKey first_key{extent.stream_id, extent.offset / kPageSize};
    const PageKey end_key = first_key.advance(count_pieces(extent));
    replaced_ranges.emplace_back(first_key, end_key);
    if (is_discard) {
      written_keys.erase(written_keys.lower_bound(first_key), written_keys.lower_bound(end_key));
    } else {
      visit_pieces(extent, [&](const Piece& piece) { written_keys.insert(piece.key); });
    }
  }
  std::ranges::sort(replaced_ranges);
  std::uint64_t replaced_count = 0;
  PageKey counted_end_key = kFirstPageKey;
  for (const auto& range : replaced_ranges) {
    index.scan_entries(std::max(range.first, counted_end_key), [&](const IndexEntry& entry) {
      const bool is_inside = entry.get_key() < range.second;
      replaced_count += is_inside ? 1 : 0;
      return is_inside;
    });
    counted_end_key = std::max(counted_end_key, range.second);
  }
  return index.get_page_count() - replaced_count + written_keys.size();
}

}  // namespace ramvol
