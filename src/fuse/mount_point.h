// The directory on which this process has mounted a file system. Other processes can unmount or
// cover it while the FUSE connection lasts, so the device number identifies the mount. No method
// sends a FUSE request.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/file_descriptor.h"
#include "os/mount_status.h"

namespace ramvol {

class MountPoint {
 public:
  // `directory` has just been mounted through `mount_target`, which is the same path or a link in
  // /proc/self/fd.
  MountPoint(const std::filesystem::path& directory, std::filesystem::path mount_target);

  [[nodiscard]] dev_t get_device() const { return device_; }
  // Returns whether the mount namespace of this process has the file system nowhere.
  [[nodiscard]] bool is_detached() const;
  // Returns whether unmounting `mount_target` would remove this file system, and no other.
  [[nodiscard]] bool is_topmost_mount() const;
  // Returns a descriptor with O_PATH if so.
  [[nodiscard]] FileDescriptor open_topmost_root() const;

  // Makes is_topmost_mount() false for all mounts of this process, so they stay when they end.
  static void keep_all_mounted() { keeps_mounts = true; }

 private:
  // Returns an empty path after a failure.
  [[nodiscard]] std::filesystem::path resolve_target() const;

  static inline bool keeps_mounts = false;

  dev_t device_;
  mutable MountedDevice mounted_device_{device_};
  std::filesystem::path mount_target_;
  bool is_target_link_;
};

}  // namespace ramvol
