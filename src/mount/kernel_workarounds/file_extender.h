// Keeps the pages of a mapped file through a truncation that extends it.
//
// If the reply to FUSE_SETATTR has another size than the kernel, that drops all pages of the file,
// also those that a direct read is filling. So a notification raises its size first. The kernel
// then does not zero the bytes beyond the old end either. So a probe looks for such bytes, before
// the truncation has suspended the write-backs for which it waits, and a repair zeroes them. If no
// probe can look, only a possible killed write makes the kernel drop the pages: a store beyond the
// end is an error of its process, and a direct read is not.
//
// Test: test_direct_read_into_a_mapping_survives.
// Removable once fuse_do_setattr() keeps the pages of a file that grows.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "fs/file_types.h"
#include "fuse/fuse_session.h"
#include "mount/kernel_workarounds/notifier_thread.h"

namespace ramvol {

class WriterMount;

class FileExtender {
 public:
  FileExtender(EventLoop& loop, WriterMount& mount, std::unique_ptr<NotifierThread> thread)
      : loop_(loop), mount_(mount), thread_(std::move(thread)) {}

  // Returns whether a file of `size` bytes ends inside a page that the kernel has filled.
  [[nodiscard]] bool has_cached_tail(InodeId inode_id, std::uint64_t size) const;
  // For the query of capabilities with which `thread_id` begins a truncation. `handler` replies.
  void check_tail(InodeId inode_id, pid_t thread_id, std::uint64_t new_size,
                  const std::function<void()>& handler);
  // For its FUSE_SETATTR, also after a failure. `range` has been added to the file, and may be
  // empty.
  void extend_file(const Extent& range, pid_t thread_id, const std::function<void()>& handler);

  // Returns when to call again.
  Time poll();
  // Requests must be handled until this returns true. Later extensions drop the pages.
  bool stop();

 private:
  struct Extension {
    Extent range;
    std::function<void()> handler;
  };

  struct TailCheck {
    std::uint64_t withdrawal_count = 0;
    bool has_data = false;
  };

  void inspect_tail(InodeId inode_id, pid_t thread_id, const std::function<void()>& handler);
  void complete_extension();

  EventLoop& loop_;
  WriterMount& mount_;
  std::deque<Extension> extensions_;
  bool is_raising_size_ = false;            // For the first.
  std::map<pid_t, TailCheck> tail_checks_;  // By the thread of the truncation.
  bool is_stopped_ = false;
  Time next_check_time_ = kNever;
  std::atomic<bool> is_notifying_ = false;
  std::unique_ptr<NotifierThread> thread_;
};

}  // namespace ramvol
