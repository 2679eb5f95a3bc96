// The FUSE requests that read or change the attributes of an inode in a private mount.
#include "mount/common_handlers.h"
#include "mount/kernel_workarounds/caller_privileges.h"
#include "mount/private/private_mount.h"
#include "mount/writable/change_handlers.h"

namespace ramvol::private_mount {
namespace {

// stat() returns the reply's size, and a read() that follows it ends at the kernel's.
void reply_with_status(FuseRequest request, const FileStatus& status) {
  PrivateMount& mount = get_mount(request);
  mount.inodes.get_inode(status.inode_id).record_query(request.get_thread_id());
  if (mount.page_cache_guard->may_lack_size(status.inode_id, request.get_thread_id())) {
    mount.page_cache_guard->raise_size(status.inode_id, [=, &mount] {
      mount.session->invalidate_attributes(status.inode_id);  // `status` can be old by now.
      request.send_status(status, /*timeout=*/{});
    });
  } else {
    request.reply_status(status);
  }
}

void handle_getattr(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  request.get_file_system().get_status(request.get_caller(), inode_id,
                                       request.make_callback(reply_with_status));
}

void reply_with_changed_status(const FuseRequest& request, const FileStatus& status) {
  request.send_status(
      status, get_mount(request).select_changed_attribute_timeout(status, request.get_thread_id()));
}

void truncate_file(const FuseRequest& request, InodeId inode_id, const AttributeChange& change) {
  PrivateMount& mount = get_mount(request);
  const std::uint64_t old_size = mount.get_file_size(inode_id);
  const auto reply = [=, &mount](FuseRequest request, const FileStatus& status) {
    PrivateInode& inode = mount.inodes.get_inode(inode_id);
    inode.has_been_read = false;
    inode.has_changed_size = true;
    inode.filled_pages.remove_range(
        {count_pages(round_up_to_page(status.size)), count_pages(kMaxFileBytes)});
    if (status.size > old_size) {
      inode.record_extension(request.get_thread_id());
    }
    if (status.size > old_size && inode.may_have_shared_mapping()) {
      mount.page_cache_guard->extend_mapped_file(inode_id, old_size, request.get_thread_id(), [=] {
        reply_with_changed_status(request, status);
      });
    } else {
      reply_with_changed_status(request, status);
    }
  };
  mount.file_system->change_attributes(request.get_caller(), inode_id, change,
                                       request.make_callback(reply));
}

// Each write-back sets the modification time, so those of earlier stores must precede an explicit
// one. The kernel sends none during a truncation.
void change_attributes(const FuseRequest& request, InodeId inode_id,
                       const AttributeChange& change) {
  PrivateMount& mount = get_mount(request);
  const auto apply_change = [=, &mount] {
    mount.file_system->change_attributes(request.get_caller(), inode_id, change,
                                         request.make_callback(reply_with_changed_status));
  };
  if (change.size) {
    mount.page_cache_guard->prepare_truncation(inode_id,
                                               [=] { truncate_file(request, inode_id, change); });
  } else if (change.modification_time.kind != TimeChange::Kind::kKeep &&
             mount.inodes.get_inode(inode_id).may_have_shared_mapping()) {
    mount.page_cache_guard->write_back_stores(inode_id, apply_change);
  } else {
    apply_change();
  }
}

void handle_setattr(fuse_req_t handle, fuse_ino_t inode_id, struct stat* values, int fields,
                    fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  get_mount(request).end_preloading(inode_id);
  const FileResult<AttributeChange> change =
      apply_set_id_rules(request, inode_id, decode_attribute_change(*values, fields),
                         (fields & FUSE_SET_ATTR_KILL_SUID) != 0);
  change ? change_attributes(request, inode_id, *change) : request.reply_error(change.error());
}

}  // namespace

void add_attribute_handlers(fuse_lowlevel_ops& operations) {
  operations.getattr = handle_getattr;
  operations.setattr = handle_setattr;
}

}  // namespace ramvol::private_mount
