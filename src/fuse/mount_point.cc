#include "fuse/mount_point.h"

#include <fcntl.h>

#include <utility>

#include "os/mount_users.h"

namespace ramvol {

MountPoint::MountPoint(const std::filesystem::path& directory, std::filesystem::path mount_target)
    : device_(read_device(AT_FDCWD, directory.c_str())),
      mount_target_(std::move(mount_target)),
      is_target_link_(mount_target_ != directory) {}

bool MountPoint::is_detached() const { return !find_mount_table_line("/proc/self", device_); }

// The link itself leads to the directory beneath the mounts.
bool MountPoint::is_topmost_mount() const {
  std::error_code error;
  const std::filesystem::path path =
      is_target_link_ ? std::filesystem::read_symlink(mount_target_, error) : mount_target_;
  return !keeps_mounts && !error && read_device(AT_FDCWD, path.c_str()) == device_;
}

}  // namespace ramvol
