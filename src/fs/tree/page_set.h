// The pages that a file occupies, and the volume that stores each of them.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <memory>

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

// Most files have one range, which takes no allocation.
class PageSet {
 public:
  struct RangeStart {
    std::uint32_t first = 0;  // A file has at most 2^31 pages.
    LayerDepth depth = kOwnDepth;
  };
  // The end of each range, and its start. Ranges are not empty, and adjacent ones differ in depth.
  using RangeList = absl::InlinedVector<std::pair<std::uint64_t, RangeStart>, 1>;

  PageSet() = default;
  PageSet(const PageSet& other) { *this = other; }
  PageSet(PageSet&& other) noexcept = default;
  PageSet& operator=(const PageSet& other);
  PageSet& operator=(PageSet&& other) noexcept = default;

  // Adds the pages of `range` that are missing. The others keep their depth.
  void add_range(PageRange range, LayerDepth depth = kOwnDepth);
  void remove_range(PageRange range);

  // Calls visit(StoredRange) for each part of `range` that is in the set, in order.
  template <typename Visit>
  void visit_ranges(PageRange range, Visit visit) const {
    const auto visit_part = [&](std::uint64_t end, RangeStart start) {
      visit(
          StoredRange{{std::max<std::uint64_t>(start.first, range.first), std::min(end, range.end)},
                      start.depth});
    };
    if (table_) {
      for (auto iterator = table_->ranges.upper_bound(range.first);
           iterator != table_->ranges.end() && iterator->second.first < range.end; ++iterator) {
        visit_part(iterator->first, iterator->second);
      }
    } else if (get_end_page() > range.first && only_start_.first < range.end) {
      visit_part(get_end_page(), only_start_);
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
    return table_ ? table_->ranges.rbegin()->first : std::uint64_t{only_start_.first} + page_count_;
  }
  [[nodiscard]] std::uint64_t get_page_count() const { return page_count_; }
  [[nodiscard]] std::uint64_t get_inherited_count() const { return inherited_count_; }
  // Returns how many ranges start at the end of another.
  [[nodiscard]] std::uint64_t get_split_count() const { return table_ ? table_->split_count : 0; }
  [[nodiscard]] std::uint64_t get_range_count() const {
    return table_ ? table_->ranges.size() : std::min(page_count_, 1U);
  }
  // Returns a copy.
  [[nodiscard]] RangeList get_ranges() const;

 private:
  struct Table {
    absl::btree_map<std::uint64_t, RangeStart> ranges;  // By their ends.
    std::uint32_t split_count = 0;
  };

  // A change in the table begins with the first of these, and ends with the second.
  void expand_table();
  void collapse_table();
  // No page of `range` may be in the set.
  void insert_range(StoredRange range);
  // Returns how many ranges end at the start of `range` or start at its end.
  [[nodiscard]] std::uint32_t count_neighbors(PageRange range) const;

  std::unique_ptr<Table> table_;  // Null unless there are several ranges.
  RangeStart only_start_;         // Without a table. Its first page is 0 in an empty set.
  std::uint32_t page_count_ = 0;
  std::uint32_t inherited_count_ = 0;
};

}  // namespace ramvol
