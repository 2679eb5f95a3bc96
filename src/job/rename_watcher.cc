#include "job/rename_watcher.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/fanotify.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "fuse/helper_thread.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

struct statx read_cached_path_status(const std::filesystem::path& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, STATX_INO | STATX_TYPE,
        &status);
  return status;
}

struct statx read_cached_times(const FileDescriptor& file) {
  struct statx status{};
  statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status);
  return status;
}

bool is_same_timestamp(const statx_timestamp& first, const statx_timestamp& second) {
  return first.tv_sec == second.tv_sec && first.tv_nsec == second.tv_nsec;
}

bool is_mount_root(const struct statx& status) {
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

// On other types, such as NFS and FUSE, another machine can rename a directory without an event.
bool is_on_local_file_system(const std::filesystem::path& path) {
  constexpr std::array<std::uint32_t, 5> kLocalTypes = {
      BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC, XFS_SUPER_MAGIC};
  struct statfs status{};
  return statfs(path.c_str(), &status) == 0 &&
         std::ranges::count(kLocalTypes, static_cast<std::uint32_t>(status.f_type)) > 0;
}

int create_inotify_instance() { return inotify_init1(IN_NONBLOCK | IN_CLOEXEC); }

// With FAN_REPORT_FID it needs no privilege, and its events carry no descriptor.
int create_fanotify_instance() {
  return fanotify_init(FAN_REPORT_FID | FAN_NONBLOCK | FAN_CLOEXEC, O_RDONLY);
}

// A user has 128 of each kind by default, in all namespaces together, and no interface counts them.
FileDescriptor create_spare_instance(int (*create_instance)()) {
  constexpr std::size_t kReservedInstanceCount = 8;  // For other programs.
  std::array<FileDescriptor, kReservedInstanceCount + 1> instances;
  for (FileDescriptor& instance : instances) {
    instance.reset(create_instance());
    if (!instance.is_valid()) {
      return {};
    }
  }
  return std::move(instances.front());
}

}  // namespace

bool PathStatus::shows_rename_since(const PathStatus& old) const {
  return !is_same_timestamp(file.stx_ctime, old.file.stx_ctime) && !shows_modification_since(old) &&
         std::tie(file.stx_mode, file.stx_uid, file.stx_gid, file.stx_nlink) ==
             std::tie(old.file.stx_mode, old.file.stx_uid, old.file.stx_gid, old.file.stx_nlink) &&
         !is_same_timestamp(parent.stx_mtime, old.parent.stx_mtime);
}

bool PathStatus::shows_modification_since(const PathStatus& old) const {
  return !is_same_timestamp(file.stx_mtime, old.file.stx_mtime);
}

// Each close waits until the kernel has freed all removed marks. This order needs only one wait.
RenameWatcher::~RenameWatcher() {
  fanotify_mark(fanotify_.get(), FAN_MARK_FLUSH, 0, AT_FDCWD, nullptr);
  inotify_.reset();
}

