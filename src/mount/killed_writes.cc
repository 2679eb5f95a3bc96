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

}  // namespace

// A drop loses the bytes that a direct read is putting into a mapping of the file. So a mapped file
// is spared unless a process ends.
void revert_killed_writes_at_close(MountState& mount, InodeId inode_id, pid_t thread_id,
                                   std::function<void()> callback) {
  if (may_have_killed_write(mount, inode_id) &&
      (!mount.kernel_inodes.get_inode(inode_id).is_mapped() || may_be_exiting(thread_id))) {
    revert_killed_writes(mount, inode_id, std::move(callback));
  } else {
    callback();
  }
}

void revert_killed_writes_at_release(MountState& mount, InodeId inode_id) {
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
