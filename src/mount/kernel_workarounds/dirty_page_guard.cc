#include "mount/kernel_workarounds/dirty_page_guard.h"

#include <utility>

#include "os/thread_status.h"

namespace ramvol {
namespace {

constexpr Duration kWriteBackPollInterval = 10ms;

}  // namespace

void DirtyPageGuard::check_page(InodeId inode_id, std::uint64_t offset, DirtyCallback callback) {
  checks_.push_back({inode_id, offset, std::move(callback)});
  if (checks_.size() == 1) {
    start_next_check();
  }
}

void DirtyPageGuard::start_next_check() {
  next_poll_time_ = loop_.get_time() + kWriteBackPollInterval;
  const Extent range{checks_.front().inode_id, checks_.front().offset, kPageSize};
  probes_.submit_task(
      [this, range](InodeProbe& probe) {
        const int error = probe.check_write_lease(range.stream_id);
        return error != 0 ? error : probe.write_back_range(range, writing_thread_id_);
      },
      [this](int /*error*/) {
        const DirtyCallback callback = std::move(checks_.front().callback);
        checks_.pop_front();
        next_poll_time_ = kNever;
        if (!checks_.empty()) {
          start_next_check();
        }
        if (callback) {
          callback(/*is_dirty=*/false);
        }
      },
      FileProbes::Dependency::kNothing);
}

// A repeated read can take the page's lock before the blocked probe does, so it fails too.
Time DirtyPageGuard::poll() {
  if (next_poll_time_ == kNever || loop_.get_time() < next_poll_time_) {
    return next_poll_time_;
  }
  next_poll_time_ = loop_.get_time() + kWriteBackPollInterval;
  if (is_thread_blocked(writing_thread_id_) && writing_thread_id_ != 0) {
    for (Check& check : checks_) {
      if (check.callback && check.inode_id == checks_.front().inode_id &&
          check.offset == checks_.front().offset) {
        std::exchange(check.callback, {})(/*is_dirty=*/true);
      }
    }
  }
  return next_poll_time_;
}

}  // namespace ramvol
