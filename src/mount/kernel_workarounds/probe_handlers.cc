// Separates the FUSE requests of a writer's InodeProbe from those of all other threads.
//
// Test: test_inotify_reports_no_call_of_the_mount_itself.
// Removable once InodeProbe is.
#include <cerrno>

#include "mount/kernel_workarounds/probe_replies.h"
#include "mount/writer/page_eviction.h"
#include "mount/writer/writer_pages.h"

namespace ramvol {
namespace {

InodeProbe* find_probe(const FuseRequest& request) {
  return get_writer(request).probes->find_probe(request.get_thread_id());
}

void handle_lookup_of_any_thread(fuse_req_t handle, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  WriterMount& mount = get_writer(request);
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
    reply_private_directory_entry(request, inode_id);
    return;
  }
  const FileResult<FileStatus> status = mount.file_system->get_known_status(inode_id);
  if (!status) {
    request.reply_error(status.error());
    return;
  }
  mount.kernel_inodes.add_reference(*status);
  reply_probe_entry(request, parent_id, name, *status);
}

void handle_getattr_of_any_thread(fuse_req_t handle, fuse_ino_t inode_id,
                                  fuse_file_info* file_info) {
  const FuseRequest request(handle);
  WriterMount& mount = get_writer(request);
  InodeProbe* probe = find_probe(request);
  if (probe == nullptr) {
    record_thread_progress(mount, request.get_thread_id());
    mount.caller_operations.getattr(handle, inode_id, file_info);
    return;
  }
  if (is_private_directory(inode_id)) {
    reply_private_directory_status(request, inode_id);
    return;
  }
  const auto reply = [=, &mount] {
    reply_probe_status(request, *probe, mount.file_system->get_known_status(inode_id));
  };
  if (probe->get_dropped_inode_id() != inode_id) {
    if (!mount.may_apply_probe_status(inode_id)) {
      mount.session->invalidate_attributes(inode_id);
    }
    reply();
    return;
  }
  KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  inode.mark_modified();
  inode.modification_time = probe->adjust_status({}).modification_time;
  mount.hole_puncher->commit_hole(inode_id);
  // The reply makes the kernel read the pages again, so the hole must be in them.
  request.get_file_system().await_tree(reply);
}

void handle_read_until_stop(fuse_req_t handle, fuse_ino_t inode_id, std::size_t length,
                            off_t offset, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  if (get_writer(request).refuses_reads) {
    request.reply_error(ENOTCONN);
  } else {
    get_writer(request).caller_operations.read(handle, inode_id, length, offset, file_info);
  }
}

void handle_setattr_of_any_thread(fuse_req_t handle, fuse_ino_t inode_id, struct stat* values,
                                  int fields, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  WriterMount& mount = get_writer(request);
  if (find_probe(request) == nullptr) {
    mount.caller_operations.setattr(handle, inode_id, values, fields, file_info);
  } else {
    mount.killed_writes->repair_locked_file(inode_id, [=, &mount] {
      invalidate_locked_file(mount, inode_id, [request] { request.reply_error(ECANCELED); });
    });
  }
}

// The kernel would remove the capabilities that a probe finds.
void handle_getxattr_of_any_thread(fuse_req_t handle, fuse_ino_t inode_id, const char* name,
                                   std::size_t capacity) {
  const FuseRequest request(handle);
  find_probe(request) != nullptr
      ? request.reply_error(ENODATA)
      : get_writer(request).caller_operations.getxattr(handle, inode_id, name, capacity);
}

// The syncfs of a probe only has to start the write-backs.
void handle_fsyncdir_of_any_thread(fuse_req_t handle, fuse_ino_t inode_id, int is_data_only,
                                   fuse_file_info* file_info) {
  const FuseRequest request(handle);
  find_probe(request) != nullptr
      ? request.reply_error(0)
      : get_writer(request).caller_operations.fsyncdir(handle, inode_id, is_data_only, file_info);
}

void handle_opendir_of_any_directory(fuse_req_t handle, fuse_ino_t inode_id,
                                     fuse_file_info* file_info) {
  const FuseRequest request(handle);
  is_private_directory(inode_id)
      ? reply_open_file(request, file_info->flags)
      : get_writer(request).caller_operations.opendir(handle, inode_id, file_info);
}

void handle_releasedir_of_any_directory(fuse_req_t handle, fuse_ino_t inode_id,
                                        fuse_file_info* file_info) {
  const FuseRequest request(handle);
  is_private_directory(inode_id)
      ? request.reply_error(0)
      : get_writer(request).caller_operations.releasedir(handle, inode_id, file_info);
}

}  // namespace

void add_probe_handlers(fuse_lowlevel_ops& operations, WriterMount& mount) {
  mount.caller_operations = operations;
  operations.lookup = handle_lookup_of_any_thread;
  operations.getattr = handle_getattr_of_any_thread;
  operations.read = handle_read_until_stop;
  operations.setattr = handle_setattr_of_any_thread;
  operations.getxattr = handle_getxattr_of_any_thread;
  operations.fsyncdir = handle_fsyncdir_of_any_thread;
  operations.opendir = handle_opendir_of_any_directory;
  operations.releasedir = handle_releasedir_of_any_directory;
}

}  // namespace ramvol
