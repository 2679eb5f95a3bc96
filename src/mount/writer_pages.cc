#include "mount/writer_pages.h"

#include <utility>

namespace ramvol {
namespace {

constexpr std::uint32_t kMaxDiscardedReplyCount = 16;
constexpr std::uint64_t kMaxStoredBytes = 128 * kKiB;

// Has a probe send a FUSE_SETATTR that changes nothing for each queued inode. Its reply carries the
// modification time. One task runs at a time, so that a burst of files starts only one thread.
void push_queued_times(MountState& mount) {
  TimePushes& pushes = mount.time_pushes;
  if (pushes.is_running || pushes.queued_inode_ids.empty() || mount.refuses_reads) {
    return;
  }
  pushes.is_running = true;
  mount.probes->submit_task(
      [inode_ids = std::exchange(pushes.queued_inode_ids, {})](InodeProbe& probe) {
        for (const InodeId inode_id : inode_ids) {
          probe.request_attribute_change(inode_id);
        }
        return 0;
      },
      [&mount](int /*error*/) {
        record_thread_progress(mount, mount.time_pushes.probe_thread_id);
        mount.time_pushes.is_running = false;
        push_queued_times(mount);
      });
}

void push_modification_time(MountState& mount, InodeId inode_id) {
  if (mount.is_everything_cached()) {
    mount.time_pushes.queued_inode_ids.push_back(inode_id);
    push_queued_times(mount);
  }
}

}  // namespace

void protect_pages(MountState& mount, const FileStatus& status) {
  KernelInode& inode = mount.kernel_inodes.get_inode(status.inode_id);
  if (!S_ISREG(status.mode) || inode.reference_count == 0) {
    return;
  }
  if (inode.modification_time != status.modification_time) {
    inode.mark_modified();
  }
  if (inode.is_modified) {
    mount.session->invalidate_attributes(status.inode_id);
    // Otherwise each read() through a descriptor that has written would send a request.
    if (++inode.discarded_reply_count % kMaxDiscardedReplyCount == 0) {
      push_modification_time(mount, status.inode_id);
    }
  }
}

void record_applied_status(MountState& mount, const FileStatus& status, pid_t thread_id) {
  record_thread_progress(mount, thread_id);
  KernelInode& inode = mount.kernel_inodes.get_inode(status.inode_id);
  inode.is_modified |= inode.modification_time != status.modification_time;
  inode.modification_time = status.modification_time;
  inode.applying_thread_id = thread_id;
  if (inode.is_modified) {
    mount.time_pushes.get_applied_inode_id(thread_id) = status.inode_id;
  }
}

void record_thread_progress(MountState& mount, pid_t thread_id) {
  InodeId& inode_id = mount.time_pushes.get_applied_inode_id(thread_id);
  if (inode_id == 0 || thread_id == 0) {
    return;
  }
  if (KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
      inode.applying_thread_id == thread_id) {
    inode.is_modified = false;
    inode_id = 0;
  }
}

void keep_written_pages(MountState& mount, InodeId inode_id) {
  const KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  const FileResult<FileStatus> status = mount.file_system->get_known_status(inode_id);
  if (status && status->link_count > 0 && inode.reference_count > 0 && inode.writable_count == 0 &&
      inode.modification_time != status->modification_time) {
    push_modification_time(mount, inode_id);
  }
}

// Storing waits for the locks of the pages. So the file must not be open yet, or their holder could
// be waiting for this thread.
void store_pages(MountState& mount, const FileStatus& status) {
  KernelInode& inode = mount.kernel_inodes.get_inode(status.inode_id);
  if (inode.open_count > 0 || inode.has_pages || !S_ISREG(status.mode) || status.size == 0 ||
      status.size > kMaxStoredBytes || !mount.file_system->is_file_cached(status.inode_id)) {
    return;
  }
  inode.has_pages = true;
  mount.file_system->read_file({.has_confirmed = true}, status.inode_id, 0, status.size,
                               [&](const FileResult<Bytes>& data) {
                                 if (data) {
                                   mount.session->store_pages(status.inode_id, *data);
                                 }
                               });
}

}  // namespace ramvol
