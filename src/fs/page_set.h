// The pages that a file occupies.
#pragma once

#include <absl/container/btree_map.h>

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

class PageSet {
 public:
  // Maps the end of each range to its first page. Ranges are neither empty nor adjacent.
  using Ranges = absl::btree_map<std::uint64_t, std::uint64_t>;

  // `range` must not be empty.
  void add_range(PageRange range);
  void remove_range(PageRange range);

  // Returns how many pages of `range` are in the set.
  [[nodiscard]] std::uint64_t count_present(PageRange range) const;
  // Returns the first range that ends after `page`, or an empty range.
  [[nodiscard]] PageRange find_next_range(std::uint64_t page) const;

  [[nodiscard]] bool contains(std::uint64_t page) const {
    return count_present({page, page + 1}) > 0;
  }
  [[nodiscard]] std::uint64_t get_end_page() const {
    return ranges_.empty() ? 0 : ranges_.rbegin()->first;
  }
  [[nodiscard]] std::uint64_t get_page_count() const { return page_count_; }
  [[nodiscard]] const Ranges& get_ranges() const { return ranges_; }

 private:
  Ranges ranges_;
  std::uint64_t page_count_ = 0;
};

}  // namespace ramvol
