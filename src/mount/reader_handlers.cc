// The FUSE requests that differ on a reader of a volume that is not sealed.
//
// The kernel checks permissions itself, with attributes that it never caches. So it sends
// FUSE_GETATTR for a directory before it follows any name in it, ".." included, and for an inode
// before it opens it. That request confirms the tree, for the rest of the same system call too, and
// is answered only once the subdirectories that the kernel knows are current. So it may keep those.
#include <fcntl.h>
#include <poll.h>

#include <cerrno>

#include "mount/fuse_request.h"

namespace ramvol {
namespace {

InodeUpdater& get_updater(const FuseRequest& request) { return *request.get_mount().inode_updater; }

KernelView& get_view(const FuseRequest& request) { return get_updater(request).get_view(); }

bool is_from_probe(const FuseRequest& request) {
  return request.get_thread_id() == get_updater(request).get_probe_thread_id();
}

void handle_lookup(fuse_req_t handle, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  InodeUpdater& updater = get_updater(request);
  const bool is_probe = is_from_probe(request);
  if (const InodeId target_id = updater.get_probe().get_lookup_target();
      is_probe && target_id != 0) {
    request.send_entry(get_view(request).record_probe_lookup(target_id));
    return;
  }
  const auto reply = [request, is_probe](const FileResult<FileStatus>& status) {
    if (status) {
      request.send_entry(*status, /*keeps_name=*/S_ISDIR(status->mode));
    } else {
      // A directory that has been reclaimed has no entries. The probe would retry after ESTALE.
      request.reply_error(is_probe && status.error() == ESTALE ? ENOENT : status.error());
    }
  };
  updater.look_up_entry({parent_id, name}, reply, /*may_wait=*/!is_probe);
}

void handle_forget(fuse_req_t handle, fuse_ino_t inode_id, std::uint64_t count) {
  get_view(FuseRequest(handle)).remove_references(inode_id, count);
  fuse_reply_none(handle);
}

void handle_getattr(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  InodeUpdater& updater = get_updater(request);
  if (!is_from_probe(request)) {
    updater.synchronize_inode(inode_id, request.make_callback(&FuseRequest::reply_status));
  } else if (updater.get_probe().take_restart()) {
    request.reply_error(ESTALE);
  } else {
    request.reply_status(updater.get_view().get_status(inode_id));
  }
}

// io_uring polls a file before it compares the offset of a read with the size.
void handle_poll(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/,
                 fuse_pollhandle* poll_handle) {
  const FuseRequest request(handle);
  fuse_pollhandle_destroy(poll_handle);
  get_updater(request).synchronize_inode(
      inode_id, request.make_callback([](FuseRequest request, const FileStatus& /*status*/) {
        fuse_reply_poll(request.get_handle(), POLLIN | POLLRDNORM | POLLOUT | POLLWRNORM);
      }));
}

void handle_open(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  if ((file_info->flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY) {  // After `mount -o remount,rw`.
    request.reply_error(EROFS);
    return;
  }
  get_view(request).record_open(inode_id);
  request.reply_open_file(inode_id, file_info->flags);
}

void handle_release(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  get_view(request).record_release(inode_id);
  request.reply_error(0);
}

void handle_read(fuse_req_t handle, fuse_ino_t inode_id, std::size_t length, off_t offset,
                 fuse_file_info* file_info) {
  const FuseRequest request(handle);
  const bool fills_page_cache = file_info->lock_owner == 0;  // Only a direct read has an owner.
  request.get_file_system().read_file(
      inode_id, offset, length, request.make_callback([=](FuseRequest request, Bytes data) {
        KernelView& view = get_view(request);
        // The kernel would fill the pages with zeros up to its own size. A retry finds it updated.
        if (fills_page_cache && data.size() < length &&
            offset + data.size() < view.get_max_size(inode_id)) {
          get_updater(request).request_update(inode_id);
          request.reply_error(EINTR);
          return;
        }
        if (fills_page_cache) {
          view.record_page_read(inode_id, request.get_file_system().get_known_version(inode_id));
        }
        request.reply_data(data);
      }));
}

}  // namespace

void add_reader_handlers(fuse_lowlevel_ops& operations) {
  operations.lookup = handle_lookup;
  operations.forget = handle_forget;
  operations.getattr = handle_getattr;
  operations.poll = handle_poll;
  operations.open = handle_open;
  operations.release = handle_release;
  operations.read = handle_read;
  operations.opendir = nullptr;  // libfuse then answers with success.
  operations.releasedir = nullptr;
}

}  // namespace ramvol
