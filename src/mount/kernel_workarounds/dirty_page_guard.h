// Keeps the reply to a FUSE_READ from overwriting unsaved stores.
//
// After a killed write, Linux 6.1 and 6.12 mark its pages as not up to date even if they are dirty,
// and read each again with a request of its own. The page is locked until the reply. So a probe's
// write-back of that page returns at once if it is clean, and blocks if it is dirty.
//
// Test: test_fault_after_a_killed_write_keeps_the_stores_in_its_page.
// Removable once Linux 7.3 is the oldest supported kernel.
#pragma once

#include <atomic>
#include <deque>

#include "mount/kernel_workarounds/file_probes.h"

namespace ramvol {

class DirtyPageGuard {
 public:
  DirtyPageGuard(EventLoop& loop, FileProbes& probes) : loop_(loop), probes_(probes) {}

  // For the withheld FUSE_READ of the page at `offset`. If the page is dirty, that request must
  // fail, and the page is then written back.
  using DirtyCallback = std::function<void(bool is_dirty)>;
  void check_page(InodeId inode_id, std::uint64_t offset, DirtyCallback callback);

  // Returns when to call again.
  Time poll();

 private:
  struct Check {
    InodeId inode_id = 0;
    std::uint64_t offset = 0;
    DirtyCallback callback;  // Empty once it has been called.
  };

  void start_next_check();

  EventLoop& loop_;
  FileProbes& probes_;
  std::deque<Check> checks_;                  // A probe works on the first.
  std::atomic<pid_t> writing_thread_id_ = 0;  // That probe, during its write-back.
  Time next_poll_time_ = kNever;
};

}  // namespace ramvol
