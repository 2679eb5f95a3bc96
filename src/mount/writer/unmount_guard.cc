#include "mount/writer/unmount_guard.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <optional>
#include <utility>
#include <vector>

#include "os/mount_users.h"

namespace ramvol {
namespace {

// The path could lead through this process's own mount, so the lookup must send no request. Any
// concurrent change of a mount table fails such a lookup. Returns nothing if all attempts fail.
std::optional<FileDescriptor> open_moved_mount(dev_t device) {
  constexpr std::size_t kDirectoryFieldIndex = 4;
  constexpr int kMaxCachedLookupCount = 10;
  const std::vector<std::string> fields =
      absl::StrSplit(find_mount_table_line("/proc/self", device).value_or(""), ' ');
  std::string path;
  if (fields.size() <= kDirectoryFieldIndex ||
      !absl::CUnescape(fields[kDirectoryFieldIndex], &path)) {
    return FileDescriptor();
  }
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  FileDescriptor directory;
  for (int count = 0; count < kMaxCachedLookupCount && !directory.is_valid(); ++count) {
    directory.reset(
        static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof(how))));
  }
  return directory.is_valid() ? std::optional(std::move(directory)) : std::nullopt;
}

}  // namespace

UnmountGuard::UnmountGuard(const std::filesystem::path& directory, dev_t device)
    : parent_directory_(open(directory.parent_path().c_str(), O_PATH | O_CLOEXEC)),
      entry_name_(directory.filename()),
      device_(device) {}

void UnmountGuard::set_busy(bool is_busy) {
  const bool was_busy = std::exchange(is_busy_, is_busy);
  is_unreachable_ &= is_busy;
  if (is_busy && !root_directory_.is_valid()) {
    root_directory_.reset(
        openat(parent_directory_.get(), entry_name_.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    if (!was_busy && read_device(root_directory_.get(), "") != device_) {
      std::optional<FileDescriptor> directory = open_moved_mount(device_);
      is_unreachable_ = !directory;
      root_directory_ = std::move(directory).value_or(FileDescriptor());
    }
    is_busy = read_device(root_directory_.get(), "") == device_;
  }
  if (!is_busy) {
    root_directory_.reset();
  }
}

}  // namespace ramvol
