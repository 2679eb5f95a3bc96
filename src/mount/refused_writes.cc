#include "mount/refused_writes.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

namespace ramvol {

// The write keeps a partly filled last page locked until its reply, unless that page is up to date.
// Then nothing reads the page, and dropping it would deadlock.
void RefusedWrites::drop_pages(const Extent& range, std::uint64_t refused_offset,
                               HelperThread::Completion completion) {
  if (is_stopped_) {
    completion(ENOTCONN);
    return;
  }
  const std::uint64_t page_bytes = getpagesize();
  const std::uint64_t end = range.offset + range.length;
  Drop& drop = drops_.emplace_back(Drop{{range.stream_id, refused_offset, end - refused_offset},
                                        std::move(completion),
                                        (end - 1) / page_bytes * page_bytes});
  drop.awaits_last_page =
      (drop.last_page_offset < range.offset || end % page_bytes != 0) &&
      session_.retrieve_byte(range.stream_id, drop.last_page_offset, /*cookie=*/&drop);
  loop_.request_poll();
}

void RefusedWrites::handle_retrieved_page(fuse_req_t handle, void* cookie, fuse_ino_t /*inode_id*/,
                                          off_t /*offset*/, fuse_bufvec* data) {
  Drop& drop = *static_cast<Drop*>(cookie);
  drop.awaits_last_page = false;
  if (fuse_buf_size(data) == 0) {
    drop.range.length = drop.last_page_offset - std::min(drop.last_page_offset, drop.range.offset);
  }
  fuse_reply_none(handle);
}

void RefusedWrites::complete_first_drop(int error) {
  const HelperThread::Completion completion = std::move(drops_.front().completion);
  drops_.pop_front();
  completion(error);
}

void RefusedWrites::poll() {
  if (thread_) {
    thread_->poll();
  }
  while (!drops_.empty() && (!thread_ || thread_->is_idle())) {
    const Drop& drop = drops_.front();
    if (session_.is_unmounted() || drop.range.length == 0) {
      complete_first_drop(0);
    } else if (drop.awaits_last_page) {
      return;
    } else if (thread_) {
      thread_->submit_task([this, range = drop.range] { return session_.invalidate_pages(range); },
                           [this](int error) { complete_first_drop(error); });
    } else if (FileResult<std::unique_ptr<HelperThread>> thread =
                   HelperThread::start(loop_, {session_.get_descriptor()})) {
      thread_ = std::move(*thread);
    } else {
      complete_first_drop(thread.error());
    }
  }
}

}  // namespace ramvol
