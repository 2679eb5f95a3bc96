#include "mount/file_extender.h"

#include <unistd.h>

#include <algorithm>

#include "mount/fuse_request.h"
#include "mount/page_residency.h"
#include "mount/thread_status.h"

namespace ramvol {
namespace {

constexpr Duration kNotificationPollInterval = 2ms;

}  // namespace

// A read can keep the last page locked for a whole failover.
void FileExtender::extend_file(const Extent& range, const std::function<void()>& handler) {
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
  if (phase_ == Phase::kRaisingSize && thread_->is_idle()) {
    check_tail();
  } else if (phase_ == Phase::kRaisingSize && loop_.get_time() >= next_check_time_) {
    next_check_time_ = loop_.get_time() + kNotificationPollInterval;
    if (is_notifying_ && is_thread_blocked(thread_->get_thread_id())) {
      check_tail();
    }
  }
  if (phase_ == Phase::kIdle && !extensions_.empty() && thread_->is_idle()) {
    phase_ = Phase::kRaisingSize;
    next_check_time_ = loop_.get_time() + kNotificationPollInterval;
    is_notifying_ = false;
    const Extension& extension = extensions_.front();
    thread_->submit_task(
        [this, range = extension.range, extra_bytes = extension.has_stale_tail ? 1 : 0] {
          is_notifying_ = true;
          mount_.session->raise_size(range.stream_id, range.offset + range.length + extra_bytes);
          return 0;
        },
        [](int /*error*/) {});
  }
  return phase_ == Phase::kRaisingSize ? next_check_time_ : kNever;
}

void FileExtender::check_tail() {
  Extension& extension = extensions_.front();
  const auto [inode_id, offset, length] = extension.range;
  const std::uint64_t page_bytes = getpagesize();
  phase_ = Phase::kRetrievingTail;
  const auto check_bytes = [this, &extension](Bytes tail) {
    if (is_all_zero(tail)) {
      complete_extension();
      return;
    }
    KernelInode& inode = mount_.kernel_inodes.get_inode(extension.range.stream_id);
    inode.stale_tail_offset = extension.range.offset;
    inode.stale_tail.assign(tail.begin(), tail.end());
    extension.has_stale_tail = true;
    phase_ = Phase::kIdle;
  };
  if (extension.has_stale_tail || offset % page_bytes == 0 ||
      !mount_.kernel_inodes.get_inode(inode_id).filled_pages.contains(offset / kPageSize)) {
    complete_extension();
  } else {
    mount_.session->retrieve_bytes(
        {inode_id, offset, std::min(length, page_bytes - offset % page_bytes)}, check_bytes);
  }
}

void FileExtender::complete_extension() {
  phase_ = Phase::kIdle;
  extensions_.front().handler();
  extensions_.pop_front();
}

bool FileExtender::stop() {
  is_stopped_ = true;
  return thread_->is_idle() && extensions_.empty();
}

// Another thread can have stored other values there since the size was raised.
Bytes FileExtender::remove_stale_bytes(InodeId inode_id, std::uint64_t offset, Bytes data) {
  const KernelInode& inode = mount_.kernel_inodes.get_inode(inode_id);
  if (inode.stale_tail.empty() || inode.stale_tail_offset < offset ||
      inode.stale_tail_offset >= offset + data.size()) {
    return data;
  }
  buffer_.assign(data.begin(), data.end());
  const MutableBytes tail = MutableBytes(buffer_).subspan(inode.stale_tail_offset - offset);
  std::ranges::transform(tail, inode.stale_tail, tail.begin(),
                         [](std::byte value, std::byte stale_value) {
                           return value == stale_value ? std::byte{0} : value;
                         });
  return buffer_;
}

}  // namespace ramvol
