#include "fuse/mount_point.h"

#include <fcntl.h>

#include <utility>

#include "os/mount_users.h"

namespace ramvol {

MountPoint::MountPoint(const std::filesystem::path& directory, std::filesystem::path mount_target)
    : device_(read_device(AT_FDCWD, directory.c_str())),
      mount_target_(std::move(mount_target)),
      is_target_link_(mount_target_ != directory) {}

bool MountPoint::is_detached() const { return !mounted_device_.is_in_mount_table(); }

// The link itself leads to the directory beneath the mounts.
std::filesystem::path MountPoint::resolve_target() const {
  std::error_code error;
  return is_target_link_ ? std::filesystem::read_symlink(mount_target_, error) : mount_target_;
}

bool MountPoint::is_topmost_mount() const {
  return !keeps_mounts && read_device(AT_FDCWD, resolve_target().c_str()) == device_;
}

FileDescriptor MountPoint::open_topmost_root() const {
  return FileDescriptor(is_topmost_mount() ? open(resolve_target().c_str(), O_PATH | O_CLOEXEC)
                                           : -1);
}

}  // namespace ramvol
