#include "mount/kernel_workarounds/probe_replies.h"

#include <unistd.h>

#include <cerrno>

namespace ramvol {
namespace {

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

}  // namespace

void reply_private_directory_entry(const FuseRequest& request, InodeId inode_id) {
  const fuse_entry_param entry = make_private_directory_entry(inode_id);
  fuse_reply_entry(request.get_handle(), &entry);
}

void reply_private_directory_status(const FuseRequest& request, InodeId inode_id) {
  const fuse_entry_param entry = make_private_directory_entry(inode_id);
  fuse_reply_attr(request.get_handle(), &entry.attr, entry.attr_timeout);
}

void reply_probe_entry(const FuseRequest& request, InodeId parent_id, std::string_view name,
                       const FileStatus& status) {
  if (parent_id == kPrivateDirectoryId || InodeProbe::is_private_name(name)) {
    request.get_backend().session->invalidate_attributes(status.inode_id);
    const fuse_entry_param entry{.ino = status.inode_id, .attr = request.make_stat(status)};
    fuse_reply_entry(request.get_handle(), &entry);
  } else {
    request.send_entry(status, /*keeps_name=*/true);
  }
}

void reply_probe_status(const FuseRequest& request, InodeProbe& probe,
                        const FileResult<FileStatus>& status) {
  if (probe.take_restart()) {
    request.reply_error(ESTALE);
  } else if (status) {
    const struct stat attributes = request.make_stat(probe.adjust_status(*status));
    fuse_reply_attr(request.get_handle(), &attributes, /*attr_timeout=*/0);
  } else {
    request.reply_error(status.error());
  }
}

}  // namespace ramvol
