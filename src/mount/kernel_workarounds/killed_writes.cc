#include "mount/kernel_workarounds/killed_writes.h"

#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "mount/writer/writer_mount.h"

namespace ramvol {
namespace {

constexpr Duration kInodeLockTimeout = 200ms;
// A read() holds no lock, and this outlasts a failover. It ends a deadlock only if /proc has shown
// another call than the one that waits, as it can for io_uring.
constexpr Duration kReadLockTimeout = 12s;

bool is_in_read_call(pid_t thread_id) {
  bool is_running = false;
  const long number = read_system_call(thread_id, &is_running).value_or(SystemCall()).number;
  return is_running || number == SYS_read || number == SYS_pread64 || number == SYS_readv ||
         number == SYS_preadv || number == SYS_preadv2;
}

}  // namespace

bool KilledWrites::needs_repair(InodeId inode_id) const {
  const KernelInode& inode = mount_.kernel_inodes.get_inode(inode_id);
  return inode.may_have_old_attributes || inode.has_bytes_beyond_size ||
         (inode.reverted_withdrawal_count &&
          *inode.reverted_withdrawal_count < mount_.session->get_withdrawal_count());
}

// The kernel applies the replies for any other inode, and never evicts an open one.
bool KilledWrites::needs_new_attributes(InodeId inode_id) {
  if (const KernelInode& inode = mount_.kernel_inodes.get_inode(inode_id);
      !inode.is_modified || inode.open_count > 0) {
    return false;
  }
  mount_.session->handle_queued_forgets();
  return mount_.kernel_inodes.get_inode(inode_id).may_have_old_attributes;
}

void KilledWrites::repair_file(InodeId inode_id, Handler handler) {
  add_lock_waiter(inode_id, {std::move(handler), mount_.session->get_withdrawal_count()});
}

void KilledWrites::repair_file_unless_locked(InodeId inode_id, Handler handler) {
  add_lock_waiter(inode_id, {std::move(handler), mount_.session->get_withdrawal_count(),
                             loop_.get_time() + kInodeLockTimeout});
}

void KilledWrites::repair_queried_file(InodeId inode_id, pid_t thread_id, Handler handler) {
  const Duration timeout =
      needs_repair(inode_id) && is_in_read_call(thread_id) ? kReadLockTimeout : kInodeLockTimeout;
  add_lock_waiter(inode_id, {std::move(handler), mount_.session->get_withdrawal_count(),
                             loop_.get_time() + timeout});
}

// The handler of the probe's FUSE_SETATTR calls repair_locked_file().
void KilledWrites::add_lock_waiter(InodeId inode_id, LockWaiter waiter) {
  if (!needs_repair(inode_id)) {
    waiter.handler();
    return;
  }
  const auto complete = [this, inode_id, count = waiter.withdrawal_count] {
    complete_lock_waiters(inode_id, count);
  };
  const auto [entry, is_first] = lock_waiters_.try_emplace(inode_id);
  entry->second.push_back(std::move(waiter));
  if (is_first) {
    mount_.file_probes->lock_inode(inode_id, [=, this](int error) {
      // A user other than root cannot lock another user's set-id file.
      error == EPERM ? repair_locked_file(inode_id, complete) : complete();
    });
  }
}

void KilledWrites::complete_lock_waiters(InodeId inode_id, std::uint64_t withdrawal_count) {
  const auto entry = lock_waiters_.extract(inode_id);
  for (LockWaiter& waiter : entry.mapped()) {
    waiter.withdrawal_count <= withdrawal_count ? waiter.handler()
                                                : add_lock_waiter(inode_id, std::move(waiter));
  }
}

void KilledWrites::repair_locked_file(InodeId inode_id, Handler handler) {
  if (!needs_repair(inode_id)) {
    handler();
    return;
  }
  const auto [entry, is_first] = repairs_.try_emplace(inode_id);
  entry->second.handlers.push_back(std::move(handler));
  if (!is_first) {
    return;
  }
  const auto complete = [this, inode_id,
                         count = mount_.session->get_withdrawal_count()](int error) {
    KernelInode& inode = mount_.kernel_inodes.get_inode(inode_id);
    inode.may_have_old_attributes &= error != 0;
    inode.has_bytes_beyond_size = false;
    if (error == 0 && inode.reverted_withdrawal_count) {
      inode.reverted_withdrawal_count = count;
    }
    const auto repair = repairs_.extract(inode_id);
    for (const Handler& waiting_handler : repair.mapped().handlers) {
      waiting_handler();
    }
  };
  if (mount_.kernel_inodes.get_inode(inode_id).is_mapped()) {
    const auto reconciler = std::make_shared<PageReconciler>(mount_, inode_id, complete);
    entry->second.reconciler = reconciler;
    reconciler->start_comparison();
  } else {
    mount_.drop_locked_pages(inode_id, complete);
  }
}

void KilledWrites::repair_all_files(InodeId inode_id, Handler handler) {
  const std::uint64_t count = mount_.session->get_withdrawal_count();
  if (count == covered_withdrawal_count_) {
    repair_file(inode_id, std::move(handler));
    return;
  }
  const std::vector<InodeId> inode_ids = mount_.kernel_inodes.list_inode_ids();
  const auto remaining_count = std::make_shared<std::size_t>(inode_ids.size());
  const Handler complete = [=, this] {
    if (--*remaining_count == 0) {
      covered_withdrawal_count_ = std::max(covered_withdrawal_count_, count);
      repair_file(inode_id, handler);
    }
  };
  for (const InodeId other_id : inode_ids) {
    const KernelInode& other = mount_.kernel_inodes.get_inode(other_id);
    other.reverted_withdrawal_count&& other.open_count > 0
        ? repair_file_unless_locked(other_id, complete)
        : complete();
  }
}

void KilledWrites::record_release(InodeId inode_id) {
  if (mount_.kernel_inodes.get_inode(inode_id).open_count > 0 || !needs_repair(inode_id)) {
    repair_released_file(inode_id, [] {});
  }
}

void KilledWrites::repair_released_file(InodeId inode_id, Handler handler) {
  repair_file(inode_id, [this, inode_id, handler = std::move(handler)] {
    if (!needs_repair(inode_id) && mount_.kernel_inodes.get_inode(inode_id).writable_count == 0) {
      mount_.kernel_inodes.get_inode(inode_id).reverted_withdrawal_count.reset();
    }
    handler();
  });
}

void KilledWrites::await_drop(InodeId inode_id, Handler handler) {
  const auto entry = repairs_.find(inode_id);
  if (entry != repairs_.end() && !entry->second.reconciler) {
    entry->second.handlers.push_back(std::move(handler));
  } else {
    handler();
  }
}

PageReconciler* KilledWrites::find_reconciler(InodeId inode_id) const {
  const auto entry = repairs_.find(inode_id);
  return entry == repairs_.end() ? nullptr : entry->second.reconciler.get();
}

// No waiter holds the lock of an inode whose repair has begun.
Time KilledWrites::poll() {
  Time next_time = kNever;
  std::vector<Handler> handlers;
  for (auto& [inode_id, waiters] : lock_waiters_) {
    for (LockWaiter& waiter : waiters) {
      if (repairs_.contains(inode_id)) {
        waiter.deadline = kNever;
      } else if (waiter.deadline <= loop_.get_time()) {
        handlers.push_back(std::exchange(waiter, {[] {}}).handler);
      }
      next_time = std::min(next_time, waiter.deadline);
    }
  }
  for (const Handler& handler : handlers) {
    handler();
  }
  return next_time;
}

}  // namespace ramvol
