// The FUSE requests that open and read a file in a private mount. The kernel could open files
// without a request, but then nothing would show that a process still writes when its job ends.
#include <fcntl.h>

#include <cerrno>
#include <utility>

#include "mount/common_handlers.h"
#include "mount/private/private_mount.h"
#include "mount/writable/change_handlers.h"

namespace ramvol::private_mount {
namespace {

// Returns 0 or an errno value. After ESTALE the kernel looks the path up again, and repeats the
// open with new attributes.
int check_open(PrivateMount& mount, InodeId inode_id, int open_flags) {
  if (const PrivateInode& inode = mount.inodes.get_inode(inode_id);
      inode.has_changed_size && inode.open_count == 0) {
    mount.session->handle_queued_forgets();  // This request can have overtaken one.
  }
  PrivateInode& inode = mount.inodes.get_inode(inode_id);
  if (std::exchange(inode.may_have_old_attributes, false)) {
    return ESTALE;
  }
  if ((open_flags & O_ACCMODE) == O_RDONLY && inode.has_lost_stores &&
      mount.is_incomplete(inode_id)) {
    return EIO;
  }
  const Result<void> state = mount.file_system->check_failure();
  return state ? 0 : get_file_errno(state.error());
}

// The kernel's attributes are about to miss that a mapped file has no holes, or its pages to lack
// what the caller will read.
void prepare_caches(PrivateMount& mount, InodeId inode_id, int open_flags) {
  const FileStatus status = mount.file_system->get_known_status(inode_id).value_or(FileStatus());
  PrivateInode& inode = mount.inodes.get_inode(inode_id);
  if ((open_flags & O_ACCMODE) == O_RDWR && status.page_count < count_pages(status.size)) {
    inode.attribute_validity.record_modification(mount.loop.get_time());
    mount.session->invalidate_attributes(inode_id);
  }
  if ((open_flags & (O_ACCMODE | O_DIRECT)) != O_RDONLY || inode.open_count > 0 ||
      inode.has_been_read) {
    return;
  }
  mount.preloader->record_first_read(inode_id);
  if (mount.store_small_file(status)) {
    mount.inodes.get_inode(inode_id).record_read({inode_id, 0, status.size});
  }
}

void handle_open(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  PrivateMount& mount = get_mount(request);
  mount.end_preloading(inode_id);
  mount.page_cache_guard->await_killed_writes([=, &mount, open_flags = file_info->flags] {
    if (const int error = check_open(mount, inode_id, open_flags); error != 0) {
      request.reply_error(error);
      return;
    }
    prepare_caches(mount, inode_id, open_flags);
    const fuse_file_info reply = add_open_file(mount, inode_id, open_flags);
    fuse_reply_open(handle, &reply);
  });
}

void handle_release(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  PrivateMount& mount = get_mount(request);
  mount.page_cache_guard->check_killed_writes();
  mount.inodes.remove_open_file(inode_id, file_info->flags);
  request.reply_error(0);
}

void reply_with_data(const FuseRequest& request, const Extent& range, std::uint64_t read_id) {
  PrivateMount& mount = get_mount(request);
  mount.prefetcher->read_file(range.stream_id, range.offset, range.length,
                              [=, &mount](const FileResult<Bytes>& data) {
                                request.make_callback (&FuseRequest::reply_data)(data);
                                mount.active_reads.end_read(read_id);
                              });
}

void handle_read(fuse_req_t handle, fuse_ino_t inode_id, std::size_t length, off_t offset,
                 fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  PrivateMount& mount = get_mount(request);
  const Extent range{inode_id, static_cast<std::uint64_t>(offset), length};
  const std::uint64_t read_id = mount.active_reads.begin_read(inode_id);
  mount.inodes.get_inode(inode_id).record_read(range);
  if (mount.page_cache_guard->may_zero_append(inode_id, request.get_thread_id())) {
    mount.page_cache_guard->raise_size(inode_id, [=] { reply_with_data(request, range, read_id); });
  } else {
    reply_with_data(request, range, read_id);
  }
}

void handle_lseek(fuse_req_t handle, fuse_ino_t inode_id, off_t offset, int whence,
                  fuse_file_info* file_info) {
  const FuseRequest request(handle);
  get_mount(request).inodes.get_inode(inode_id).may_have_shared_mapping()
      ? seek_in_mapped_file(request, inode_id, offset, whence)
      : handle_stored_lseek(handle, inode_id, offset, whence, file_info);
}

}  // namespace

// A write-only file cannot be mapped. So its writes need no page, which saves their split at a
// partly written one, and the close of a new one has nothing to save or to report.
fuse_file_info add_open_file(PrivateMount& mount, InodeId inode_id, int open_flags) {
  mount.inodes.add_open_file(inode_id, open_flags);
  fuse_file_info file_info{};
  file_info.keep_cache = 1;
  file_info.direct_io = (open_flags & O_ACCMODE) == O_WRONLY;
  file_info.noflush = (open_flags & O_ACCMODE) == O_RDONLY ||
                      (open_flags & (O_ACCMODE | O_CREAT)) == (O_WRONLY | O_CREAT);
  return file_info;
}

void add_file_handlers(fuse_lowlevel_ops& operations) {
  operations.open = handle_open;
  operations.release = handle_release;
  operations.read = handle_read;
  operations.lseek = handle_lseek;
}

}  // namespace ramvol::private_mount
