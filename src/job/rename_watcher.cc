#include "job/rename_watcher.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <utility>

namespace ramvol {
namespace {

struct statx read_cached_path_status(const std::filesystem::path& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, STATX_INO | STATX_TYPE,
        &status);
  return status;
}

// A user has 128 instances by default, in all namespaces together, and no interface counts them.
FileDescriptor create_spare_inotify_instance() {
  constexpr std::size_t kReservedInstanceCount = 8;  // For other programs.
  std::array<FileDescriptor, kReservedInstanceCount + 1> instances;
  for (FileDescriptor& instance : instances) {
    instance.reset(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    if (!instance.is_valid()) {
      return {};
    }
  }
  return std::move(instances.front());
}

}  // namespace

void RenameWatcher::watch_paths(const std::vector<std::filesystem::path>& paths) {
  inotify_ = create_spare_inotify_instance();
  for (const std::filesystem::path& path : paths) {
    const struct statx status = read_cached_path_status(path);
    const bool is_link = S_ISLNK(status.stx_mode);
    // A rename of the source of a bind mount does not change the path of that mount.
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
      continue;
    }
    const int watch_id =
        inotify_add_watch(inotify_.get(), (is_link ? path.parent_path() : path).c_str(),
                          (is_link ? IN_MOVED_FROM : IN_MOVE_SELF) | IN_DONT_FOLLOW | IN_MASK_ADD);
    if (watch_id >= 0) {
      paths_by_watch_id_.emplace(watch_id, WatchedPath{path, status.stx_ino, is_link});
    }
  }
}

void RenameWatcher::read_events() {
  constexpr std::size_t kBufferBytes = 16 * (sizeof(inotify_event) + NAME_MAX + 1);
  alignas(inotify_event) std::array<char, kBufferBytes> buffer{};
  for (ssize_t length = 0; (length = read(inotify_.get(), buffer.data(), buffer.size())) > 0;) {
    for (std::size_t offset = 0; std::cmp_less(offset, length);) {
      const auto& event = *reinterpret_cast<const inotify_event*>(&buffer[offset]);
      handle_event(event);
      offset += sizeof(event) + event.len;
    }
  }
}

// After an overflow, any path may have been renamed.
void RenameWatcher::handle_event(const inotify_event& event) {
  for (auto& [watch_id, watched] : paths_by_watch_id_) {
    const bool is_rename =
        watched.is_link ? (event.mask & IN_MOVED_FROM) != 0 && watched.path.filename() == event.name
                        : (event.mask & IN_MOVE_SELF) != 0;
    watched.was_renamed |= (event.mask & IN_Q_OVERFLOW) != 0 || (watch_id == event.wd && is_rename);
  }
}

std::optional<std::filesystem::path> RenameWatcher::find_renamed_path() {
  read_events();
  for (const auto& [watch_id, watched] : paths_by_watch_id_) {
    if (watched.was_renamed &&
        read_cached_path_status(watched.path).stx_ino == watched.inode_number) {
      return watched.path;
    }
  }
  return std::nullopt;
}

}  // namespace ramvol
