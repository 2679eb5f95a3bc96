#include "mount/kernel_workarounds/refused_writes.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "fuse/kernel_behavior.h"
#include "fuse/notifications.h"
#include "mount/writer/writer_mount.h"

namespace ramvol {

// The write keeps a partly filled last page locked until its reply, unless that page is up to date.
// Then nothing reads the page, and dropping it would deadlock.
void RefusedWrites::drop_pages(const Extent& range, std::uint64_t refused_offset,
                               bool may_have_last_page, HelperThread::Completion completion) {
  const std::uint64_t page_bytes = getpagesize();
  const std::uint64_t end = range.offset + range.length;
  const std::uint64_t last_page_offset = (end - 1) / page_bytes * page_bytes;
  const auto queue_drop = [=, this, completion = std::move(completion)](int residency_error) {
    if (residency_error != 0 && residency_error != ENODATA) {
      completion(residency_error);
      return;
    }
    const std::uint64_t drop_end =
        residency_error == 0 ? end : std::max(last_page_offset, refused_offset);
    drop_range({range.stream_id, refused_offset, drop_end - refused_offset}, completion);
  };
  if (last_page_offset >= range.offset && end % page_bytes == 0) {
    queue_drop(0);
  } else if (may_have_last_page) {
    check_cached_page(range.stream_id, last_page_offset, queue_drop);
  } else {
    queue_drop(ENODATA);
  }
}

void RefusedWrites::check_cached_page(InodeId inode_id, std::uint64_t offset,
                                      const HelperThread::Completion& completion) {
  if (!retrieves_only_current_pages()) {
    probes_.submit_task(
        [=](InodeProbe& probe) { return probe.check_cached_page(inode_id, offset); }, completion);
    return;
  }
  session_.retrieve_bytes({inode_id, offset, 1},
                          [=](Bytes first_byte) { completion(first_byte.empty() ? ENODATA : 0); });
}

void RefusedWrites::drop_range(const Extent& range, const HelperThread::Completion& completion) {
  if (is_stopped_) {
    completion(ENOTCONN);
    return;
  }
  drops_.push_back({range, completion});
  loop_.request_poll();
}

void RefusedWrites::zero_range(const Extent& range, const HelperThread::Completion& completion) {
  drop_range(range, completion);
  if (!is_stopped_) {
    drops_.back().keeps_pages = true;
  }
}

void RefusedWrites::complete_first_drop(int error) {
  const HelperThread::Completion completion = std::move(drops_.front().completion);
  drops_.pop_front();
  completion(error);
}

void RefusedWrites::poll() {
  thread_->poll();
  while (!drops_.empty() && thread_->is_idle()) {
    const Drop& drop = drops_.front();
    if (session_.is_unmounted() || drop.range.length == 0) {
      complete_first_drop(0);
    } else {
      session_.start_abort_watchdog(loop_);
      thread_->submit_task(
          [range = drop.range, keeps_pages = drop.keeps_pages](int device) {
            return keeps_pages ? store_cached_bytes(device, range.stream_id, range.offset,
                                                    std::vector<std::byte>(range.length))
                               : invalidate_cached_pages(device, range);
          },
          [this](int error) { complete_first_drop(error); });
    }
  }
}

void drop_refused_pages(WriterMount& mount, const Extent& range,
                        const FileResult<FileStatus>& status,
                        const std::function<void(std::uint64_t accepted_bytes)>& callback) {
  const InodeId inode_id = range.stream_id;
  const std::uint64_t end = range.offset + range.length;
  const std::uint64_t accepted_end =
      status ? mount.file_system->find_refused_offset(inode_id).value_or(end) : range.offset;
  if (accepted_end == end) {
    callback(range.length);
    return;
  }
  const std::uint64_t size =
      mount.file_system->get_known_status(inode_id).value_or(FileStatus()).size;
  const bool may_have_last_page =
      (end - 1) / getpagesize() * getpagesize() < size &&
      (mount.kernel_inodes.get_inode(inode_id).filled_pages.contains((end - 1) / kPageSize) ||
       mount.killed_writes->needs_repair(inode_id));
  mount.refused_writes->drop_pages(range, accepted_end, may_have_last_page, [=, &mount](int error) {
    mount.file_system->end_refusal(inode_id, mount.refuses_reads ? 0 : error);
    callback(accepted_end - range.offset);
  });
}

}  // namespace ramvol
