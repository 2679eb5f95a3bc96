#include "fs/tree/page_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace ramvol {
namespace {

TEST(PageSet, MatchesArrayOfDepths) {
  constexpr std::uint64_t kPageCount = 64;
  std::mt19937_64 random(1);
  const auto generate_range = [&] {
    const std::uint64_t first = random() % kPageCount;
    return PageRange{first, std::min(kPageCount, first + 1 + random() % 12)};
  };
  PageSet pages;
  std::array<std::optional<LayerDepth>, kPageCount> depths{};
  for (int step = 0; step < 40'000; ++step) {
    if (step >= 20'000 &&
        random() % 20 == 0) {  // A set with at most one range has another representation.
      pages.remove_range({0, kPageCount});
      depths = {};
    }
    const PageRange range = generate_range();
    const bool is_addition = random() % 2 == 0;
    const auto depth = static_cast<LayerDepth>(random() % 3);
    is_addition ? pages.add_range(range, depth) : pages.remove_range(range);
    for (std::uint64_t page = range.first; page < range.end; ++page) {
      depths[page] = is_addition ? std::optional(depths[page].value_or(depth)) : std::nullopt;
    }

    const auto count_from_depth = [&](PageRange query, LayerDepth min_depth) {
      return std::count_if(depths.data() + query.first, depths.data() + query.end,
                           [&](const auto& page_depth) { return page_depth >= min_depth; });
    };
    const PageRange query = generate_range();
    ASSERT_EQ(pages.count_present(query), count_from_depth(query, 0));
    ASSERT_EQ(pages.count_inherited(query), count_from_depth(query, 1));
    ASSERT_EQ(pages.get_page_count(), count_from_depth({0, kPageCount}, 0));
    ASSERT_EQ(pages.get_inherited_count(), count_from_depth({0, kPageCount}, 1));
    std::size_t run_count = 0;
    std::size_t split_count = 0;
    for (std::size_t page = 0; page < kPageCount; ++page) {
      run_count += depths[page] && (page == 0 || depths[page - 1] != depths[page]) ? 1 : 0;
      split_count +=
          page > 0 && depths[page - 1] && depths[page] && depths[page - 1] != depths[page] ? 1 : 0;
      ASSERT_TRUE(!depths[page] || pages.find_next_range(page).depth == depths[page]);
    }
    ASSERT_EQ(pages.get_ranges().size(), run_count);
    ASSERT_EQ(PageSet(pages).get_range_count(), run_count);
    ASSERT_EQ(pages.get_split_count(), split_count);
  }
}

}  // namespace
}  // namespace ramvol