void RenameWatcher::watch_paths(const std::vector<std::filesystem::path>& paths) {
  inotify_ = create_spare_instance(create_inotify_instance);
  for (const std::filesystem::path& path : paths) {
    const struct statx status = read_cached_path_status(path);
    const bool is_link = S_ISLNK(status.stx_mode);
    // A rename of the source of a bind mount does not change the path of that mount.
    if (is_mount_root(status)) {
      watch_parent(path);
      continue;
    }
    const int watch_id =
        add_watch(is_link ? path.parent_path() : path,
                  (is_link ? IN_MOVE | IN_CREATE | IN_DELETE : IN_MOVE_SELF) | IN_DONT_FOLLOW);
    if (watch_id >= 0) {
      paths_by_watch_id_.emplace(watch_id, WatchedPath{path, status.stx_ino, is_link});
      continue;
    }
    SampledPath& sampled =
        sampled_paths_.emplace_back(SampledPath{{path, status.stx_ino, is_link}});
    sampled.file.reset(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    sampled.parent.reset(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
    sampled.status = {read_cached_times(sampled.file), read_cached_times(sampled.parent)};
  }
}

Result<void> RenameWatcher::watch_inner_directories(
    EventLoop& loop, const std::vector<std::filesystem::path>& directories) {
  if (directories.empty()) {
    return {};
  }
  const FileResult<int> result = HelperThread::run_task(loop, {inotify_.get()}, [&] {
    for (const std::filesystem::path& path : directories) {
      if (const int watch_id = add_watch(path, IN_MOVE_SELF | IN_DONT_FOLLOW); watch_id >= 0) {
        paths_by_watch_id_.emplace(watch_id, WatchedPath{path});
      } else {
        has_unwatched_inner_directory_ = true;
      }
    }
    return 0;
  });
  return result ? Result<void>()
                : make_system_error("start the thread that watches directory=" +
                                    directories.front().string());
}

void RenameWatcher::watch_mount_point(const MountDirectory& directory) {
  const std::string link = directory.get_descriptor_link();
  if (const std::optional<struct statx> status = read_cached_status(AT_FDCWD, link.c_str());
      status && !is_mount_root(*status)) {
    if (const int watch_id = add_watch(link, IN_MOVE_SELF); watch_id >= 0) {
      paths_by_watch_id_.emplace(watch_id, WatchedPath{directory.get_canonical_path()});
    }
  } else {
    watch_parent(directory.get_canonical_path());
  }
}

// The parent reports the renames of all its entries, which must not overflow the queue of inotify_.
// A second inotify instance would halve the number of jobs that get one.
void RenameWatcher::watch_parent(const std::filesystem::path& mount_point) {
  if (!fanotify_.is_valid()) {
    fanotify_ = create_spare_instance(create_fanotify_instance);
  }
  const std::filesystem::path parent = mount_point.parent_path();
  const bool is_marked = fanotify_mark(fanotify_.get(), FAN_MARK_ADD | FAN_MARK_DONT_FOLLOW,
                                       FAN_MOVED_FROM | FAN_ONDIR, AT_FDCWD, parent.c_str()) == 0;
  has_all_events_ = has_all_events_ && is_marked && is_on_local_file_system(parent);
}

int RenameWatcher::add_watch(const std::filesystem::path& path, std::uint32_t mask) {
  const int watch_id = inotify_add_watch(inotify_.get(), path.c_str(), mask | IN_MASK_ADD);
  has_all_events_ = has_all_events_ && watch_id >= 0 && is_on_local_file_system(path);
  return watch_id;
}

void RenameWatcher::sample_times() {
  for (SampledPath& sampled : sampled_paths_) {
    const PathStatus old = std::exchange(
        sampled.status, {read_cached_times(sampled.file), read_cached_times(sampled.parent)});
    sampled.was_renamed |= sampled.status.shows_rename_since(old);
  }
}

// A replacement since read_events() may have preceded the check, which then saw the later target.
void RenameWatcher::confirm_links() {
  std::vector<WatchedPath*> checked_links;
  for (auto& [watch_id, watched] : paths_by_watch_id_) {
    if (watched.replacement_count == 1) {
      checked_links.push_back(&watched);
    }
  }
  if (!checked_links.empty()) {
    read_events();
  }
  for (WatchedPath* link : checked_links) {
    link->replacement_count = link->replacement_count == 1 ? 0 : link->replacement_count;
  }
}

std::optional<std::filesystem::path> RenameWatcher::find_replaced_link() const {
  for (const auto& [watch_id, watched] : paths_by_watch_id_) {
    if (watched.replacement_count > 1) {
      return watched.path;
    }
  }
  return std::nullopt;
}

void RenameWatcher::read_events() {
  constexpr std::size_t kBufferBytes = 16 * (sizeof(inotify_event) + NAME_MAX + 1);
  alignas(inotify_event) std::array<char, kBufferBytes> buffer{};
  // One read cannot be starved by further events. The rest leaves the descriptor readable.
  std::ignore = read(fanotify_.get(), buffer.data(), buffer.size());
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
    if (watched.is_link && watch_id == event.wd && (event.mask & (IN_MOVED_TO | IN_CREATE)) != 0 &&
        watched.path.filename() == event.name) {
      ++watched.replacement_count;
    }
  }
}

std::optional<std::filesystem::path> RenameWatcher::find_renamed_path() {
  read_events();
  sample_times();
  const auto is_restored = [](const WatchedPath& watched) {
    return watched.was_renamed &&
           (watched.inode_number == 0 ||
            read_cached_path_status(watched.path).stx_ino == watched.inode_number);
  };
  for (const auto& [watch_id, watched] : paths_by_watch_id_) {
    if (is_restored(watched)) {
      return watched.path;
    }
  }
  const auto sampled = std::ranges::find_if(sampled_paths_, is_restored);
  return sampled != sampled_paths_.end() ? std::optional(sampled->path) : std::nullopt;
}

}  // namespace ramvol
