// The FUSE requests of an InodeProbe, on a reader or a writer. They are answered at once from
// memory, also after the volume has failed, and the kernel caches no attribute of the replies.
#include <cerrno>

#include "mount/fuse_request.h"
#include "mount/writer_pages.h"

namespace ramvol {
namespace {

InodeProbe* find_probe(const FuseRequest& request) {
  return request.get_mount().probes->find_probe(request.get_thread_id());
}

FileResult<FileStatus> get_kernel_status(const MountState& mount, InodeId inode_id) {
  return mount.inode_updater ? mount.inode_updater->get_view().get_status(inode_id)
                             : mount.file_system->get_known_status(inode_id);
}

void handle_lookup_of_any_thread(fuse_req_t handle, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  MountState& mount = request.get_mount();
  record_thread_progress(mount, request.get_thread_id());
  const InodeProbe* probe = find_probe(request);
  const InodeId inode_id = probe == nullptr ? 0 : probe->get_lookup_target();
  if (inode_id == 0) {
    mount.caller_operations.lookup(handle, parent_id, name);
    return;
  }
  const FileResult<FileStatus> status = get_kernel_status(mount, inode_id);
  if (!status) {
    request.reply_error(status.error());
    return;
  }
  if (mount.inode_updater) {
    mount.inode_updater->get_view().add_reference(inode_id);
  } else {
    mount.kernel_inodes.add_reference(*status);
  }
  if (InodeProbe::is_private_name(name)) {
    mount.session->invalidate_attributes(inode_id);
    const fuse_entry_param entry{.ino = inode_id, .attr = request.make_stat(*status)};
    fuse_reply_entry(handle, &entry);
  } else {
    request.send_entry(*status, /*keeps_name=*/true);
  }
}

void reply_to_probe(const FuseRequest& request, InodeProbe& probe, InodeId inode_id) {
  const FileResult<FileStatus> status = probe.take_restart()
                                            ? tl::unexpected(ESTALE)
                                            : get_kernel_status(request.get_mount(), inode_id);
  if (status) {
    const struct stat attributes = request.make_stat(probe.adjust_status(*status));
    fuse_reply_attr(request.get_handle(), &attributes, /*attr_timeout=*/0);
  } else {
    request.reply_error(status.error());
  }
}

void handle_getattr_of_any_thread(fuse_req_t handle, fuse_ino_t inode_id,
                                  fuse_file_info* file_info) {
  const FuseRequest request(handle);
  InodeProbe* probe = find_probe(request);
  if (probe == nullptr) {
    record_thread_progress(request.get_mount(), request.get_thread_id());
    request.get_mount().caller_operations.getattr(handle, inode_id, file_info);
    return;
  }
  if (request.get_mount().hole_puncher) {
    request.get_mount().hole_puncher->commit_hole(inode_id);
  }
  // The reply makes the kernel read the pages again, so the hole must be in them.
  request.get_file_system().await_tree([=] { reply_to_probe(request, *probe, inode_id); });
}

void handle_read_until_stop(fuse_req_t handle, fuse_ino_t inode_id, std::size_t length,
                            off_t offset, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  if (request.get_mount().refuses_reads) {
    request.reply_error(ENOTCONN);
  } else {
    request.get_mount().caller_operations.read(handle, inode_id, length, offset, file_info);
  }
}

}  // namespace

void add_probe_handlers(fuse_lowlevel_ops& operations, MountState& mount) {
  mount.caller_operations = operations;
  operations.lookup = handle_lookup_of_any_thread;
  operations.getattr = handle_getattr_of_any_thread;
  operations.read = handle_read_until_stop;
}

}  // namespace ramvol
