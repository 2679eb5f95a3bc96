#include "fs/page_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace ramvol {
namespace {

TEST(PageSet, MatchesBitmap) {
  constexpr std::uint64_t kPageCount = 64;
  std::mt19937_64 random(1);
  const auto generate_range = [&] {
    const std::uint64_t first = random() % kPageCount;
    return PageRange{first, std::min(kPageCount, first + 1 + random() % 12)};
  };
  PageSet pages;
  std::array<bool, kPageCount> bitmap{};
  for (int step = 0; step < 20'000; ++step) {
    const PageRange range = generate_range();
    const bool is_addition = random() % 2 == 0;
    is_addition ? pages.add_range(range) : pages.remove_range(range);
    std::fill(bitmap.data() + range.first, bitmap.data() + range.end, is_addition);

    const PageRange query = generate_range();
    ASSERT_EQ(pages.count_present(query),
              std::count(bitmap.data() + query.first, bitmap.data() + query.end, true));
    ASSERT_EQ(pages.get_page_count(), std::ranges::count(bitmap, true));
    std::size_t run_count = 0;
    for (std::size_t page = 0; page < kPageCount; ++page) {
      run_count += bitmap[page] && (page == 0 || !bitmap[page - 1]) ? 1 : 0;
    }
    ASSERT_EQ(pages.get_ranges().size(), run_count);
  }
}

}  // namespace
}  // namespace ramvol
