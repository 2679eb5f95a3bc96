#include "mount/unmount_guard.h"

#include <fcntl.h>

#include "mount/mount_users.h"

namespace ramvol {

UnmountGuard::UnmountGuard(const std::filesystem::path& directory, dev_t device)
    : parent_directory_(open(directory.parent_path().c_str(), O_PATH | O_CLOEXEC)),
      entry_name_(directory.filename()),
      device_(device) {}

void UnmountGuard::set_busy(bool is_busy) {
  if (is_busy && !root_directory_.is_valid()) {
    root_directory_.reset(
        openat(parent_directory_.get(), entry_name_.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    is_busy = read_device(root_directory_.get(), "") == device_;
  }
  if (!is_busy) {
    root_directory_.reset();
  }
}

}  // namespace ramvol
