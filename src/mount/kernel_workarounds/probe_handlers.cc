// The FUSE requests of an InodeProbe, on a reader or a writer. They are answered at once from
// memory, also after the volume has failed, and the kernel caches no attribute of the replies.
#include <cerrno>

#include "mount/fuse_request.h"
#include "mount/writer/writer_pages.h"

namespace ramvol {
namespace {

InodeProbe* find_probe(const FuseRequest& request) {
  return request.get_mount().probes->find_probe(request.get_thread_id());
}

bool is_private_directory(InodeId inode_id) {
  return inode_id == kPrivateDirectoryId || inode_id == kPrivateSubdirectoryId;
}

// Nothing on the volume is read through these attributes or the name, so they need no deadline.
fuse_entry_param make_private_directory_entry(InodeId inode_id) {
  constexpr double kTimeoutSeconds = 1e9;
  fuse_entry_param entry{.ino = inode_id,
                         .attr_timeout = kTimeoutSeconds,
                         .entry_timeout = inode_id == kPrivateDirectoryId ? kTimeoutSeconds : 0};
  entry.attr.st_ino = inode_id;
  entry.attr.st_mode = S_IFDIR | S_IRUSR | S_IXUSR;
  entry.attr.st_nlink = 2;
  entry.attr.st_uid = geteuid();
  entry.attr.st_gid = getegid();
  return entry;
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
    // After any other error, Linux 7.3.0 keeps the previous entry, and so its inode.
    parent_id == kPrivateDirectoryId ? request.reply_error(ENOENT)
                                     : mount.caller_operations.lookup(handle, parent_id, name);
    return;
  }
  if (is_private_directory(inode_id)) {
    const fuse_entry_param entry = make_private_directory_entry(inode_id);
    fuse_reply_entry(handle, &entry);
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
  if (parent_id == kPrivateDirectoryId || InodeProbe::is_private_name(name)) {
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
  MountState& mount = request.get_mount();
  InodeProbe* probe = find_probe(request);
  if (probe == nullptr) {
    record_thread_progress(mount, request.get_thread_id());
    mount.caller_operations.getattr(handle, inode_id, file_info);
    return;
  }
  if (is_private_directory(inode_id)) {
    const fuse_entry_param entry = make_private_directory_entry(inode_id);
    fuse_reply_attr(handle, &entry.attr, entry.attr_timeout);
    return;
  }
  if (mount.file_probes) {
    if (probe->get_dropped_inode_id() != inode_id) {
      if (inode_id != kRootInodeId) {  // Only a drop may change the time in a writer's kernel.
        mount.session->invalidate_attributes(inode_id);
      }
      reply_to_probe(request, *probe, inode_id);
      return;
    }
    KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
    inode.mark_modified();
    inode.modification_time = probe->adjust_status({}).modification_time;
    mount.hole_puncher->commit_hole(inode_id);
  } else if (probe->has_private_entry()) {
    // Applying the reply could wait for a page, whose read waits for this open.
    mount.session->invalidate_attributes(inode_id);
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

void handle_setattr_of_any_thread(fuse_req_t handle, fuse_ino_t inode_id, struct stat* values,
                                  int fields, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  MountState& mount = request.get_mount();
  if (find_probe(request) == nullptr) {
    mount.caller_operations.setattr(handle, inode_id, values, fields, file_info);
  } else {
    mount.killed_writes->repair_locked_file(inode_id,
                                            [request] { request.reply_error(ECANCELED); });
  }
}

// The kernel would remove the capabilities that a probe finds.
void handle_getxattr_of_any_thread(fuse_req_t handle, fuse_ino_t inode_id, const char* name,
                                   std::size_t capacity) {
  const FuseRequest request(handle);
  find_probe(request) != nullptr
      ? request.reply_error(ENODATA)
      : request.get_mount().caller_operations.getxattr(handle, inode_id, name, capacity);
}

// The syncfs of a probe only has to start the write-backs.
void handle_fsyncdir_of_any_thread(fuse_req_t handle, fuse_ino_t inode_id, int is_data_only,
                                   fuse_file_info* file_info) {
  const FuseRequest request(handle);
  find_probe(request) != nullptr
      ? request.reply_error(0)
      : request.get_mount().caller_operations.fsyncdir(handle, inode_id, is_data_only, file_info);
}

void handle_opendir_of_any_directory(fuse_req_t handle, fuse_ino_t inode_id,
                                     fuse_file_info* file_info) {
  const FuseRequest request(handle);
  is_private_directory(inode_id)
      ? request.reply_open_file(inode_id, file_info->flags)
      : request.get_mount().caller_operations.opendir(handle, inode_id, file_info);
}

void handle_releasedir_of_any_directory(fuse_req_t handle, fuse_ino_t inode_id,
                                        fuse_file_info* file_info) {
  const FuseRequest request(handle);
  is_private_directory(inode_id)
      ? request.reply_error(0)
      : request.get_mount().caller_operations.releasedir(handle, inode_id, file_info);
}

}  // namespace

void add_probe_handlers(fuse_lowlevel_ops& operations, MountState& mount) {
  mount.caller_operations = operations;
  operations.lookup = handle_lookup_of_any_thread;
  operations.getattr = handle_getattr_of_any_thread;
  operations.read = handle_read_until_stop;
  if (mount.file_system->is_writer()) {
    operations.setattr = handle_setattr_of_any_thread;
    operations.getxattr = handle_getxattr_of_any_thread;
    operations.fsyncdir = handle_fsyncdir_of_any_thread;
    operations.opendir = handle_opendir_of_any_directory;
    operations.releasedir = handle_releasedir_of_any_directory;
  }
}

}  // namespace ramvol
