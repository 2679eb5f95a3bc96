#include "job/directory_locks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

namespace ramvol {
namespace {

// The locks of directories have the first range of this length, and those of owners the second.
constexpr off_t kLockRangeLength = off_t{1} << 61;

off_t hash_lock_key(const std::string& key) {
  return static_cast<off_t>(std::hash<std::string>()(key) % kLockRangeLength);
}

// Another user can have put anything at the path.
FileDescriptor open_lock_file(std::string_view directory, uid_t uid) {
  const std::string path = fmt::format("{}/ramvol-mounts-{}.lock", directory, uid);
  FileDescriptor file(
      open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status{};
  return fstat(file.get(), &status) == 0 && status.st_uid == uid ? std::move(file)
                                                                 : FileDescriptor();
}

// A container's /run can be read-only.
FileDescriptor open_lock_file(uid_t uid) {
  FileDescriptor file = uid == 0 ? open_lock_file("/run", uid) : FileDescriptor();
  return file.is_valid() ? std::move(file) : open_lock_file("/tmp", uid);
}

bool set_lock(const FileDescriptor& file, int type, off_t offset, off_t length = 1) {
  const struct flock lock{.l_type = static_cast<std::int16_t>(type),
                          .l_whence = SEEK_SET,
                          .l_start = offset,
                          .l_len = length};
  return fcntl(file.get(), F_SETLK, &lock) == 0 || (errno != EAGAIN && errno != EACCES);
}

}  // namespace

DirectoryLocks::DirectoryLocks() : file_(open_lock_file(geteuid())) {
  std::error_code error;
  namespace_name_ = std::filesystem::read_symlink("/proc/self/ns/mnt", error);
}

off_t DirectoryLocks::get_offset(const std::filesystem::path& directory) const {
  return hash_lock_key(namespace_name_ + directory.string());
}

// The key holds wherever the mount is moved or bound. The kernel reuses a device number while an
// earlier owner is still ending, so it also has the name.
off_t DirectoryLocks::get_offset(const MountEntry& mount) {
  return kLockRangeLength + hash_lock_key(mount.device + " " + mount.volume_name.value_or(""));
}

bool DirectoryLocks::try_lock_directory(const std::filesystem::path& directory) const {
  for (std::filesystem::path ancestor = directory; ancestor.has_relative_path();) {
    ancestor = ancestor.parent_path();
    if (!set_lock(file_, F_RDLCK, get_offset(ancestor))) {
      return false;
    }
  }
  return set_lock(file_, F_WRLCK, get_offset(directory));
}

void DirectoryLocks::unlock_directories() const {
  std::ignore = set_lock(file_, F_UNLCK, 0, kLockRangeLength);
}

void DirectoryLocks::declare_ownership(const MountEntry& mount) const {
  std::ignore = set_lock(file_, F_RDLCK, get_offset(mount));
}

std::optional<pid_t> DirectoryLocks::find_owner(const MountEntry& mount) const {
  struct flock lock{
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = get_offset(mount), .l_len = 1};
  return fcntl(file_.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK
             ? std::optional(lock.l_pid)
             : std::nullopt;
}

}  // namespace ramvol
