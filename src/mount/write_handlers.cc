// The FUSE requests that change the attributes or data of one inode, or acknowledge such changes.
//
// The kernel's page cache is the only copy of a file on the writer. A write() is copied into it and
// sent at once; mapped stores arrive at any later time. journal/one-copy.md has the kernel's rules.
#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/error.h"
#include "mount/fuse_request.h"

namespace ramvol {
namespace {

AttributeChange decode_attribute_change(const struct stat& values, int fields) {
  const auto decode_field = [&](int field, auto value) {
    return (fields & field) != 0 ? std::optional(value) : std::nullopt;
  };
  const auto decode_time = [&](int field, int now_field, const timespec& value) -> TimeChange {
    using Kind = TimeChange::Kind;
    const Kind kind = (fields & now_field) != 0 ? Kind::kNow : Kind::kExplicit;
    return {(fields & field) != 0 ? kind : Kind::kKeep, {value.tv_sec, value.tv_nsec}};
  };
  return {.mode = decode_field(FUSE_SET_ATTR_MODE, values.st_mode),
          .uid = decode_field(FUSE_SET_ATTR_UID, values.st_uid),
          .gid = decode_field(FUSE_SET_ATTR_GID, values.st_gid),
          .size = decode_field(FUSE_SET_ATTR_SIZE, static_cast<std::uint64_t>(values.st_size)),
          .access_time = decode_time(FUSE_SET_ATTR_ATIME, FUSE_SET_ATTR_ATIME_NOW, values.st_atim),
          .modification_time =
              decode_time(FUSE_SET_ATTR_MTIME, FUSE_SET_ATTR_MTIME_NOW, values.st_mtim),
          .clears_set_id_bits = fields == 0 || (fields & FUSE_SET_ATTR_KILL_SUID) != 0};
}

void record_modification(const FuseRequest& request, InodeId inode_id, bool sets_time = false) {
  KernelInode& inode = request.get_mount().kernel_inodes.get_inode(inode_id);
  inode.has_pages = false;
  inode.discarded_reply_count = 0;
  inode.has_explicit_time = sets_time && inode.is_mapped();
}

// A FUSE_SETATTR without fields precedes a write or fallocate that must clear the set-id bits. But
// chown(-1, -1) sends the same request, and the kernel does not check who calls that.
bool may_clear_set_id_bits(const FuseRequest& request, InodeId inode_id) {
  const FileResult<FileStatus> status = request.get_file_system().get_known_status(inode_id);
  const std::uint32_t uid = request.get_caller().uid;
  return !status || get_set_id_bits(status->mode) == 0 || uid == 0 || uid == status->uid ||
         request.get_mount().kernel_inodes.get_inode(inode_id).writable_count > 0;
}

// The kernel tells every change of the owner to clear the set-id bits, also the one with which
// overlayfs completes a copy, right after its mode. Only chown asks for the capabilities first.
bool track_copied_owner(KernelInode& inode, const AttributeChange& change) {
  return std::exchange(inode.follows_mode_change, change.mode.has_value()) && change.uid &&
         change.gid;
}

void handle_setattr(fuse_req_t handle, fuse_ino_t inode_id, struct stat* values, int fields,
                    fuse_file_info* file_info) {
  const FuseRequest request(handle);
  MountState& mount = request.get_mount();
  if (mount.probes && mount.probes->find_probe(request.get_thread_id()) != nullptr) {
    request.make_callback (&FuseRequest::reply_changed_status)(
        mount.file_system->get_known_status(inode_id));
    return;
  }
  if (fields == 0 && !may_clear_set_id_bits(request, inode_id)) {
    request.reply_error(EPERM);
    return;
  }
  AttributeChange change = decode_attribute_change(*values, fields);
  change.clears_set_id_bits &= !track_copied_owner(mount.kernel_inodes.get_inode(inode_id), change);
  const bool sets_time = change.modification_time.kind != TimeChange::Kind::kKeep;
  if (change.size || sets_time) {
    record_modification(request, inode_id, sets_time);
  }
  const bool is_through_descriptor =
      file_info != nullptr ||
      (change.size.value_or(0) == 0 && request.is_from_writing_thread(inode_id));
  request.get_file_system().change_attributes(
      request.get_caller(/*defers_acknowledgement=*/is_through_descriptor), inode_id, change,
      request.make_callback(&FuseRequest::reply_changed_status));
}

void handle_write(fuse_req_t handle, fuse_ino_t inode_id, const char* data, std::size_t length,
                  off_t offset, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  const KernelInode inode = request.get_mount().kernel_inodes.get_inode(inode_id);
  Caller caller = request.get_caller(/*defers_acknowledgement=*/true);
  caller.is_file_mapped = inode.is_mapped();
  caller.is_page_write_back = file_info->writepage != 0;
  caller.is_synchronous = !caller.is_page_write_back && (file_info->flags & O_DSYNC) != 0;
  caller.keeps_modification_time = caller.is_page_write_back && inode.has_explicit_time;
  if (!caller.keeps_modification_time) {
    record_modification(request, inode_id);
  }
  MountState& mount = request.get_mount();  // A reply frees the request.
  request.get_file_system().write_file(
      caller, inode_id, offset,
      request.get_mount().hole_puncher->apply_hole(inode_id, offset, to_bytes({data, length})),
      request.make_callback([=, &mount](FuseRequest request, const FileStatus& status) {
        if (caller.is_synchronous) {
          mount.synchronous_writer_ids.insert(request.get_thread_id());
        }
        fuse_reply_write(request.get_handle(), std::min(length, status.size - offset));
      }));
  if (mount.memory_reserve && caller.is_page_write_back) {
    mount.memory_reserve->record_write_back(length);
  }
}

void handle_fallocate(fuse_req_t handle, fuse_ino_t inode_id, int flags, off_t offset, off_t length,
                      fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  if ((flags & ~(FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE)) != 0) {
    request.reply_error(EOPNOTSUPP);
    return;
  }
  record_modification(request, inode_id);
  MountState& mount = request.get_mount();
  const Caller caller = request.get_caller(/*defers_acknowledgement=*/true);
  const auto reply = request.make_callback(&FuseRequest::reply_success);
  if ((flags & FALLOC_FL_PUNCH_HOLE) == 0) {
    const bool keeps_size = (flags & FALLOC_FL_KEEP_SIZE) != 0;
    mount.file_system->allocate_range(
        caller, inode_id, offset, length,
        keeps_size ? AllocateMode::kKeepSize : AllocateMode::kExtendSize, reply);
  } else if (mount.refuses_reads) {
    request.reply_error(ENOTCONN);
  } else {
    mount.kernel_inodes.get_inode(inode_id).mark_modified();  // The probe gives it another time.
    mount.hole_puncher->punch_hole(caller, inode_id, offset, length, reply);
  }
}

Callback<void> make_acknowledgement_callback(FuseRequest request) {
  return [request](const Result<void>& result) {
    request.reply_error(result ? 0 : get_file_errno(result.error()));
  };
}

// The kernel follows a write under O_SYNC or O_DSYNC with this request, whose error becomes that of
// the write. The write is applied by then, so no errno may say that nothing was changed.
void handle_fsync(fuse_req_t handle, fuse_ino_t /*inode_id*/, int /*is_data_only*/,
                  fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  if (request.get_mount().synchronous_writer_ids.erase(request.get_thread_id()) > 0) {
    request.get_file_system().await_accepted_changes(
        [request](const Result<void>& result) { request.reply_error(result ? 0 : EIO); });
    return;
  }
  request.get_file_system().await_changes(make_acknowledgement_callback(request));
}

// The kernel reports a failed write-back only to the first process that closes the file. This
// reports it to every one.
void handle_flush(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  request.get_file_system().await_inode(inode_id, make_acknowledgement_callback(request));
}

}  // namespace

void add_write_handlers(fuse_lowlevel_ops& operations, const MountState& mount) {
  operations.setattr = handle_setattr;
  operations.fsync = operations.fsyncdir = handle_fsync;
  if (mount.file_system->is_writer()) {
    operations.write = handle_write;
    operations.fallocate = handle_fallocate;
    // Without a handler the kernel stops sending FUSE_FLUSH; close still writes mapped stores back.
    operations.flush = mount.options.mode != WriterMode::kAsync ? handle_flush : nullptr;
  }
}

}  // namespace ramvol
