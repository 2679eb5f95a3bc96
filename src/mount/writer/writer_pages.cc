#include "mount/writer/writer_pages.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kMaxStoredBytes = 128 * kKiB;

}  // namespace

void protect_pages(WriterMount& mount, const FileStatus& status) {
  KernelInode& inode = mount.kernel_inodes.get_inode(status.inode_id);
  if (S_ISDIR(status.mode) || inode.reference_count == 0) {
    return;
  }
  if (inode.modification_time != status.modification_time) {
    inode.mark_modified();
  }
  if (inode.is_modified) {
    mount.session->invalidate_attributes(status.inode_id);
  }
}

void record_applied_status(WriterMount& mount, const FileStatus& status, pid_t thread_id) {
  record_thread_progress(mount, thread_id);
  KernelInode& inode = mount.kernel_inodes.get_inode(status.inode_id);
  inode.is_modified |= !S_ISDIR(status.mode) && inode.modification_time != status.modification_time;
  inode.modification_time = status.modification_time;
  inode.applying_thread_id = thread_id;
  if (inode.is_modified) {
    mount.applied_statuses.get_inode_id(thread_id) = status.inode_id;
  }
}

void record_thread_progress(WriterMount& mount, pid_t thread_id) {
  InodeId& inode_id = mount.applied_statuses.get_inode_id(thread_id);
  if (inode_id == 0 || thread_id == 0) {
    return;
  }
  if (KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
      inode.applying_thread_id == thread_id) {
    inode.is_modified = false;
    inode_id = 0;
  }
}

// Storing waits for the locks of the pages. So the file must not be open yet, or their holder could
// be waiting for this thread.
void store_pages(WriterMount& mount, const FileStatus& status) {
  KernelInode& inode = mount.kernel_inodes.get_inode(status.inode_id);
  if (inode.open_count > 0 || inode.has_pages || !S_ISREG(status.mode) || status.size == 0 ||
      status.size > kMaxStoredBytes) {
    return;
  }
  const auto store_contents = [&](const FileResult<Bytes>& data) {
    if (data) {
      mount.kernel_inodes.get_inode(status.inode_id)
          .add_filled_pages(get_touched_pages(0, data->size()));
      mount.session->store_pages(status.inode_id, *data);
    }
  };
  if (mount.file_system->is_file_cached(status.inode_id)) {
    inode.has_pages = true;
    mount.file_system->read_file({.has_confirmed = true}, status.inode_id, 0, status.size,
                                 store_contents);
  } else if (mount.prefetcher->is_file_prefetched(status.inode_id)) {
    inode.has_pages = true;
    mount.prefetcher->read_file(status.inode_id, 0, status.size, store_contents);
  }
}

}  // namespace ramvol
