#include "mount/killed_writes.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "mount/thread_status.h"

namespace ramvol {
namespace {

bool may_have_killed_write(MountState& mount, InodeId inode_id) {
  const KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  return inode.reverted_withdrawal_count &&
         *inode.reverted_withdrawal_count < mount.session->get_withdrawal_count();
}

// One probe takes the inode's lock, and the handler of its FUSE_SETATTR has another drop the pages.
// After a failure the next close tries again.
void revert_killed_writes(MountState& mount, InodeId inode_id, std::function<void()> callback) {
  const auto complete = [&mount, inode_id, count = mount.session->get_withdrawal_count(),
                         callback = std::move(callback)](int error) {
    if (KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
        error == 0 && inode.reverted_withdrawal_count) {
      inode.reverted_withdrawal_count = std::max(*inode.reverted_withdrawal_count, count);
    }
    callback();
  };
  mount.file_probes->submit_task(
      [inode_id](InodeProbe& probe) { return probe.request_locked_drop(inode_id); },
      [&mount, inode_id, complete](int error) {
        // A user other than root cannot lock another user's set-id file.
        error == EPERM ? mount.file_probes->drop_pages(inode_id, complete) : complete(error);
      });
}

// A write is killed by a signal to its process, or by the exit of another thread of that process.
bool may_close_after_killed_write(MountState& mount, InodeId inode_id, pid_t thread_id) {
  const auto writers = mount.writing_thread_ids.find(inode_id);
  const bool has_lost_writer = writers != mount.writing_thread_ids.end() &&
                               may_be_exiting(thread_id) &&
                               absl::erase_if(writers->second, may_be_exiting) > 0;
  return has_lost_writer || is_exiting_by_signal(thread_id);
}

}  // namespace

// A drop loses the bytes that a direct read is putting into a mapping of the file. So for a mapped
// file, the withdrawn request must be attributable to a process that closes it.
void revert_killed_writes_at_close(MountState& mount, InodeId inode_id, pid_t thread_id,
                                   std::function<void()> callback) {
  if (may_have_killed_write(mount, inode_id) &&
      (!mount.kernel_inodes.get_inode(inode_id).is_mapped() ||
       may_close_after_killed_write(mount, inode_id, thread_id))) {
    revert_killed_writes(mount, inode_id, std::move(callback));
    return;
  }
  if (const auto writers = mount.writing_thread_ids.find(inode_id);
      writers != mount.writing_thread_ids.end()) {
    writers->second.erase(thread_id);
  }
  callback();
}

void revert_killed_writes_at_release(MountState& mount, InodeId inode_id) {
  if (!mount.kernel_inodes.get_inode(inode_id).is_mapped()) {
    mount.writing_thread_ids.erase(inode_id);
  }
  const auto end_tracking = [&mount, inode_id] {
    if (!may_have_killed_write(mount, inode_id) &&
        mount.kernel_inodes.get_inode(inode_id).writable_count == 0) {
      mount.kernel_inodes.get_inode(inode_id).reverted_withdrawal_count.reset();
    }
  };
  if (may_have_killed_write(mount, inode_id) &&
      !mount.kernel_inodes.get_inode(inode_id).is_mapped()) {
    revert_killed_writes(mount, inode_id, end_tracking);
  } else {
    end_tracking();
  }
}

}  // namespace ramvol
