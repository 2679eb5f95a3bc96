#include "cli/directory_locks.h"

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

// Root may open the file of another user, who can have put anything there. With
// fs.protected_regular, O_CREAT alone would fail on that user's file.
FileDescriptor open_lock_file(std::string_view directory, uid_t uid) {
  constexpr int kFlags = O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  const std::string path = fmt::format("{}/ramvol-mounts-{}.lock", directory, uid);
  FileDescriptor file(open(path.c_str(), kFlags | O_CREAT | O_EXCL, 0600));
  if (file.is_valid()) {
    std::ignore = fchown(file.get(), uid, static_cast<gid_t>(-1));
  } else {
    file.reset(open(path.c_str(), kFlags));
  }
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
off_t DirectoryLocks::get_offset(const MountEntry& mount, Ownership ownership,
                                 std::string_view job_id) const {
  return kLockRangeLength +
         hash_lock_key(fmt::format("{} {} {} {}{}", static_cast<int>(ownership), mount.device,
                                   mount.volume_name.value_or(""),
                                   ownership == Ownership::kJobInNamespace ? namespace_name_ : "",
                                   job_id));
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

void DirectoryLocks::declare_ownership(const MountEntry& mount, Ownership ownership,
                                       std::string_view job_id) const {
  std::ignore = set_lock(file_, F_RDLCK, get_offset(mount, ownership, job_id));
  std::ignore = set_lock(job_user_file_, F_RDLCK, get_offset(mount, ownership, job_id));
}

// Closing a second descriptor of a file would release this process's locks in it.
void DirectoryLocks::share_ownership_with_user(uid_t uid) {
  if (geteuid() == 0 && uid != 0 && !job_user_file_.is_valid()) {
    job_user_file_ = open_lock_file(uid);
  }
}

std::optional<pid_t> DirectoryLocks::find_owner(const MountEntry& mount, Ownership ownership,
                                                std::string_view job_id) const {
  struct flock lock{.l_type = F_WRLCK,
                    .l_whence = SEEK_SET,
                    .l_start = get_offset(mount, ownership, job_id),
                    .l_len = 1};
  return fcntl(file_.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK
             ? std::optional(lock.l_pid)
             : std::nullopt;
}

}  // namespace ramvol
