#include "mount/writer_pages.h"

#include <utility>

namespace ramvol {
namespace {

// Starting a probe costs about as much as this many requests, or as reading this many bytes again.
constexpr std::uint32_t kMaxDiscardedReplyCount = 16;
constexpr std::uint64_t kMinKeptBytes = 1 * kMiB;
constexpr std::uint64_t kMaxStoredBytes = 128 * kKiB;

// Has a probe send a FUSE_SETATTR that changes nothing, whose reply carries the modification time.
void push_modification_time(MountState& mount, InodeId inode_id) {
  KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  if (inode.is_pushing_time || !mount.is_everything_cached() || mount.refuses_reads) {
    return;
  }
  inode.is_pushing_time = true;
  mount.probes->submit_task(
      [inode_id](InodeProbe& probe) { return probe.request_attribute_change(inode_id); },
      [&mount, inode_id](int /*error*/) {
        KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
        inode.is_modified &= !std::exchange(inode.has_pushed_time, false);
        inode.is_pushing_time = false;
      });
}

}  // namespace

void protect_pages(MountState& mount, const FileStatus& status) {
  KernelInode& inode = mount.kernel_inodes.get_inode(status.inode_id);
  if (!S_ISREG(status.mode) || inode.reference_count == 0) {
    return;
  }
  inode.is_modified |= inode.modification_time != status.modification_time;
  if (!inode.is_modified ||
      (inode.writable_count == 0 && !inode.is_pushing_time && mount.is_everything_cached())) {
    inode.modification_time = status.modification_time;
    return;
  }
  mount.session->invalidate_attributes(status.inode_id);
  // Otherwise each read() through a descriptor that has written would send a request.
  if (++inode.discarded_reply_count == kMaxDiscardedReplyCount) {
    push_modification_time(mount, status.inode_id);
  }
}

void record_applied_status(MountState& mount, const FileStatus& status) {
  KernelInode& inode = mount.kernel_inodes.get_inode(status.inode_id);
  inode.is_modified |= inode.modification_time != status.modification_time;
  inode.modification_time = status.modification_time;
}

void keep_written_pages(MountState& mount, InodeId inode_id) {
  const KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  const FileResult<FileStatus> status = mount.file_system->get_known_status(inode_id);
  if (status && status->size >= kMinKeptBytes && status->link_count > 0 &&
      inode.reference_count > 0 && inode.modification_time != status->modification_time) {
    push_modification_time(mount, inode_id);
  }
}

// Storing waits for the locks of the pages. So the file must not be open yet, or their holder could
// be waiting for this thread.
void store_pages(MountState& mount, const FileStatus& status) {
  KernelInode& inode = mount.kernel_inodes.get_inode(status.inode_id);
  const bool will_drop_pages =
      mount.is_everything_cached() && inode.modification_time != status.modification_time;
  if (inode.open_count > 0 || inode.has_pages || will_drop_pages || !S_ISREG(status.mode) ||
      status.size == 0 || status.size > kMaxStoredBytes ||
      !mount.file_system->is_file_cached(status.inode_id)) {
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
