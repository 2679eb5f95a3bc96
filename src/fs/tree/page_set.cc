#include "fs/tree/page_set.h"

namespace ramvol {

static_assert(count_pages(kMaxStreamBytes) <= UINT32_MAX);

PageSet& PageSet::operator=(const PageSet& other) {
  if (this != &other) {
    table_ = other.table_ ? std::make_unique<Table>(*other.table_) : nullptr;
    only_start_ = other.only_start_;
    page_count_ = other.page_count_;
    inherited_count_ = other.inherited_count_;
  }
  return *this;
}

PageSet::RangeList PageSet::get_ranges() const {
  if (table_) {
    return {table_->ranges.begin(), table_->ranges.end()};
  }
  return RangeList(get_range_count(), {get_end_page(), only_start_});
}

void PageSet::expand_table() {
  if (!table_) {
    const RangeList ranges = get_ranges();
    table_ = std::make_unique<Table>(Table{.ranges = {ranges.begin(), ranges.end()}});
  }
}

void PageSet::collapse_table() {
  if (table_->ranges.size() <= 1) {
    only_start_ = table_->ranges.empty() ? RangeStart() : table_->ranges.begin()->second;
    table_.reset();
  }
}

std::uint32_t PageSet::count_neighbors(PageRange range) const {
  return (table_->ranges.contains(range.first) ? 1 : 0) + (contains(range.end) ? 1 : 0);
}

void PageSet::insert_range(StoredRange range) {
  const auto page_count = static_cast<std::uint32_t>(range.end - range.first);
  page_count_ += page_count;
  inherited_count_ += range.depth == kOwnDepth ? 0 : page_count;
  table_->split_count += count_neighbors(range);
  RangeStart start{static_cast<std::uint32_t>(range.first), range.depth};
  auto next = table_->ranges.lower_bound(range.first);
  if (next != table_->ranges.end() && next->first == range.first) {
    if (next->second.depth == range.depth) {
      start = next->second;
      next = table_->ranges.erase(next);
      --table_->split_count;
    } else {
      ++next;
    }
  }
  if (next != table_->ranges.end() && next->second.first == range.end &&
      next->second.depth == range.depth) {
    next->second = start;
    --table_->split_count;
  } else {
    table_->ranges.emplace_hint(next, range.end, start);
  }
}

void PageSet::add_range(PageRange range, LayerDepth depth) {
  if (range.first >= range.end) {
    return;
  }
  if (page_count_ == 0) {
    only_start_ = {static_cast<std::uint32_t>(range.first), depth};
  }
  if (!table_ && only_start_.depth == depth && only_start_.first <= range.first &&
      range.first <= get_end_page()) {
    page_count_ = std::max(get_end_page(), range.end) - only_start_.first;
    inherited_count_ = depth == kOwnDepth ? 0 : page_count_;
    return;
  }
  expand_table();
  while (range.first < range.end) {
    const PageRange next = find_next_range(range.first);
    const std::uint64_t gap_end = next.end == 0 ? range.end : std::min(next.first, range.end);
    if (range.first < gap_end) {
      insert_range({{range.first, gap_end}, depth});
    }
    range.first = next.end == 0 ? range.end : next.end;
  }
  collapse_table();
}

void PageSet::remove_range(PageRange range) {
  if (!table_ && range.first <= only_start_.first && get_end_page() <= range.end) {
    *this = {};
  }
  if (range.first >= get_end_page()) {
    return;
  }
  expand_table();
  for (StoredRange found = find_next_range(range.first); found.end != 0 && found.first < range.end;
       found = find_next_range(range.first)) {
    table_->ranges.erase(found.end);
    table_->split_count -= count_neighbors(found);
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
  collapse_table();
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
  if (!table_) {
    return page < get_end_page()
               ? StoredRange{{only_start_.first, get_end_page()}, only_start_.depth}
               : StoredRange{};
  }
  const auto iterator = table_->ranges.upper_bound(page);
  return iterator == table_->ranges.end()
             ? StoredRange{}
             : StoredRange{{iterator->second.first, iterator->first}, iterator->second.depth};
}

}  // namespace ramvol
