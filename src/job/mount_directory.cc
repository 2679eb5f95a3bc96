#include "job/mount_directory.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>

#include "base/error.h"
#include "base/socket_pair.h"
#include "job/job_identity.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

// The kernel appends this to the path of a removed directory.
constexpr std::string_view kDeletedSuffix = " (deleted)";

// fs::read_symlink() would add an lstat.
std::string read_descriptor_link(const FileDescriptor& descriptor) {
  std::array<char, PATH_MAX> text;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const ssize_t length =
      readlink(get_descriptor_path(descriptor).c_str(), text.data(), text.size());
  return {text.data(), static_cast<std::size_t>(std::max<ssize_t>(length, 0))};
}

// Returns whether `descriptor` is what a killed StagingMount leaves. Sends no FUSE request.
bool is_dead_stub(const FileDescriptor& descriptor) {
  return read_descriptor_link(descriptor).ends_with(kDeletedSuffix) &&
         absl::StrContains(
             find_mount_table_line("/proc/self", read_device(descriptor.get(), "")).value_or(""),
             " - proc ");
}

fs::path find_canonical_path(const FileDescriptor& descriptor) {
  const std::string path = read_descriptor_link(descriptor);
  return path.ends_with(kDeletedSuffix) && is_dead_stub(descriptor)
             ? path.substr(0, path.size() - kDeletedSuffix.size())
             : path;
}

// Root follows only the system's links, such as /home -> usr/home and /var/run -> /run.
bool may_follow_links(const fs::path& directory) {
  return geteuid() != 0 || directory == "/" || directory == "/var";
}

bool is_disconnection(int errno_value) {
  return errno_value == ENOTCONN || errno_value == ECONNABORTED;
}

Result<FileDescriptor> open_component(const FileDescriptor& parent, const fs::path& name,
                                      bool creates_missing, const std::optional<JobUser>& owner) {
  const int link_flag = may_follow_links(find_canonical_path(parent)) ? 0 : O_NOFOLLOW;
  const int flags = O_PATH | O_DIRECTORY | O_CLOEXEC | link_flag;
  FileDescriptor child(openat(parent.get(), name.c_str(), flags));
  if (!child.is_valid() && errno == ENOENT && creates_missing) {
    const int result = owner ? make_directory_for_user(parent.get(), name.c_str(), *owner)
                             : mkdirat(parent.get(), name.c_str(), ACCESSPERMS);
    if (result == 0 || errno == EEXIST) {
      child.reset(openat(parent.get(), name.c_str(), flags));
    }
  }
  if (child.is_valid()) {
    return child;
  }
  // A mount that is ending takes its entries with it, so they count as missing.
  const bool is_missing = errno == ENOENT || is_disconnection(errno);
  const ErrorCode code = is_missing ? ErrorCode::kNotFound : ErrorCode::kInvalidArgument;
  const std::string cause = std::strerror(errno);
  std::error_code error;
  if (link_flag != 0 && fs::is_symlink(get_descriptor_path(parent) / name, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{:?} is a symbolic link, which root does not follow because a job may have "
                      "left it; remove it, or give the path of its target",
                      (find_canonical_path(parent) / name).string());
  }
  return make_error(code, "{}", cause);
}

// The working directory itself may lie beneath a mount, so a relative path also starts at "/".
Result<FileDescriptor> open_components(const fs::path& path, bool creates_missing,
                                       const std::optional<JobUser>& owner = std::nullopt) {
  std::error_code error;
  const fs::path absolute_path = fs::absolute(path, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "{}",
                      path.empty() ? "it is empty" : "the working directory has no path");
  }
  Result<FileDescriptor> directory = FileDescriptor(open("/", O_PATH | O_DIRECTORY | O_CLOEXEC));
  for (const fs::path& name : absolute_path.relative_path()) {
    if (directory && !name.empty() && name != ".") {
      directory = open_component(*directory, name, creates_missing, owner);
    }
  }
  return directory;
}

