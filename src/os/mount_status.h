// Checks single mounts without reading the mount table.
//
// Each mount or unmount wakes every job of the namespace. If all of them read the table, the cost
// grows with the cube of the job count. These checks need statmount() of Linux 6.8; on an earlier
// kernel the table is still read. See journal/measurements/main-job.md.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

#include "os/mount_table.h"

namespace ramvol {

// A file system that has been mounted in this process's namespace.
class MountedDevice {
 public:
  MountedDevice() = default;
  explicit MountedDevice(dev_t device);

  // Returns whether the mount table has any entry for the device.
  [[nodiscard]] bool is_in_mount_table();

 private:
  dev_t device_ = 0;
  std::uint64_t unique_id_ = 0;  // Of one of its mounts, or 0.
};

// A mount, and the directory that it had in an earlier table.
class MountLocation {
 public:
  explicit MountLocation(const MountEntry& mount);

  // Returns true only if that directory leads to the mount, and no other mount is inside it. After
  // false, only the table can tell. It sends no request to a file system.
  [[nodiscard]] bool is_certainly_unchanged() const;

 private:
  std::filesystem::path directory_;
  std::filesystem::path parent_directory_ = directory_.parent_path();
  std::uint64_t unique_id_;  // 0 if it is unknown.
};

}  // namespace ramvol
