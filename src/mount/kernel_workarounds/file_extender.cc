#include "mount/kernel_workarounds/file_extender.h"

#include <unistd.h>

#include "fuse/notifications.h"
#include "mount/writer/writer_mount.h"
#include "os/thread_status.h"

namespace ramvol {
namespace {

constexpr Duration kNotificationPollInterval = 2ms;

}  // namespace

bool FileExtender::has_cached_tail(InodeId inode_id, std::uint64_t size) const {
  return size % getpagesize() != 0 &&
         mount_.kernel_inodes.get_inode(inode_id).filled_pages.contains(size / kPageSize);
}

// A later store is concurrent with the truncation, so it may count as one within the new size. The
// truncation does not hold the inode's lock yet, unless it asks again to remove capabilities.
void FileExtender::check_tail(InodeId inode_id, pid_t thread_id, std::uint64_t new_size,
                              const std::function<void()>& handler) {
  inspect_tail(inode_id, thread_id, [=, this] {
    const auto check = tail_checks_.find(thread_id);
    if (check == tail_checks_.end() || !check->second.has_data ||
        new_size <= mount_.file_system->get_known_status(inode_id).value_or(FileStatus()).size) {
      handler();
      return;
    }
    mount_.kernel_inodes.get_inode(inode_id).has_bytes_beyond_size = true;
    mount_.killed_writes->repair_file_unless_locked(
        inode_id, [=, this] { inspect_tail(inode_id, thread_id, handler); });
  });
}

// If no probe may map the file, a write-back removes the stores beyond its size on most kernels.
void FileExtender::inspect_tail(InodeId inode_id, pid_t thread_id,
                                const std::function<void()>& handler) {
  const std::uint64_t size =
      mount_.file_system->get_known_status(inode_id).value_or(FileStatus()).size;
  const auto complete = [=, this, count = mount_.session->get_withdrawal_count()](int error) {
    tail_checks_.erase(thread_id);
    if (error == 0 || error == EEXIST) {
      tail_checks_[thread_id] = {.withdrawal_count = count, .has_data = error == EEXIST};
    }
    handler();
  };
  if (!has_cached_tail(inode_id, size)) {
    complete(0);
    return;
  }
  mount_.file_probes->submit_task(
      [=](InodeProbe& probe) {
        bool has_data = false;
        int error = probe.check_write_lease(inode_id);
        error = error != 0 ? error : probe.check_last_page(inode_id, size, has_data);
        if (error != 0 && may_zero_beyond_size()) {
          std::ignore = probe.write_back_pages();
        }
        return has_data ? EEXIST : error;
      },
      complete);
}

// A read can keep the last page locked for a whole failover.
void FileExtender::extend_file(const Extent& range, pid_t thread_id,
                               const std::function<void()>& handler) {
  const auto check = tail_checks_.extract(thread_id);
  const bool needs_zeroing =
      check ? check.mapped().has_data ||
                  check.mapped().withdrawal_count != mount_.session->get_withdrawal_count()
            : mount_.killed_writes->needs_repair(range.stream_id);
  if (range.length == 0 || !mount_.kernel_inodes.get_inode(range.stream_id).is_mapped() ||
      (needs_zeroing && has_cached_tail(range.stream_id, range.offset))) {
    handler();
    return;
  }
  const std::uint64_t page_bytes = getpagesize();
  const bool keeps_last_page = (range.offset + range.length - 1) % page_bytes >= range.length;
  mount_.active_reads.await_reads(
      [&](InodeId inode_id) { return keeps_last_page && inode_id == range.stream_id; },
      [=, this] {
        is_stopped_ ? handler() : extensions_.push_back({range, handler});
        loop_.request_poll();
      });
}

// The holder of the last page's lock can be waiting for a write-back, which waits for the reply.
// The size is raised by the time that the thread blocks.
Time FileExtender::poll() {
  thread_->poll();
  if (is_raising_size_ && thread_->is_idle()) {
    complete_extension();
  } else if (is_raising_size_ && loop_.get_time() >= next_check_time_) {
    next_check_time_ = loop_.get_time() + kNotificationPollInterval;
    if (is_notifying_ && is_thread_blocked(thread_->get_thread_id())) {
      complete_extension();
    }
  }
  if (!extensions_.empty() && thread_->is_idle()) {
    is_raising_size_ = true;
    next_check_time_ = loop_.get_time() + kNotificationPollInterval;
    is_notifying_ = false;
    mount_.session->start_abort_watchdog(loop_);
    thread_->submit_task(
        [this, range = extensions_.front().range](int device) {
          is_notifying_ = true;
          raise_cached_size(device, range.stream_id, range.offset + range.length);
          return 0;
        },
        [](int /*error*/) {});
  }
  return is_raising_size_ ? next_check_time_ : kNever;
}

void FileExtender::complete_extension() {
  is_raising_size_ = false;
  extensions_.front().handler();
  extensions_.pop_front();
}

bool FileExtender::stop() {
  is_stopped_ = true;
  return thread_->is_idle() && extensions_.empty();
}

}  // namespace ramvol