Result<fs::path> resolve_components(const fs::path& path, bool creates_missing) {
  const Result<FileDescriptor> directory = open_components(path, /*creates_missing=*/false);
  if (directory || !creates_missing || directory.error().code != ErrorCode::kNotFound) {
    return directory.map(find_canonical_path);
  }
  std::error_code error;
  const fs::path absolute_path = fs::absolute(path, error);
  return resolve_components(absolute_path.parent_path(), creates_missing)
      .map([&](const fs::path& parent) {
        // The normal form of "a/b/.." is "a/".
        return (parent / absolute_path.filename() / "").lexically_normal().parent_path();
      });
}

struct PathWalk {
  std::vector<SymbolicLink> links;
  std::vector<fs::path> exited_directories;  // Those that it leaves through "..".
};

// Resolves the links in `path`, except inside the mount of another job, which may be paused.
fs::path resolve_links_outside_jobs(const MountTable& table, const fs::path& path, PathWalk& walk) {
  constexpr std::size_t kMaxLinkCount = 40;
  fs::path result = "/";
  for (const fs::path& name : path.relative_path()) {
    const fs::path parent = result;
    result = (parent / name / "").lexically_normal().parent_path();
    if (name == "..") {
      walk.exited_directories.push_back(parent);
    } else if (may_follow_links(parent) && !find_enclosing_job(table, result)) {
      std::error_code error;
      const fs::path target = fs::read_symlink(result, error);
      if (!error && walk.links.size() < kMaxLinkCount) {
        walk.links.push_back({result, target});
        result = resolve_links_outside_jobs(table, parent / target, walk);
      }
    }
  }
  return result;
}

// A leading ".." is applied here, because the kernel looks up no name of the working directory.
fs::path make_absolute_path(const fs::path& path) {
  std::error_code error;
  fs::path result = path.is_absolute() ? fs::path() : fs::current_path(error);
  bool is_leading = path.is_relative();
  for (const fs::path& name : path) {
    is_leading = is_leading && (name == "." || name == "..");
    result = !is_leading ? result / name : name == ".." ? result.parent_path() : result;
  }
  return result;
}

// The directories in "/" are the system's, as that of /var/run -> ../run is.
bool may_be_replaced(const fs::path& directory) {
  const fs::path parent = directory.parent_path();
  return parent != "/" && (geteuid() == 0 || access(parent.c_str(), W_OK) == 0 || errno == ENOENT);
}

tl::unexpected<Error> make_directory_error(const fs::path& path, std::string_view cause) {
  return make_error(ErrorCode::kInvalidArgument, "cannot use directory={}: {}", path.string(),
                    cause);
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

// Asks from a child with the ids of the mount's owner, who could otherwise signal this process. The
// child keeps no connection of another mount open while it waits.
bool is_dead_for_owner(const fs::path& directory) {
  const FileDescriptor mount(open(directory.c_str(), O_PATH | O_CLOEXEC));
  const std::string line =
      find_mount_table_line("/proc/self", read_device(mount.get(), "")).value_or("");
  const std::size_t position = line.rfind(",user_id=");
  const auto sockets = create_socket_pair();
  uid_t uid = 0;
  gid_t gid = 0;
  if (!sockets || position == std::string::npos ||
      std::sscanf(&line[position], ",user_id=%u,group_id=%u", &uid, &gid) != 2) {  // NOLINT(cert-*)
    return false;
  }
  const pid_t pid = fork();
  if (pid == 0) {
    struct statfs status{};
    if (dup2(mount.get(), STDIN_FILENO) >= 0 && dup2(sockets->second.get(), STDOUT_FILENO) >= 0 &&
        close_range(STDERR_FILENO, ~0U, 0) == 0 && setgid(gid) == 0 && setuid(uid) == 0 &&
        fstatfs(STDIN_FILENO, &status) != 0 && is_disconnection(errno)) {
      std::ignore = write(STDOUT_FILENO, "", 1);
    }
    _exit(0);
  }
  if (pid > 0) {
    waitpid(pid, nullptr,
            0);  // With SIGCHLD ignored it gives no status, so the child sends a byte.
  }
  char byte = 0;
  return recv(sockets->first.get(), &byte, 1, MSG_DONTWAIT) == 1;
}

}  // namespace

