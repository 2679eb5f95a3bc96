#include "fs/tree/page_set.h"

namespace ramvol {

static_assert(count_pages(kMaxStreamBytes) <= UINT32_MAX);

std::uint32_t PageSet::count_neighbors(PageRange range) const {
  return (ranges_.contains(range.first) ? 1 : 0) + (contains(range.end) ? 1 : 0);
}

void PageSet::insert_range(StoredRange range) {
  const auto page_count = static_cast<std::uint32_t>(range.end - range.first);
  page_count_ += page_count;
  inherited_count_ += range.depth == kOwnDepth ? 0 : page_count;
  split_count_ += count_neighbors(range);
  RangeStart start{static_cast<std::uint32_t>(range.first), range.depth};
  auto next = ranges_.lower_bound(range.first);
  if (next != ranges_.end() && next->first == range.first) {
    if (next->second.depth == range.depth) {
      start = next->second;
      next = ranges_.erase(next);
      --split_count_;
    } else {
      ++next;
    }
  }
  if (next != ranges_.end() && next->second.first == range.end &&
      next->second.depth == range.depth) {
    next->second = start;
    --split_count_;
  } else {
    ranges_.emplace_hint(next, range.end, start);
  }
}

void PageSet::add_range(PageRange range, LayerDepth depth) {
  while (range.first < range.end) {
    const PageRange next = find_next_range(range.first);
    const std::uint64_t gap_end = next.end == 0 ? range.end : std::min(next.first, range.end);
    if (range.first < gap_end) {
      insert_range({{range.first, gap_end}, depth});
    }
    range.first = next.end == 0 ? range.end : next.end;
  }
}

void PageSet::remove_range(PageRange range) {
  for (StoredRange found = find_next_range(range.first); found.end != 0 && found.first < range.end;
       found = find_next_range(range.first)) {
    ranges_.erase(found.end);
    split_count_ -= count_neighbors(found);
    const auto page_count = static_cast<std::uint32_t>(found.end - found.first);
    page_count_ -= page_count;
    inherited_count_ -= found.depth == kOwnDepth ? 0 : page_count;
    if (found.first < range.first) {
      insert_range({{found.first, range.first}, found.depth});
    }
    if (found.end > range.end) {
      insert_range({{range.end, found.end}, found.depth});
    }
  }
}

std::uint64_t PageSet::count_present(PageRange range) const {
  std::uint64_t count = 0;
  visit_ranges(range, [&](const StoredRange& part) { count += part.end - part.first; });
  return count;
}

std::uint64_t PageSet::count_inherited(PageRange range) const {
  std::uint64_t count = 0;
  if (inherited_count_ > 0) {
    visit_ranges(range, [&](const StoredRange& part) {
      count += part.depth == kOwnDepth ? 0 : part.end - part.first;
    });
  }
  return count;
}

StoredRange PageSet::find_next_range(std::uint64_t page) const {
  const auto iterator = ranges_.upper_bound(page);
  return iterator == ranges_.end()
             ? StoredRange{}
             : StoredRange{{iterator->second.first, iterator->first}, iterator->second.depth};
}

}  // namespace ramvol
