// Makes an unmount fail with EBUSY while deferred changes or queued write-backs are unsaved.
//
// No request precedes an unmount, and none can fail it. So this holds a descriptor of the mount.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"

namespace ramvol {

class UnmountGuard {
 public:
  // The file system `device` has just been mounted on `directory`.
  UnmountGuard(const std::filesystem::path& directory, dev_t device);

  // Sends no request to the mount. Cannot make it busy while another mount covers it.
  void set_busy(bool is_busy);
  // Returns whether the mount should be busy, but was moved to a path whose lookup needs a request.
  [[nodiscard]] bool is_mount_unreachable() const { return is_unreachable_; }

 private:
  FileDescriptor parent_directory_;
  std::string entry_name_;
  dev_t device_;
  bool is_busy_ = false;
  bool is_unreachable_ = false;
  FileDescriptor root_directory_;
};

}  // namespace ramvol
