// The kernel copies the write of an O_RDWR file into its pages before it sends FUSE_WRITE. It keeps
// those bytes if the mount refuses the request, and if a fatal signal withdraws it from the queue.
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "mount/private/page_cache_guard.h"

namespace ramvol {

bool PageCacheGuard::needs_repair(const Extent& range, const FileResult<FileStatus>& status) const {
  return !status || file_system_.find_refused_offset(range.stream_id) ||
         killed_write_drop_counts_.contains(range.stream_id);
}

// The drop after a killed write does not hold the inode's lock. So it can remove a page that a
// later write has filled and not sent yet, which a read then fetches without that write.
void PageCacheGuard::repair_written_pages(const Extent& range, const FileResult<FileStatus>& status,
                                          const FileCallback<std::size_t>& callback) {
  const InodeId inode_id = range.stream_id;
  const std::uint64_t accepted_end =
      status ? file_system_.find_refused_offset(inode_id).value_or(range.offset + range.length)
             : range.offset;
  std::uint64_t first_offset = accepted_end;
  if (const auto entry = killed_write_drop_counts_.find(inode_id);
      entry != killed_write_drop_counts_.end()) {
    first_offset = range.offset;
    if (entry->second == 0) {
      killed_write_drop_counts_.erase(entry);
    }
  }
  drop_written_pages(range, first_offset, [=, this](int error) {
    file_system_.end_refusal(inode_id, error == ENOTCONN ? 0 : error);
    callback(status.map([&](const FileStatus&) { return accepted_end - range.offset; }));
  });
}

// The write keeps a partly filled last page locked until its reply, unless that page is up to date.
// Nothing reads a page that is not, so the reply need not wait for its drop.
void PageCacheGuard::drop_written_pages(const Extent& range, std::uint64_t first_offset,
                                        const HelperThread::Completion& completion) {
  const InodeId inode_id = range.stream_id;
  const std::uint64_t end = range.offset + range.length;
  const std::uint64_t last_offset = std::max(first_offset, round_down_to_page(end - 1));
  drop_pages({inode_id, first_offset, last_offset - first_offset}, [=, this](int error) {
    if (error != 0) {
      completion(error);
      return;
    }
    change_notifier_.submit_blocking_task(
        [=, this] { return session_.invalidate_pages({inode_id, last_offset, end - last_offset}); },
        completion);
  });
}

// The mount knows only that some request is missing, so it repairs every file that is open with
// O_RDWR.
void PageCacheGuard::check_killed_writes() {
  const std::uint64_t withdrawal_count = session_.get_withdrawal_count();
  if (std::exchange(checked_withdrawal_count_, withdrawal_count) == withdrawal_count) {
    return;
  }
  const auto& inode_ids = inodes_.get_read_write_ids();
  total_drop_count_ += inode_ids.size();
  for (const InodeId inode_id : std::vector(inode_ids.begin(), inode_ids.end())) {
    ++killed_write_drop_counts_[inode_id];
    compare_pages(inode_id, /*offset=*/0, std::make_shared<PageSet>());
  }
}

// A direct read goes on to fill the pages that it has pinned in a mapping, also after their drop.
// So the pages that equal the volume stay. A retrieval ends before the first absent page.
void PageCacheGuard::compare_pages(InodeId inode_id, std::uint64_t offset,
                                   const std::shared_ptr<PageSet>& equal_pages) {
  constexpr std::uint64_t kMaxComparedBytes = 128 * kKiB;
  const PageRange pages =
      inodes_.get_inode(inode_id).filled_pages.find_next_range(offset / kPageSize);
  if (pages.end == 0 || session_.is_unmounted()) {
    drop_other_pages(inode_id, *equal_pages);
    return;
  }
  offset = std::max(offset, pages.first * kPageSize);
  session_.retrieve_bytes({inode_id, offset, kMaxComparedBytes}, [=, this](Bytes data) {
    const std::uint64_t page_bytes = getpagesize();
    file_system_.read_file(
        {}, inode_id, offset, round_down_to_page(data.size()),
        [=, this, cached_data = std::vector(data.begin(), data.end())](
            const FileResult<Bytes>& stored_data) {
          for (std::size_t position = 0;
               stored_data && position + page_bytes <= stored_data->size();
               position += page_bytes) {
            if (std::ranges::equal(stored_data->subspan(position, page_bytes),
                                   Bytes(cached_data).subspan(position, page_bytes))) {
              equal_pages->add_range(get_touched_pages(offset + position, page_bytes));
            }
          }
          compare_pages(inode_id,
                        offset + std::max(round_up_to_page(cached_data.size()), page_bytes),
                        equal_pages);
        });
  });
}

// A dirty page is written back first, with the killed bytes, which is as consistent.
void PageCacheGuard::drop_other_pages(InodeId inode_id, const PageSet& kept_pages) {
  PageSet dropped_pages;
  dropped_pages.add_range({0, count_pages(kMaxFileBytes)});
  kept_pages.visit_ranges({0, count_pages(kMaxFileBytes)},
                          [&](const PageRange& pages) { dropped_pages.remove_range(pages); });
  killed_write_notifier_.submit_task(
      [=, this] {
        dropped_pages.visit_ranges({0, count_pages(kMaxFileBytes)}, [&](const PageRange& pages) {
          std::ignore = session_.invalidate_pages(
              {inode_id, pages.first * kPageSize, (pages.end - pages.first) * kPageSize});
        });
        return 0;
      },
      [=, this](int /*error*/) {
        if (--killed_write_drop_counts_.at(inode_id) == 0 &&
            !inodes_.get_read_write_ids().contains(inode_id)) {
          killed_write_drop_counts_.erase(inode_id);
        }
        if (--total_drop_count_ == 0) {
          for (const Handler& handler : std::exchange(killed_write_handlers_, {})) {
            handler();
          }
        }
      });
}

void PageCacheGuard::await_killed_writes(const Handler& handler) {
  check_killed_writes();
  total_drop_count_ == 0 ? handler() : killed_write_handlers_.push_back(handler);
}

}  // namespace ramvol
