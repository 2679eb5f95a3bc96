// Separates the FUSE requests of a reader's InodeProbe from those of all other threads.
#include <cerrno>

#include "mount/kernel_workarounds/probe_replies.h"
#include "mount/reader/reader_mount.h"

namespace ramvol {
namespace {

void handle_lookup_of_any_thread(fuse_req_t handle, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  ReaderMount& mount = get_reader(request);
  const InodeProbe* probe = mount.probes->find_probe(request.get_thread_id());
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
  const FileResult<FileStatus> status = mount.inode_updater->get_view().get_status(inode_id);
  if (!status) {
    request.reply_error(status.error());
    return;
  }
  mount.inode_updater->get_view().add_reference(inode_id);
  if (!S_ISDIR(status->mode) && parent_id != kPrivateDirectoryId) {
    mount.inode_updater->get_view().record_file_name({parent_id, name}, inode_id);
    mount.inode_updater->get_change_applier().record_private_name(inode_id);
  }
  reply_probe_entry(request, parent_id, name, *status);
}

void handle_getattr_of_any_thread(fuse_req_t handle, fuse_ino_t inode_id,
                                  fuse_file_info* file_info) {
  const FuseRequest request(handle);
  ReaderMount& mount = get_reader(request);
  InodeProbe* probe = mount.probes->find_probe(request.get_thread_id());
  if (probe == nullptr) {
    mount.caller_operations.getattr(handle, inode_id, file_info);
    return;
  }
  if (is_private_directory(inode_id)) {
    reply_private_directory_status(request, inode_id);
    return;
  }
  mount.inode_updater->get_expiry().check_expiry();
  if (probe->has_private_entry()) {
    // Applying the reply could wait for a page, whose read waits for this open.
    mount.session->invalidate_attributes(inode_id);
  } else if (mount.inode_updater->get_view().is_size_expired(inode_id)) {
    request.reply_error(ESTALE);  // The probe's task is older than the expiry.
    return;
  }
  reply_probe_status(request, *probe, mount.inode_updater->get_view().get_status(inode_id));
}

void handle_read_until_stop(fuse_req_t handle, fuse_ino_t inode_id, std::size_t length,
                            off_t offset, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  const ReaderMount& mount = get_reader(request);
  mount.refuses_reads ? request.reply_error(ENOTCONN)
                      : mount.caller_operations.read(handle, inode_id, length, offset, file_info);
}

}  // namespace

void add_probe_handlers(fuse_lowlevel_ops& operations, ReaderMount& mount) {
  mount.caller_operations = operations;
  operations.lookup = handle_lookup_of_any_thread;
  operations.getattr = handle_getattr_of_any_thread;
  operations.read = handle_read_until_stop;
}

}  // namespace ramvol
