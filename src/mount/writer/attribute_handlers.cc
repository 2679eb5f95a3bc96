// The FUSE requests that change the attributes, the size or the holes of one inode.
#include <functional>

#include "mount/kernel_workarounds/caller_privileges.h"
#include "mount/writable/change_handlers.h"
#include "mount/writer/write_handlers.h"

namespace ramvol {
namespace {

// Only ftruncate names its descriptor. Any other call may have used a path, so it is not deferred.
void change_attributes(const FuseRequest& request, InodeId inode_id,
                       const AttributeChange& requested_change, bool has_descriptor) {
  WriterMount& mount = get_writer(request);
  const Caller caller = begin_change(request, inode_id, /*defers_acknowledgement=*/has_descriptor);
  mount.kernel_inodes.get_inode(inode_id).appended_tail_end = 0;
  const FileResult<AttributeChange> checked_change =
      apply_setgid_rule(request, inode_id, requested_change);
  if (!checked_change) {
    request.reply_error(checked_change.error());
    return;
  }
  const AttributeChange change = *checked_change;
  const bool sets_time = change.modification_time.kind != TimeChange::Kind::kKeep;
  if (change.size || sets_time) {
    record_modification(request, inode_id, change.size.value_or(0), /*is_by_path=*/!has_descriptor);
  }
  const std::uint64_t old_size =
      mount.file_system->get_known_status(inode_id).value_or(FileStatus()).size;
  const auto reply = [=, &mount](const FileResult<FileStatus>& status) {
    const auto send_status = [=, &mount] {
      status ? mount.reply_changed_status(request, *status) : request.reply_error(status.error());
    };
    if (change.size) {
      const std::uint64_t size = std::max(old_size, status.value_or(FileStatus()).size);
      mount.file_extender->extend_file({inode_id, old_size, size - old_size},
                                       request.get_thread_id(), send_status);
    } else {
      send_status();
    }
  };
  const auto apply_change = [=](int /*error*/) {
    request.get_file_system().change_attributes(caller, inode_id, change, reply);
  };
  // Each write-back sets the time, so those of earlier stores must come first. The kernel sends
  // none during a truncation.
  if (sets_time && !change.size && mount.kernel_inodes.get_inode(inode_id).is_mapped()) {
    mount.file_probes->submit_task(
        [inode_id](InodeProbe& probe) { return probe.write_back_file(inode_id); }, apply_change);
  } else {
    apply_change(0);
  }
}

void handle_setattr(fuse_req_t handle, fuse_ino_t inode_id, struct stat* values, int fields,
                    fuse_file_info* file_info) {
  const FuseRequest request(handle);
  get_writer(request).first_page_loader->await_store(
      inode_id, std::bind_front(change_attributes, request, inode_id,
                                decode_attribute_change(*values, fields), file_info != nullptr));
}

void handle_fallocate(fuse_req_t handle, fuse_ino_t inode_id, int flags, off_t offset, off_t length,
                      fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  const FileResult<AllocateMode> mode = decode_allocate_mode(flags);
  if (!mode) {
    request.reply_error(mode.error());
    return;
  }
  record_modification(request, inode_id, mode == AllocateMode::kExtendSize ? offset + length : 0);
  WriterMount& mount = get_writer(request);
  const bool punches_hole = mode == AllocateMode::kPunchHole;
  const Caller caller = begin_change(request, inode_id, /*defers_acknowledgement=*/true,
                                     punches_hole ? offset : UINT64_MAX);
  const auto reply = request.make_callback(&FuseRequest::reply_success);
  if (!punches_hole) {
    mount.file_system->allocate_range(caller, inode_id, offset, length, *mode, reply);
  } else {
    mount.hole_puncher->punch_hole(caller, inode_id, offset, length, reply);
  }
}

}  // namespace

void add_attribute_handlers(fuse_lowlevel_ops& operations) {
  operations.setattr = handle_setattr;
  operations.fallocate = handle_fallocate;
}

}  // namespace ramvol
