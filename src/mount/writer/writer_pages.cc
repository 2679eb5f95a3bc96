#include "mount/writer/writer_pages.h"

#include <unistd.h>

namespace ramvol {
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

// Writes leave their whole pages in the kernel. If it has evicted one since, it reads that itself.
void store_pages(WriterMount& mount, const FileStatus& status) {
  KernelInode& inode = mount.kernel_inodes.get_inode(status.inode_id);
  if (inode.open_count > 0 || inode.has_pages || status.size == 0) {
    return;
  }
  const std::uint64_t last_page_offset = (status.size - 1) / getpagesize() * getpagesize();
  const std::uint64_t page_count = last_page_offset / kPageSize;
  const bool has_earlier_pages = inode.filled_pages.count_present({0, page_count}) == page_count;
  if (mount.store_small_file(status, has_earlier_pages ? last_page_offset : 0)) {
    inode.has_pages = true;
    inode.add_filled_pages(get_touched_pages(0, status.size));
  }
}

}  // namespace ramvol
