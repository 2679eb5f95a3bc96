#include "mount/reader/page_invalidator.h"

#include "os/thread_status.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kMaxInvalidatedPagesPerBatch = 4096;

}  // namespace

void PageInvalidator::remove_pages(const Extent& range) {
  for (PagesByInode* files : {&filled_pages_, &expired_pages_}) {
    if (const auto file = files->find(range.stream_id); file != files->end()) {
      file->second.remove_range(get_touched_pages(range.offset, range.length));
    }
  }
}

void PageInvalidator::add_pages(const Extent& range) {
  if (range.offset < kMaxFileBytes) {
    filled_pages_[range.stream_id].add_range(get_touched_pages(range.offset, range.length));
  }
}

void PageInvalidator::drop_pages() {
  drop_pages([](InodeId /*inode_id*/) { return true; });
}

void PageInvalidator::drop_pages(absl::FunctionRef<bool(InodeId)> predicate) {
  absl::erase_if(filled_pages_, [&](const auto& entry) {
    const auto& [inode_id, pages] = entry;
    if (!predicate(inode_id)) {
      return false;
    }
    for (const auto& [end_page, start] : pages.get_ranges()) {
      expired_pages_[inode_id].add_range({start.first, end_page});
    }
    return true;
  });
  if (is_idle()) {
    start_batch();
  }
}

void PageInvalidator::start_batch() {
  batch_.clear();
  for (std::uint64_t free_count = kMaxInvalidatedPagesPerBatch;
       free_count > 0 && !expired_pages_.empty();) {
    auto& [inode_id, pages] = *expired_pages_.begin();
    const PageRange range = pages.find_next_range(0);
    const std::uint64_t count = std::min(range.end - range.first, free_count);
    if (count == 0) {
      expired_pages_.erase(expired_pages_.begin());
      continue;
    }
    batch_.push_back({inode_id, range.first * kPageSize, count * kPageSize});
    pages.remove_range({range.first, range.first + count});
    free_count -= count;
  }
  if (batch_.empty()) {
    return;
  }
  ++batch_count_;
  thread_->submit_task(
      [this] {
        for (const Extent& range : batch_) {
          // Fails only if the kernel has dropped the inode or the mount.
          std::ignore = session_.invalidate_pages(range);
        }
        return 0;
      },
      [this](int /*error*/) { start_batch(); });
}

bool PageInvalidator::is_dropping(const Extent& range) const {
  const auto overlaps_range = [&](const Extent& other) {
    return other.stream_id == range.stream_id && other.offset < range.offset + range.length &&
           range.offset < other.offset + other.length;
  };
  return std::ranges::any_of(batch_, overlaps_range);
}

bool PageInvalidator::is_blocked_by(const Extent& range) const {
  return is_dropping(range) && is_thread_blocked(thread_->get_thread_id());
}

}  // namespace ramvol
