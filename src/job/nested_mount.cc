#include "job/nested_mount.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <cstring>

#include "base/error.h"
#include "fuse/helper_thread.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

FileResult<ThreadDescriptor> open_or_create_directory(int parent, const fs::path& name,
                                                      const std::optional<JobUser>& owner) {
  constexpr int kFlags = O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
  int descriptor = openat(parent, name.c_str(), kFlags);
  if (descriptor < 0 && errno == ENOENT &&
      (owner ? make_directory_for_user(parent, name.c_str(), *owner)
             : mkdirat(parent, name.c_str(), ACCESSPERMS)) == 0) {
    descriptor = openat(parent, name.c_str(), kFlags);
  }
  return ThreadDescriptor::adopt(descriptor);
}

FileResult<ThreadDescriptor> copy_mount(const fs::path& directory) {
  return ThreadDescriptor::adopt(
      open_tree(AT_FDCWD, directory.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
}

// Returns 0 or an errno value.
int bind_directory(const fs::path& source, const fs::path& target,
                   const std::optional<JobUser>& owner) {
  FileResult<ThreadDescriptor> directory = open_or_create_directory(AT_FDCWD, "/", owner);
  for (const fs::path& name : target.relative_path()) {
    if (directory) {
      directory = open_or_create_directory(directory->get(), name, owner);
    }
  }
  if (!directory) {
    return directory.error();
  }
  const FileResult<ThreadDescriptor> mount = copy_mount(source);
  if (!mount) {
    return mount.error();
  }
  return move_mount(mount->get(), "", directory->get(), "",
                    MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH) == 0
             ? 0
             : errno;
}

// The copy has no inner mounts. If the command has made the mount unbindable, this undoes that.
FileResult<ThreadDescriptor> copy_outer_mount(const fs::path& directory) {
  FileResult<ThreadDescriptor> copy = copy_mount(directory);
  if (!copy && copy.error() == EINVAL &&
      mount(nullptr, directory.c_str(), nullptr, MS_PRIVATE, nullptr) == 0) {
    return copy_mount(directory);
  }
  return copy;
}

}  // namespace

NestedMount::~NestedMount() {
  if (!temporary_directory_.empty()) {
    umount2(temporary_directory_.c_str(), MNT_DETACH);
    rmdir(temporary_directory_.c_str());
  }
}

// TMPDIR could be one of the job's mounts.
Result<fs::path> NestedMount::create_temporary_directory() {
  std::string path = "/run/ramvol-nested-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    return make_system_error("create a directory in /run for a nested mount");
  }
  return temporary_directory_ = path;
}

Result<MountEntry> NestedMount::bind_mount(EventLoop& loop, const MountEntry& mount,
                                           const fs::path& directory,
                                           const std::optional<JobUser>& owner) {
  const FileResult<int> error = HelperThread::run_task(
      loop, {}, [&] { return bind_directory(mount.directory, directory, owner); });
  if (!error) {
    return make_system_error("start the thread that mounts directory=" + directory.string());
  }
  if (*error != 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot use directory={}: {}; inside another volume it must be a directory, or "
        "be missing in a writable one, and its path must have no symbolic link",
        directory.string(), std::strerror(*error));
  }
  for (const MountEntry& entry : MountTable().list_volumes(directory)) {
    if (entry.device == mount.device && entry.directory == directory) {
      return entry;
    }
  }
  return make_error(ErrorCode::kBusy,
                    "another process changed the mounts of directory={} while it was mounted",
                    directory.string());
}

Result<PathStatus> NestedMount::read_covered_status(EventLoop& loop,
                                                    const fs::path& outer_directory,
                                                    const fs::path& directory) {
  PathStatus status;
  const FileResult<int> error = HelperThread::run_task(loop, {}, [&] {
    const FileResult<ThreadDescriptor> mount = copy_outer_mount(outer_directory);
    if (!mount) {
      return mount.error();
    }
    const fs::path path = directory.lexically_relative(outer_directory);
    const auto read_status = [&mount](const fs::path& name, struct statx& result) {
      return statx(mount->get(), name.c_str(), AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH,
                   STATX_BASIC_STATS, &result) == 0;
    };
    return read_status(path, status.file) && read_status(path.parent_path(), status.parent) ? 0
                                                                                            : errno;
  });
  if (!error || *error != 0) {
    return make_error(ErrorCode::kSystem, "cannot inspect directory={} beneath its mount: {}",
                      directory.string(), std::strerror(error ? *error : error.error()));
  }
  return status;
}

}  // namespace ramvol
