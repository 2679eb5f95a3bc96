#include "mount/writable/change_handlers.h"

#include <fcntl.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <utility>

#include "mount/common_handlers.h"

namespace ramvol {
namespace {

void create_inode(fuse_req_t handle, const EntryName& entry, const NewInode& new_inode) {
  const FuseRequest request(handle);
  request.get_file_system().create_inode(request.get_caller(), entry, new_inode,
                                         request.make_callback(&FuseRequest::reply_entry));
}

void handle_mknod(fuse_req_t handle, fuse_ino_t parent_id, const char* name, mode_t mode,
                  dev_t device_number) {
  create_inode(handle, {parent_id, name}, {mode, static_cast<std::uint32_t>(device_number)});
}

void handle_mkdir(fuse_req_t handle, fuse_ino_t parent_id, const char* name, mode_t mode) {
  create_inode(handle, {parent_id, name}, {S_IFDIR | mode});
}

void handle_symlink(fuse_req_t handle, const char* target, fuse_ino_t parent_id, const char* name) {
  create_inode(handle, {parent_id, name}, {.mode = S_IFLNK | ACCESSPERMS, .link_target = target});
}

void change_extended_attribute(fuse_req_t handle, InodeId inode_id,
                               const ExtendedAttributeChange& change) {
  const FuseRequest request(handle);
  if (const int error = check_attribute_name(change.name); error != 0) {
    request.reply_error(error);
    return;
  }
  request.get_file_system().change_extended_attribute(
      request.get_caller(), inode_id, change, request.make_callback(&FuseRequest::reply_success));
}

void handle_setxattr(fuse_req_t handle, fuse_ino_t inode_id, const char* name, const char* value,
                     std::size_t length, int flags) {
  change_extended_attribute(handle, inode_id,
                            {.name = name,
                             .value = std::string(value, length),
                             .must_exist = (flags & XATTR_REPLACE) != 0,
                             .must_not_exist = (flags & XATTR_CREATE) != 0});
}

void handle_removexattr(fuse_req_t handle, fuse_ino_t inode_id, const char* name) {
  change_extended_attribute(handle, inode_id, {.name = name});
}

}  // namespace

fuse_lowlevel_ops make_writable_operations() {
  fuse_lowlevel_ops operations = make_read_only_operations();
  operations.mknod = handle_mknod;
  operations.mkdir = handle_mkdir;
  operations.symlink = handle_symlink;
  operations.setxattr = handle_setxattr;
  operations.removexattr = handle_removexattr;
  return operations;
}

void create_file(const FuseRequest& request, const EntryName& entry, mode_t mode,
                 FileSystem::ChangeCallback callback) {
  const Caller caller = request.get_caller(/*defers_acknowledgement=*/true);
  if (entry.name == kUnnamedFileName) {
    request.get_file_system().create_unnamed_file(caller, entry.parent_id, mode,
                                                  std::move(callback));
  } else {
    request.get_file_system().create_inode(caller, entry, {mode}, std::move(callback));
  }
}

void rename_entry(const FuseRequest& request, const EntryName& source, const EntryName& target,
                  unsigned int flags, FileSystem::ChangeCallback callback) {
  const unsigned int mode_flags = flags & ~RENAME_WHITEOUT;
  if (mode_flags != 0 && mode_flags != RENAME_NOREPLACE && mode_flags != RENAME_EXCHANGE) {
    callback(tl::unexpected(EINVAL));
    return;
  }
  const RenameMode mode = mode_flags == 0                  ? RenameMode::kReplace
                          : mode_flags == RENAME_NOREPLACE ? RenameMode::kNoReplace
                                                           : RenameMode::kExchange;
  std::invoke(flags == mode_flags ? &FileSystem::rename_entry : &FileSystem::rename_with_whiteout,
              request.get_file_system(), request.get_caller(), source, target, mode,
              std::move(callback));
}

void seek_in_mapped_file(const FuseRequest& request, InodeId inode_id, off_t offset, int whence) {
  request.get_file_system().get_status(
      request.get_caller(), inode_id,
      request.make_callback([=](FuseRequest request, const FileStatus& status) {
        if (offset < 0 || std::cmp_greater_equal(offset, status.size)) {
          request.reply_error(ENXIO);
        } else {
          fuse_reply_lseek(request.get_handle(),
                           whence == SEEK_HOLE ? static_cast<off_t>(status.size) : offset);
        }
      }));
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

FileResult<AllocateMode> decode_allocate_mode(int flags) {
  switch (flags) {
    case 0:
      return AllocateMode::kExtendSize;
    case FALLOC_FL_KEEP_SIZE:
      return AllocateMode::kKeepSize;
    case FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE:
      return AllocateMode::kPunchHole;
    default:
      return tl::unexpected(EOPNOTSUPP);
  }
}

}  // namespace ramvol
