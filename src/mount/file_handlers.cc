// The FUSE requests that concern the attributes and data of one inode. Without handlers for locks,
// the kernel implements them per mount.
#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

#include "base/error.h"
#include "mount/fuse_request.h"

namespace ramvol {
namespace {

constexpr unsigned int kMaxBackgroundRequests = 256;

void handle_init(void* user_data, fuse_conn_info* connection) {
  const MountState& mount = FuseSession::get_context<MountState>(user_data);
  unsigned int capabilities = FUSE_CAP_ASYNC_READ | FUSE_CAP_ATOMIC_O_TRUNC |
                              FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_PARALLEL_DIROPS;
  if (mount.cache == KernelCache::kAllForever) {
    capabilities |= FUSE_CAP_READDIRPLUS | FUSE_CAP_CACHE_SYMLINKS;
  }
  connection->want = connection->capable & capabilities;
  connection->max_write = kMaxTransferBytes;
  // FUSE_RELEASE is a background request. Below this limit it stays in order with later requests.
  connection->max_background = kMaxBackgroundRequests;
}

// The kernel does not say whether stat or chmod came with a path or with a descriptor. A descriptor
// stays usable whatever happens to the permissions of its path.
Caller get_caller_of_path_or_descriptor(const FuseRequest& request, InodeId inode_id) {
  Caller caller = request.get_caller();
  caller.needs_path_check &= request.get_mount().kernel_inodes.get_use(inode_id) != InodeUse::kOpen;
  return caller;
}

void handle_getattr(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  request.get_file_system().get_status(get_caller_of_path_or_descriptor(request, inode_id),
                                       inode_id, F_OK,
                                       request.make_callback(&FuseRequest::reply_status));
}

void handle_access(fuse_req_t handle, fuse_ino_t inode_id, int access_mask) {
  const FuseRequest request(handle);
  request.get_file_system().get_status(request.get_caller(), inode_id, access_mask,
                                       request.make_callback(&FuseRequest::reply_success));
}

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
              decode_time(FUSE_SET_ATTR_MTIME, FUSE_SET_ATTR_MTIME_NOW, values.st_mtim)};
}

void handle_setattr(fuse_req_t handle, fuse_ino_t inode_id, struct stat* values, int fields,
                    fuse_file_info* file_info) {
  const FuseRequest request(handle);
  AttributeChange change = decode_attribute_change(*values, fields);
  const bool is_truncate_by_path = change.size && file_info == nullptr;
  change.access_mask = is_truncate_by_path ? W_OK : F_OK;
  Caller caller = is_truncate_by_path ? request.get_caller()
                                      : get_caller_of_path_or_descriptor(request, inode_id);
  // fchmod, fchown and futimens come without their descriptor, so the thread identifies them.
  const auto& thread_ids = request.get_mount().kernel_inodes.writing_thread_ids;
  const auto writer = thread_ids.find(inode_id);
  caller.defers_acknowledgement =
      change.size ? !is_truncate_by_path
                  : writer != thread_ids.end() && writer->second == request.get_thread_id();
  request.get_file_system().change_attributes(caller, inode_id, change,
                                              request.make_callback(&FuseRequest::reply_status));
}

int get_access_mask(int open_flags) {
  constexpr int kExecuteFlag = 0x20;  // The kernel's __FMODE_EXEC.
  if ((open_flags & kExecuteFlag) != 0) {
    return X_OK;
  }
  const int access_mode = open_flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? R_OK : 0) |
         (access_mode != O_RDONLY || (open_flags & O_TRUNC) != 0 ? W_OK : 0);
}

// Without an entry cache a confirmed FUSE_LOOKUP has resolved the name, and root may read and write
// whatever the mode is. So no change on the volume can affect the answer.
bool is_open_unconditional(const FuseRequest& request, InodeId inode_id, int open_flags) {
  FileSystem& file_system = request.get_file_system();
  return request.get_mount().cache == KernelCache::kNothing && request.get_caller().uid == 0 &&
         get_access_mask(open_flags) != X_OK && file_system.get_known_version(inode_id) != 0 &&
         file_system.check_failure();
}

// Also opens directories. The inode counts as open from now, so that an unlink during the round
// trip cannot free its data.
void handle_open(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  const int flags = file_info->flags;
  request.get_mount().kernel_inodes.add_open_file(inode_id);
  const auto reply = [request, inode_id, flags](const FileResult<FileStatus>& status) {
    if (status) {
      request.reply_open_file(inode_id, flags);
    } else {
      request.get_mount().kernel_inodes.remove_open_file(inode_id);
      request.reply_error(status.error());
    }
  };
  if ((flags & O_TRUNC) != 0) {
    request.get_file_system().change_attributes(
        request.get_caller(/*defers_acknowledgement=*/true), inode_id,
        {.size = 0, .access_mask = get_access_mask(flags)}, reply);
  } else if (is_open_unconditional(request, inode_id, flags)) {
    request.reply_open_file(inode_id, flags);
  } else {
    request.get_file_system().get_status(request.get_caller(), inode_id, get_access_mask(flags),
                                         reply);
  }
}

