#include "fs/import/local_file.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/mman.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace ramvol {
namespace {

Timestamp convert_timespec(const timespec& time) { return {time.tv_sec, time.tv_nsec}; }

// Returns whether a security module gives this attribute to every new file, as SELinux does.
bool is_automatic_label(const std::string& name) {
  const FileDescriptor file(memfd_create("label", MFD_CLOEXEC));
  return fgetxattr(file.get(), name.c_str(), nullptr, 0) >= 0;
}

// The calls with a descriptor refuse O_PATH. Its link in /proc leads to the file itself, even if
// that is a symbolic link.
Result<void> read_local_attributes(int descriptor, ImportedInode& inode) {
  const bool is_open = S_ISREG(inode.attributes.mode) || S_ISDIR(inode.attributes.mode);
  const std::string path = is_open ? "" : fmt::format("/proc/self/fd/{}", descriptor);
  const auto list_names = [&](std::string& names) {
    return is_open ? flistxattr(descriptor, names.data(), names.size())
                   : listxattr(path.c_str(), names.data(), names.size());
  };
  std::string names;
  ssize_t length = list_names(names);
  if (length > 0) {
    names.resize(length);
    length = list_names(names);
  }
  if (length <= 0) {
    return length == 0 || errno == ENOTSUP ? Result<void>() : make_system_error("listxattr");
  }
  names.resize(length - 1);
  std::string value(XATTR_SIZE_MAX, '\0');
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(names, '\0'))) {
    if (!is_stored_attribute_name(name)) {
      if (is_automatic_label(name)) {
        continue;
      }
      return make_error(ErrorCode::kInvalidArgument,
                        "attribute={} is not supported, because a volume stores no ACL or security "
                        "label; with the option no-staging, the call that sets it fails instead",
                        quote_name(name));
    }
    length = is_open ? fgetxattr(descriptor, name.c_str(), value.data(), value.size())
                     : getxattr(path.c_str(), name.c_str(), value.data(), value.size());
    if (length < 0) {
      return make_system_error("getxattr " + quote_name(name));
    }
    inode.extended_attributes.emplace(name, value.substr(0, length));
  }
  return {};
}

}  // namespace

// Linux's device numbers have 32 bits, with the encoding that FUSE uses.
InodeAttributes convert_file_status(const struct stat& status) {
  return {.size = static_cast<std::uint64_t>(status.st_size),
          .access_time = convert_timespec(status.st_atim),
          .modification_time = convert_timespec(status.st_mtim),
          .change_time = convert_timespec(status.st_ctim),
          .mode = status.st_mode,
          .uid = status.st_uid,
          .gid = status.st_gid,
          .device_number = static_cast<std::uint32_t>(status.st_rdev)};
}

Result<ImportedInode> read_local_inode(int descriptor, const struct stat& status) {
  ImportedInode inode{convert_file_status(status)};
  if (S_ISLNK(status.st_mode)) {
    inode.link_target.resize(kMaxLinkTargetBytes + 1);
    const ssize_t length =
        readlinkat(descriptor, "", inode.link_target.data(), inode.link_target.size());
    if (length < 0) {
      return make_system_error("readlink");
    }
    inode.link_target.resize(length);
  }
  RAMVOL_RETURN_IF_ERROR(read_local_attributes(descriptor, inode));
  return inode;
}

Result<std::vector<Extent>> list_data_extents(int descriptor, const struct stat& status) {
  std::vector<Extent> extents;
  for (off_t offset = 0; offset < status.st_size;) {
    const off_t end = lseek(descriptor, offset, SEEK_HOLE);
    if (end > offset) {
      extents.push_back(
          {.offset = static_cast<std::uint64_t>(offset),
           .length = static_cast<std::uint64_t>(std::min(end, status.st_size) - offset)});
    }
    offset = end < 0 || end >= status.st_size ? end : lseek(descriptor, end, SEEK_DATA);
    if (offset < 0) {
      return errno == ENXIO && end >= 0 ? Result<std::vector<Extent>>(std::move(extents))
                                        : make_system_error("lseek");
    }
  }
  return extents;
}

Result<void> read_local_bytes(int descriptor, std::uint64_t offset, MutableBytes destination) {
  while (!destination.empty()) {
    const ssize_t length =
        pread(descriptor, destination.data(), destination.size(), static_cast<off_t>(offset));
    if (length <= 0) {
      return length < 0
                 ? make_system_error("read")
                 : make_error(ErrorCode::kSystem,
                              "the file was truncated to {} bytes while it was read", offset);
    }
    offset += length;
    destination = destination.subspan(length);
  }
  return {};
}

}  // namespace ramvol
