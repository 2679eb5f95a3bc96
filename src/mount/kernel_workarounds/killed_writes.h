// Makes the kernel's pages of a file equal to the volume again after a killed write().
//
// The kernel copies a write into its pages, and withdraws the FUSE_WRITE if a fatal signal arrives
// before the mount has read it. The mount then knows only that some request is missing, so each
// file that was writable needs a repair, which its next read, fsync or close waits for. A dying
// process closes its files before it releases its locks, and before wait() returns.
//
// A repair holds the inode's lock. It drops the pages of a file that is not mapped, and has a
// PageReconciler compare those of any other.
//
// Test: test_write_that_is_killed_in_the_queue_leaves_no_bytes.
// Removable once the kernel no longer withdraws a FUSE_WRITE whose bytes are in its pages.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "mount/kernel_workarounds/page_reconciler.h"

namespace ramvol {

class KilledWrites {
 public:
  using Handler = std::function<void()>;

  KilledWrites(EventLoop& loop, WriterMount& mount) : loop_(loop), mount_(mount) {}

  [[nodiscard]] bool needs_repair(InodeId inode_id) const;
  // See KernelInode::may_have_old_attributes. A repair also replaces those.
  bool needs_new_attributes(InodeId inode_id);

  // These call `handler` after the repair, if one is needed. After a failure the next call tries
  // again. The sender of the withheld request holds the inode's lock never for the first, possibly
  // for the second, and always for the third.
  void repair_file(InodeId inode_id, Handler handler);
  void repair_file_unless_locked(InodeId inode_id, Handler handler);
  void repair_locked_file(InodeId inode_id, Handler handler);
  // Like the second, for a FUSE_GETATTR of `thread_id`. A read() waits for any holder of the lock.
  void repair_queried_file(InodeId inode_id, pid_t thread_id, Handler handler);
  // For FUSE_FLUSH, which releases locks that can protect any file. Also repairs all the others.
  void repair_all_files(InodeId inode_id, Handler handler);
  // After FUSE_RELEASE of a writable file, which can outlive the descriptors of the killed process.
  // The repair of a closed inode is left to its next open, since a probe would keep its space.
  void record_release(InodeId inode_id);
  // Like repair_file(). Unless the file is writable, later withdrawals then need no repair.
  void repair_released_file(InodeId inode_id, Handler handler);

  // Calls `handler` once the file may become mapped.
  void await_drop(InodeId inode_id, Handler handler);
  // Returns null unless the pages of the file are being compared.
  [[nodiscard]] PageReconciler* find_reconciler(InodeId inode_id) const;

  // Returns when to call again.
  Time poll();

 private:
  struct LockWaiter {
    Handler handler;
    std::uint64_t withdrawal_count = 0;
    Time deadline = kNever;
  };

  struct Repair {
    std::shared_ptr<PageReconciler> reconciler;
    std::vector<Handler> handlers;
  };

  void add_lock_waiter(InodeId inode_id, LockWaiter waiter);
  void complete_lock_waiters(InodeId inode_id, std::uint64_t withdrawal_count);

  EventLoop& loop_;
  WriterMount& mount_;
  // Has an entry for each probe that takes an inode's lock.
  absl::flat_hash_map<InodeId, std::vector<LockWaiter>> lock_waiters_;
  absl::flat_hash_map<InodeId, Repair> repairs_;
  std::uint64_t covered_withdrawal_count_ = 0;  // By the completed calls of repair_all_files().
};

}  // namespace ramvol