void handle_release(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  KernelInodes& kernel_inodes = request.get_mount().kernel_inodes;
  kernel_inodes.remove_open_file(inode_id);
  if ((file_info->flags & O_ACCMODE) != O_RDONLY) {
    kernel_inodes.writing_thread_ids.erase(inode_id);
  }
  request.reply_error(0);
}

void handle_read(fuse_req_t handle, fuse_ino_t inode_id, std::size_t length, off_t offset,
                 fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  request.get_file_system().read_file(inode_id, offset, length,
                                      request.make_callback(&FuseRequest::reply_data));
}

void handle_write(fuse_req_t handle, fuse_ino_t inode_id, const char* data, std::size_t length,
                  off_t offset, fuse_file_info* file_info) {
  const FuseRequest request(handle);
  request.get_file_system().write_file(
      request.get_caller(/*defers_acknowledgement=*/(file_info->flags & O_DSYNC) == 0), inode_id,
      offset, to_bytes({data, length}),
      request.make_callback([length](FuseRequest request, const FileStatus& /*status*/) {
        fuse_reply_write(request.get_handle(), length);
      }));
}

Callback<void> make_acknowledgement_callback(FuseRequest request) {
  return [request](const Result<void>& result) {
    request.reply_error(result ? 0 : get_file_errno(result.error()));
  };
}

void handle_fsync(fuse_req_t handle, fuse_ino_t /*inode_id*/, int /*is_data_only*/,
                  fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  request.get_file_system().await_changes(make_acknowledgement_callback(request));
}

void handle_flush(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  request.get_file_system().await_inode(inode_id, make_acknowledgement_callback(request));
}

// After ENOSYS the kernel opens without a request, and caches the contents.
void decline_open(fuse_req_t handle, fuse_ino_t /*inode_id*/, fuse_file_info* /*file_info*/) {
  FuseRequest(handle).reply_error(ENOSYS);
}

void handle_fallocate(fuse_req_t handle, fuse_ino_t inode_id, int flags, off_t offset, off_t length,
                      fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  if ((flags & ~(FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE)) != 0) {
    request.reply_error(EOPNOTSUPP);
    return;
  }
  const AllocateMode mode = (flags & FALLOC_FL_PUNCH_HOLE) != 0  ? AllocateMode::kPunchHole
                            : (flags & FALLOC_FL_KEEP_SIZE) != 0 ? AllocateMode::kKeepSize
                                                                 : AllocateMode::kExtendSize;
  request.get_file_system().allocate_range(request.get_caller(/*defers_acknowledgement=*/true),
                                           inode_id, offset, length, mode,
                                           request.make_callback(&FuseRequest::reply_success));
}

// The kernel sends only SEEK_HOLE and SEEK_DATA.
void handle_lseek(fuse_req_t handle, fuse_ino_t inode_id, off_t offset, int whence,
                  fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  request.get_file_system().seek_hole_or_data(
      inode_id, offset, whence == SEEK_HOLE,
      request.make_callback([](FuseRequest request, std::uint64_t position) {
        fuse_reply_lseek(request.get_handle(), static_cast<off_t>(position));
      }));
}

// ENOSYS would reach the caller, which expects ENOTTY from a file.
void handle_ioctl(fuse_req_t handle, fuse_ino_t /*inode_id*/, unsigned int /*command*/,
                  void* /*argument*/, fuse_file_info* /*file_info*/, unsigned /*flags*/,
                  const void* /*input*/, std::size_t /*input_size*/, std::size_t /*output_size*/) {
  FuseRequest(handle).reply_error(ENOTTY);
}

}  // namespace

void add_file_handlers(fuse_lowlevel_ops& operations, const MountState& mount) {
  operations.init = handle_init;
  operations.getattr = handle_getattr;
  operations.access = handle_access;
  operations.setattr = handle_setattr;
  operations.open = mount.cache == KernelCache::kAllForever ? decline_open : handle_open;
  operations.opendir = mount.is_everything_cached() ? decline_open : handle_open;
  // Without a handler the kernel stops sending FUSE_FLUSH; close still writes mapped stores.
  operations.flush = mount.options.is_write_back ? handle_flush : nullptr;
  operations.release = operations.releasedir = handle_release;
  operations.read = handle_read;
  operations.write = handle_write;
  operations.fsync = operations.fsyncdir = handle_fsync;
  operations.fallocate = handle_fallocate;
  operations.lseek = handle_lseek;
  operations.ioctl = handle_ioctl;
}

}  // namespace ramvol
