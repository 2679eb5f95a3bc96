#include "mount/private/page_cache_guard.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace ramvol {

FileResult<std::unique_ptr<PageCacheGuard>> PageCacheGuard::create(EventLoop& loop,
                                                                   FuseSession& session,
                                                                   FileSystem& file_system,
                                                                   PrivateInodes& inodes) {
  Threads threads;
  for (std::unique_ptr<HelperThread>& thread : threads) {
    FileResult<std::unique_ptr<HelperThread>> started = HelperThread::start_notifier(loop);
    RAMVOL_RETURN_IF_ERROR(started);
    thread = std::move(*started);
  }
  return std::unique_ptr<PageCacheGuard>(
      new PageCacheGuard(loop, session, file_system, inodes, std::move(threads)));
}

PageCacheGuard::PageCacheGuard(EventLoop& loop, FuseSession& session, FileSystem& file_system,
                               PrivateInodes& inodes, Threads threads)
    : session_(session),
      file_system_(file_system),
      inodes_(inodes),
      killed_write_notifier_(loop, session, std::move(threads[0])),
      change_notifier_(loop, session, std::move(threads[1])),
      size_notifier_(loop, session, std::move(threads[2])) {}

std::uint64_t PageCacheGuard::get_file_size(InodeId inode_id) const {
  return file_system_.get_known_status(inode_id).value_or(FileStatus()).size;
}

// A length of 0 would stand for the whole file.
void PageCacheGuard::drop_pages(const Extent& range, const HelperThread::Completion& completion) {
  if (range.length == 0) {
    completion(0);
  } else {
    change_notifier_.submit_task([=, this] { return session_.invalidate_pages(range); },
                                 completion);
  }
}

Time PageCacheGuard::poll() {
  return std::min({killed_write_notifier_.poll(), change_notifier_.poll(), size_notifier_.poll()});
}

bool PageCacheGuard::stop() {
  return std::ranges::min(
      {killed_write_notifier_.stop(), change_notifier_.stop(), size_notifier_.stop()});
}

}  // namespace ramvol
