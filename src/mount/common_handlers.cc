#include "mount/common_handlers.h"

#include <unistd.h>

#include <cerrno>

#include "mount/kernel_workarounds/caller_privileges.h"

namespace ramvol {
namespace {

constexpr std::string_view kUserPrefix = "user.";
constexpr std::string_view kTrustedPrefix = "trusted.";

// Within a path, the kernel checks the search permission on the parent first, which confirms the
// attachment.
void handle_lookup(fuse_req_t handle, fuse_ino_t parent_id, const char* name) {
  const FuseRequest request(handle);
  const Caller caller{.has_confirmed = !is_handle_lookup(name)};
  KillableRequests& requests = request.get_backend().killable_requests;
  request.get_file_system().look_up_entry(caller, {parent_id, name},
                                          [request, &requests, id = requests.add_request(handle)](
                                              const FileResult<FileStatus>& status) {
                                            if (!requests.remove_request(id)) {
                                              return;
                                            }
                                            if (status) {
                                              request.reply_entry(*status);
                                            } else if (status.error() == ENOENT) {
                                              request.reply_missing_entry();
                                            } else {
                                              request.reply_error(status.error());
                                            }
                                          });
}

void handle_readlink(fuse_req_t handle, fuse_ino_t inode_id) {
  const FuseRequest request(handle);
  request.get_file_system().read_link(
      request.get_caller(), inode_id,
      request.make_callback([](FuseRequest request, const std::string& target) {
        fuse_reply_readlink(request.get_handle(), target.c_str());
      }));
}

template <bool kHasAttributes>
void handle_readdir(fuse_req_t handle, fuse_ino_t inode_id, std::size_t capacity, off_t cookie,
                    fuse_file_info* /*file_info*/) {
  constexpr std::size_t kMinEntryBytes = kHasAttributes ? 160 : 32;
  const FuseRequest request(handle);
  request.get_file_system().list_directory(
      inode_id, cookie, capacity / kMinEntryBytes,
      request.make_callback([capacity](FuseRequest request, const auto& entries) {
        request.reply_listing(entries, capacity, kHasAttributes);
      }));
}

void reply_with_usage(const FuseRequest& request) {
  request.get_file_system().get_usage(
      request.make_callback([](FuseRequest request, const FileSystemUsage& usage) {
        // An empty file with a short name is charged about 300 bytes.
        constexpr std::uint64_t kInodesPerPage = 12;
        struct statvfs result{};
        result.f_bsize = result.f_frsize = kPageSize;
        result.f_blocks = usage.total_pages;
        result.f_bfree = usage.free_pages;
        result.f_bavail = usage.free_data_pages;
        result.f_ffree = result.f_favail = usage.free_pages * kInodesPerPage;
        result.f_files = usage.inode_count + result.f_ffree;
        result.f_namemax = kMaxNameBytes;
        fuse_reply_statfs(request.get_handle(), &result);
      }));
}

// This is the last request of umount(8), after which its caller may kill the mount.
void handle_statfs(fuse_req_t handle, fuse_ino_t inode_id) {
  const FuseRequest request(handle);
  if (inode_id == kRootInodeId && !request.get_backend().options.is_private) {
    request.get_file_system().await_changes(
        [request](const Result<void>& /*result*/) { reply_with_usage(request); });
  } else {
    reply_with_usage(request);
  }
}

// A `capacity` of 0 asks for the length.
void reply_text(FuseRequest request, std::string_view text, std::size_t capacity) {
  if (capacity == 0) {
    fuse_reply_xattr(request.get_handle(), text.size());
  } else if (text.size() > capacity) {
    request.reply_error(ERANGE);
  } else {
    request.reply_data(to_bytes(text));
  }
}

void handle_getxattr(fuse_req_t handle, fuse_ino_t inode_id, const char* name,
                     std::size_t capacity) {
  const FuseRequest request(handle);
  const int error = check_attribute_name(name);
  error == 0 ? reply_attribute(request, inode_id, name, capacity) : request.reply_error(error);
}

void handle_listxattr(fuse_req_t handle, fuse_ino_t inode_id, std::size_t capacity) {
  const FuseRequest request(handle);
  request.get_file_system().get_extended_attributes(
      Caller(), inode_id, std::nullopt,
      request.make_callback([capacity](FuseRequest request, const auto& values) {
        std::string names;
        for (const auto& [name, value] : values) {
          if (check_attribute_name(name) == 0 &&
              (!name.starts_with(kTrustedPrefix) || may_list_trusted_attributes(request))) {
            names.append(name).push_back('\0');
          }
        }
        reply_text(request, names, capacity);
      }));
}

// ENOSYS would reach the caller, which expects ENOTTY from a file.
void handle_ioctl(fuse_req_t handle, fuse_ino_t /*inode_id*/, unsigned int /*command*/,
                  void* /*argument*/, fuse_file_info* /*file_info*/, unsigned /*flags*/,
                  const void* /*input*/, std::size_t /*input_size*/, std::size_t /*output_size*/) {
  FuseRequest(handle).reply_error(ENOTTY);
}

// Converts to the handler of any request.
template <int kError>
constexpr auto kReplyWithError =
    [](fuse_req_t handle, auto... /*arguments*/) { FuseRequest(handle).reply_error(kError); };

}  // namespace

fuse_lowlevel_ops make_read_only_operations() {
  fuse_lowlevel_ops operations{};
  operations.lookup = handle_lookup;
  operations.readlink = handle_readlink;
  operations.readdir = handle_readdir<false>;
  operations.readdirplus = handle_readdir<true>;
  operations.statfs = handle_statfs;
  operations.getxattr = handle_getxattr;
  operations.listxattr = handle_listxattr;
  operations.lseek = handle_stored_lseek;
  operations.ioctl = handle_ioctl;
  operations.fsync = operations.fsyncdir = kReplyWithError<0>;
  operations.mknod = kReplyWithError<EROFS>;
  operations.mkdir = kReplyWithError<EROFS>;
  operations.symlink = kReplyWithError<EROFS>;
  operations.create = kReplyWithError<EROFS>;
  operations.link = kReplyWithError<EROFS>;
  operations.unlink = kReplyWithError<EROFS>;
  operations.rmdir = kReplyWithError<EROFS>;
  operations.rename = kReplyWithError<EROFS>;
  operations.setattr = kReplyWithError<EROFS>;
  operations.setxattr = kReplyWithError<EROFS>;
  operations.removexattr = kReplyWithError<EROFS>;
  return operations;
}

// Without FUSE_CAP_ATOMIC_O_TRUNC, O_TRUNC is a FUSE_SETATTR that can clear the set-id bits. The
// kernel gives out file handles, for example to overlayfs, even without FUSE_CAP_EXPORT_SUPPORT.
void configure_connection(fuse_conn_info& connection, unsigned int extra_capabilities,
                          unsigned int max_background_count) {
  connection.want = connection.capable &
                    (FUSE_CAP_ASYNC_READ | FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_PARALLEL_DIROPS |
                     FUSE_CAP_EXPORT_SUPPORT | extra_capabilities);
  connection.max_write = kMaxTransferBytes;
  connection.max_background = max_background_count;
}

// The kernel sends only SEEK_HOLE and SEEK_DATA.
void handle_stored_lseek(fuse_req_t handle, fuse_ino_t inode_id, off_t offset, int whence,
                         fuse_file_info* /*file_info*/) {
  const FuseRequest request(handle);
  request.get_file_system().seek_hole_or_data(
      inode_id, offset, whence == SEEK_HOLE,
      request.make_callback([](FuseRequest request, std::uint64_t position) {
        fuse_reply_lseek(request.get_handle(), static_cast<off_t>(position));
      }));
}

// Nothing would enforce an ACL or a security
// label. After EOPNOTSUPP, `ls` stops asking for them.
int check_attribute_name(std::string_view name) {
  if (name == kUserPrefix || name == kTrustedPrefix) {
    return EINVAL;
  }
  return name.starts_with(kUserPrefix) || name.starts_with(kTrustedPrefix) ||
                 name == kCapabilityAttributeName
             ? 0
             : EOPNOTSUPP;
}

void reply_attribute(const FuseRequest& request, InodeId inode_id, const std::string& name,
                     std::size_t capacity) {
  // For a user attribute the kernel has just checked the read permission, which confirms.
  const bool has_confirmed = name.starts_with(kUserPrefix);
  request.get_file_system().get_extended_attributes(
      {.has_confirmed = has_confirmed}, inode_id, name,
      request.make_callback([capacity](FuseRequest request, const auto& values) {
        if (values.empty()) {
          request.reply_error(ENODATA);
        } else {
          reply_text(request, values.begin()->second, capacity);
        }
      }));
}

}  // namespace ramvol
