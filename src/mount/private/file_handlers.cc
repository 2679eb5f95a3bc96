// The FUSE requests for one file in a private mount. They keep track of the kernel's attributes,
// and leave the rest to the writer's handlers.
//
// The kernel could open files without a request, but then nothing would show that a process still
// writes when its job ends, or that a file can be mapped.
#include <fcntl.h>

#include <cerrno>

#include "mount/private/private_mount.h"

namespace ramvol::private_mount {
namespace {

// `is_modified` makes KilledWrites replace the attributes that a late reply has restored.
void record_data_change(PrivateMount& mount, InodeId inode_id) {
  mount.record_modification(inode_id);
  mount.kernel_inodes.get_inode(inode_id).mark_modified();
}

void handle_open(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  PrivateMount& mount = get_mount(request);
  mount.end_preloading(inode_id);
  if (const KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
      (file_info->flags & (O_ACCMODE | O_DIRECT)) == O_RDONLY && inode.open_count == 0 &&
      !inode.has_pages) {
    mount.preloader->record_first_read(inode_id);
  }
  mount.writer_operations.open(handle, inode_id, file_info);
}

void handle_release(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  PrivateMount& mount = get_mount(FuseRequest(handle));
  mount.writer_operations.release(handle, inode_id, file_info);
  mount.erase_unused_inode(inode_id);
}

void handle_setattr(fuse_req_t handle, fuse_ino_t inode_id, struct stat* values, int fields,
                    fuse_file_info* file_info) {
  PrivateMount& mount = get_mount(FuseRequest(handle));
  mount.end_preloading(inode_id);
  mount.kernel_inodes.get_inode(inode_id).mark_modified();
  mount.writer_operations.setattr(handle, inode_id, values, fields, file_info);
}

// Not even a write under O_SYNC waits for its acknowledgement.
void handle_write(fuse_req_t handle, fuse_ino_t inode_id, const char* data, std::size_t length,
                  off_t offset, fuse_file_info* file_info) {
  PrivateMount& mount = get_mount(FuseRequest(handle));
  record_data_change(mount, inode_id);
  file_info->flags &= ~O_SYNC;
  mount.writer_operations.write(handle, inode_id, data, length, offset, file_info);
}

void handle_fallocate(fuse_req_t handle, fuse_ino_t inode_id, int flags, off_t offset, off_t length,
                      fuse_file_info* file_info) {
  PrivateMount& mount = get_mount(FuseRequest(handle));
  record_data_change(mount, inode_id);
  mount.writer_operations.fallocate(handle, inode_id, flags, offset, length, file_info);
}

// The kernel has sent the file's mapped stores, and holds the inode's lock.
void handle_fsync(fuse_req_t handle, fuse_ino_t inode_id, int /*is_data_only*/,
                  fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  PrivateMount& mount = get_mount(request);
  const auto reply = [=, &mount] {
    const Result<void> state = mount.file_system->check_failure();
    request.reply_error(!state                          ? get_file_errno(state.error())
                        : mount.is_incomplete(inode_id) ? ENOSPC
                                                        : 0);
  };
  mount.killed_writes->repair_locked_file(inode_id,
                                          [=, &mount] { mount.file_system->await_tree(reply); });
}

}  // namespace

void add_file_handlers(fuse_lowlevel_ops& operations) {
  operations.open = handle_open;
  operations.release = handle_release;
  operations.setattr = handle_setattr;
  operations.write = handle_write;
  operations.fallocate = handle_fallocate;
  operations.fsync = operations.fsyncdir = handle_fsync;
}

}  // namespace ramvol::private_mount
