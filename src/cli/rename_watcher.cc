#include "cli/rename_watcher.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>

namespace ramvol {
namespace {

// A rename of the source of a bind mount does not change the path of that mount.
bool is_mount_root(const std::filesystem::path& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, 0, &status);
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

}  // namespace

void RenameWatcher::watch_paths(const std::vector<std::filesystem::path>& paths) {
  inotify_.reset(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  for (const std::filesystem::path& path : paths) {
    if (!is_mount_root(path)) {
      paths_by_watch_id_.emplace(
          inotify_add_watch(inotify_.get(), path.c_str(), IN_MOVE_SELF | IN_DONT_FOLLOW), path);
    }
  }
}

// An event of the watched inode itself has no name.
std::optional<std::filesystem::path> RenameWatcher::find_renamed_path() const {
  inotify_event event{};
  while (read(inotify_.get(), &event, sizeof(event)) > 0) {
    if ((event.mask & IN_MOVE_SELF) != 0) {
      return paths_by_watch_id_.at(event.wd);
    }
  }
  return std::nullopt;
}

}  // namespace ramvol
