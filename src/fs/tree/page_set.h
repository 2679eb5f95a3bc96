// The pages that a file occupies, and the volume that stores each of them.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"
#include "ramvol/volume_io.h"

namespace ramvol {

struct PageRange {
  std::uint64_t first = 0;
  std::uint64_t end = 0;  // Exclusive.
};

constexpr std::uint64_t count_pages(std::uint64_t byte_count) {
  return divide_rounding_up(byte_count, kPageSize);
}

// Returns the pages that the bytes [offset, offset + length) touch.
constexpr PageRange get_touched_pages(std::uint64_t offset, std::uint64_t length) {
  return {offset / kPageSize, count_pages(offset + length)};
}

// 0 is the volume itself, 1 the parent of a clone, 2 the parent of that, and so on.
using LayerDepth = std::uint32_t;
inline constexpr LayerDepth kOwnDepth = 0;

struct StoredRange : PageRange {
  LayerDepth depth = kOwnDepth;
};

class PageSet {
 public:
  // Maps the end of each range to it. Ranges are not empty, and adjacent ones differ in depth.
  struct RangeStart {
    std::uint32_t first;  // A file has at most 2^31 pages.
    LayerDepth depth;
  };
  using Ranges = absl::btree_map<std::uint64_t, RangeStart>;

  // Adds the pages of `range` that are missing. The others keep their depth.
  void add_range(PageRange range, LayerDepth depth = kOwnDepth);
  void remove_range(PageRange range);

  // Calls visit(StoredRange) for each part of `range` that is in the set, in order.
  template <typename Visit>
  void visit_ranges(PageRange range, Visit visit) const {
    for (auto iterator = ranges_.upper_bound(range.first);
         iterator != ranges_.end() && iterator->second.first < range.end; ++iterator) {
      visit(StoredRange{{std::max<std::uint64_t>(iterator->second.first, range.first),
                         std::min(iterator->first, range.end)},
                        iterator->second.depth});
    }
  }

  // Return how many pages of `range` are in the set, and how many of those are in a layer.
  [[nodiscard]] std::uint64_t count_present(PageRange range) const;
  [[nodiscard]] std::uint64_t count_inherited(PageRange range) const;
  // Returns the first range that ends after `page`, or an empty range.
  [[nodiscard]] StoredRange find_next_range(std::uint64_t page) const;

  [[nodiscard]] bool contains(std::uint64_t page) const {
    return count_present({page, page + 1}) > 0;
  }
  [[nodiscard]] std::uint64_t get_end_page() const {
    return ranges_.empty() ? 0 : ranges_.rbegin()->first;
  }
  [[nodiscard]] std::uint64_t get_page_count() const { return page_count_; }
  [[nodiscard]] std::uint64_t get_inherited_count() const { return inherited_count_; }
  // Returns how many ranges start at the end of another.
  [[nodiscard]] std::uint64_t get_split_count() const { return split_count_; }
  [[nodiscard]] const Ranges& get_ranges() const { return ranges_; }

 private:
  // No page of `range` may be in the set.
  void insert_range(StoredRange range);
  // Returns how many ranges end at the start of `range` or start at its end.
  [[nodiscard]] std::uint32_t count_neighbors(PageRange range) const;

  Ranges ranges_;
  std::uint32_t page_count_ = 0;
  std::uint32_t inherited_count_ = 0;
  std::uint32_t split_count_ = 0;
};

}  // namespace ramvol
