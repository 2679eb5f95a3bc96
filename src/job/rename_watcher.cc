#include "job/rename_watcher.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>

namespace ramvol {
namespace {

struct statx read_cached_path_status(const std::filesystem::path& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, STATX_INO, &status);
  return status;
}

}  // namespace

void RenameWatcher::watch_paths(const std::vector<std::filesystem::path>& paths) {
  inotify_.reset(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  for (const std::filesystem::path& path : paths) {
    const struct statx status = read_cached_path_status(path);
    // A rename of the source of a bind mount does not change the path of that mount.
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) {
      paths_by_watch_id_.emplace(
          inotify_add_watch(inotify_.get(), path.c_str(), IN_MOVE_SELF | IN_DONT_FOLLOW),
          WatchedPath{path, status.stx_ino});
    }
  }
}

// An event of the watched inode itself has no name.
std::optional<std::filesystem::path> RenameWatcher::find_renamed_path() const {
  inotify_event event{};
  while (read(inotify_.get(), &event, sizeof(event)) > 0) {
    if ((event.mask & IN_MOVE_SELF) != 0) {
      const WatchedPath& watched = paths_by_watch_id_.at(event.wd);
      if (read_cached_path_status(watched.path).stx_ino == watched.inode_number) {
        return watched.path;
      }
    }
  }
  return std::nullopt;
}

}  // namespace ramvol
