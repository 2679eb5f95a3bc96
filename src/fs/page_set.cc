#include "fs/page_set.h"

#include <algorithm>

namespace ramvol {

void PageSet::add_range(PageRange range) {
  auto iterator = ranges_.lower_bound(range.first);
  while (iterator != ranges_.end() && iterator->second <= range.end) {
    const auto [end, first] = *iterator;
    range = {std::min(range.first, first), std::max(range.end, end)};
    page_count_ -= end - first;
    iterator = ranges_.erase(iterator);
  }
  ranges_.emplace(range.end, range.first);
  page_count_ += range.end - range.first;
}

void PageSet::remove_range(PageRange range) {
  for (PageRange found = find_next_range(range.first); found.end != 0 && found.first < range.end;
       found = find_next_range(range.first)) {
    ranges_.erase(found.end);
    page_count_ -= std::min(found.end, range.end) - std::max(found.first, range.first);
    if (found.first < range.first) {
      ranges_.emplace(range.first, found.first);
    }
    if (found.end > range.end) {
      ranges_.emplace(found.end, range.end);
    }
  }
}

std::uint64_t PageSet::count_present(PageRange range) const {
  std::uint64_t count = 0;
  for (auto iterator = ranges_.upper_bound(range.first);
       iterator != ranges_.end() && iterator->second < range.end; ++iterator) {
    count += std::min(iterator->first, range.end) - std::max(iterator->second, range.first);
  }
  return count;
}

PageRange PageSet::find_next_range(std::uint64_t page) const {
  const auto iterator = ranges_.upper_bound(page);
  return iterator == ranges_.end() ? PageRange{} : PageRange{iterator->second, iterator->first};
}

}  // namespace ramvol