// The kernel can answer stat from its cache, but not statfs. A request that is waiting when the
// process dies gets ECONNABORTED. On a mount without allow_other, it gives other users an empty
// status, and sends no request.
bool is_dead_mount(const fs::path& directory) {
  struct statfs status{};
  if (statfs(directory.c_str(), &status) != 0) {
    return is_disconnection(errno);
  }
  if (status.f_type == PROC_SUPER_MAGIC) {
    return is_dead_stub(FileDescriptor(open(directory.c_str(), O_PATH | O_CLOEXEC)));
  }
  return status.f_type == FUSE_SUPER_MAGIC && status.f_namelen == 0 && geteuid() == 0 &&
         is_dead_for_owner(directory);
}

// Another process may remove the mount first.
Result<void> remove_dead_mount(const fs::path& path) {
  const Result<FileDescriptor> descriptor = open_components(path, /*creates_missing=*/false);
  if (!descriptor) {
    return make_directory_error(path, descriptor.error().message);
  }
  if (is_dead_mount(get_descriptor_path(*descriptor)) && !detach_mount(*descriptor) &&
      read_device(AT_FDCWD, path.c_str()) == read_device(descriptor->get(), "")) {
    return make_directory_error(path,
                                "it is on a mount whose process has died, and which this user "
                                "cannot remove; leave it, and remove it with `fusermount3 -u`");
  }
  return {};
}

bool SymbolicLink::is_replaced() const {
  std::error_code error;
  const fs::path current_target = fs::read_symlink(path, error);
  // A ".." may follow another link, so its normal form could be another directory.
  const auto normalize_target = [this](const fs::path& text) {
    const fs::path result = path.parent_path() / text / "";
    return std::ranges::count(text, "..") > 0 ? result : result.lexically_normal();
  };
  return error ? error == std::errc::invalid_argument
               : normalize_target(current_target) != normalize_target(target);
}

Result<std::vector<SymbolicLink>> list_followed_links(const MountTable& table,
                                                      const fs::path& path) {
  PathWalk walk;
  const fs::path target = resolve_links_outside_jobs(table, make_absolute_path(path), walk);
  if (const auto directory = std::ranges::find_if(walk.exited_directories, may_be_replaced);
      directory != walk.exited_directories.end()) {
    return make_directory_error(
        path, fmt::format("it leaves {:?} through \"..\", so a link in place of that directory "
                          "would redirect the job's writes; use {:?}",
                          directory->string(), target.string()));
  }
  // Its target depends on the thread that reads it.
  std::erase_if(walk.links,
                [](const SymbolicLink& link) { return link.path == "/proc/thread-self"; });
  return walk.links;
}

Result<fs::path> MountDirectory::resolve_path(const MountTable& table, const fs::path& path,
                                              bool creates_missing) {
  std::error_code error;
  PathWalk walk;
  if (fs::path target = resolve_links_outside_jobs(table, fs::absolute(path, error), walk);
      find_enclosing_job(table, target)) {
    return target;
  }
  Result<fs::path> result = resolve_components(path, creates_missing);
  return result ? result : make_directory_error(path, result.error().message);
}

Result<MountDirectory> MountDirectory::open(const fs::path& path, bool creates_missing,
                                            const std::optional<JobUser>& owner) {
  Result<FileDescriptor> descriptor = open_components(path, creates_missing, owner);
  while (descriptor && is_dead_mount(get_descriptor_path(*descriptor))) {
    const fs::path canonical_path = find_canonical_path(*descriptor);
    RAMVOL_RETURN_IF_ERROR(remove_dead_mount(canonical_path));
    descriptor = open_components(canonical_path, creates_missing, owner);
  }
  if (!descriptor) {
    return make_directory_error(path, descriptor.error().message);
  }
  MountDirectory directory;
  directory.descriptor_ = std::move(*descriptor);
  directory.canonical_path_ = find_canonical_path(directory.descriptor_);
  return directory;
}

bool MountDirectory::has_moved() const {
  return find_canonical_path(descriptor_) != canonical_path_;
}

// fusermount3 is another process, and makes its own checks.
struct statx MountDirectory::read_status() const {
  struct statx status{};
  statx(descriptor_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MTIME, &status);
  return status;
}

std::string MountDirectory::get_descriptor_link() const { return get_descriptor_path(descriptor_); }

std::string MountDirectory::get_mount_target() const {
  return geteuid() == 0 ? get_descriptor_path(descriptor_) : canonical_path_.string();
}

}  // namespace ramvol
