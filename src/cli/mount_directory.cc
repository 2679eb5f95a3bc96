#include "cli/mount_directory.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/wait.h>

#include <array>
#include <cstring>

#include "base/error.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

fs::path find_canonical_path(const FileDescriptor& descriptor) {
  std::error_code error;
  return fs::read_symlink(get_descriptor_path(descriptor), error);
}

// Such as /home -> usr/home, and /var/run -> /run.
bool has_only_system_links(const FileDescriptor& directory) {
  const fs::path path = find_canonical_path(directory);
  return path == "/" || path == "/var";
}

Result<FileDescriptor> open_component(const FileDescriptor& parent, const fs::path& name,
                                      bool creates_missing) {
  const int link_flag = geteuid() != 0 || has_only_system_links(parent) ? 0 : O_NOFOLLOW;
  const int flags = O_PATH | O_DIRECTORY | O_CLOEXEC | link_flag;
  FileDescriptor child(openat(parent.get(), name.c_str(), flags));
  if (!child.is_valid() && errno == ENOENT && creates_missing &&
      (mkdirat(parent.get(), name.c_str(), ACCESSPERMS) == 0 || errno == EEXIST)) {
    child.reset(openat(parent.get(), name.c_str(), flags));
  }
  if (child.is_valid()) {
    return child;
  }
  const std::string cause = std::strerror(errno);
  std::error_code error;
  if (link_flag != 0 && fs::is_symlink(get_descriptor_path(parent) / name, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{:?} is a symbolic link, which root does not follow because a job may have "
                      "left it; remove it, or give the path of its target",
                      (find_canonical_path(parent) / name).string());
  }
  return make_error(ErrorCode::kInvalidArgument, "{}", cause);
}

Result<FileDescriptor> open_components(const fs::path& path, bool creates_missing) {
  Result<FileDescriptor> directory =
      FileDescriptor(open(path.is_absolute() ? "/" : ".", O_PATH | O_DIRECTORY | O_CLOEXEC));
  for (const fs::path& name : path.relative_path()) {
    if (directory && !name.empty()) {
      directory = open_component(*directory, name, creates_missing);
    }
  }
  return directory;
}

bool detach_mount(const FileDescriptor& directory) {
  if (geteuid() == 0) {
    return umount2(get_descriptor_path(directory).c_str(), MNT_DETACH) == 0;
  }
  const fs::path path = find_canonical_path(directory);
  const std::array<const char*, 6> arguments{"fusermount3", "-u", "-z", "--", path.c_str()};
  pid_t pid = 0;
  int status = 0;
  return posix_spawnp(&pid, arguments[0], nullptr, nullptr,
                      const_cast<char* const*>(arguments.data()), environ) == 0 &&
         waitpid(pid, &status, 0) == pid && status == 0;
}

}  // namespace

// The kernel can answer stat from its cache, but not statfs. A request that is waiting when the
// process dies gets ECONNABORTED.
bool is_dead_mount(const fs::path& directory) {
  struct statfs status{};
  return statfs(directory.c_str(), &status) != 0 && (errno == ENOTCONN || errno == ECONNABORTED);
}

Result<MountDirectory> MountDirectory::open(const fs::path& path, bool creates_missing) {
  Result<FileDescriptor> descriptor = path.empty()
                                          ? make_error(ErrorCode::kInvalidArgument, "it is empty")
                                          : open_components(path, creates_missing);
  while (descriptor && is_dead_mount(get_descriptor_path(*descriptor))) {
    descriptor = detach_mount(*descriptor)
                     ? open_components(path, creates_missing)
                     : make_error(ErrorCode::kInvalidArgument,
                                  "it is on a mount whose process has died, and which this user "
                                  "cannot remove; leave it, and remove it with `fusermount3 -u`");
  }
  if (!descriptor) {
    return make_error(ErrorCode::kInvalidArgument, "cannot use directory={}: {}", path.string(),
                      descriptor.error().message);
  }
  MountDirectory directory;
  directory.descriptor_ = std::move(*descriptor);
  directory.canonical_path_ = find_canonical_path(directory.descriptor_);
  return directory;
}

// fusermount3 is another process, and makes its own checks.
std::string MountDirectory::get_mount_target() const {
  return geteuid() == 0 ? get_descriptor_path(descriptor_) : canonical_path_.string();
}

}  // namespace ramvol
