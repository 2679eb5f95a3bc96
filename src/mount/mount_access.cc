#include "mount/mount_access.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <string>

#include "base/error.h"
#include "mount/mount_users.h"

namespace ramvol {
namespace {

// While the mount point is gone and another process still uses the mount.
constexpr Duration kUsageCheckInterval = 1s;

// Replaces `descriptor` with a detached clone of the mount on `directory`. The child shares the
// descriptor table, and sends no signal when it exits.
bool clone_mount(const char* directory, int descriptor) {
  const long child_id = syscall(SYS_clone, CLONE_FILES | CLONE_NEWUSER | CLONE_NEWNS, 0, 0, 0, 0);
  if (child_id == 0) {
    const long clone =
        syscall(SYS_open_tree, AT_FDCWD, directory, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC);
    const bool is_cloned = clone >= 0 && syscall(SYS_dup3, clone, descriptor, O_CLOEXEC) >= 0;
    syscall(SYS_close, clone);
    syscall(SYS_exit, is_cloned ? 0 : 1);
  }
  int status = -1;
  return child_id > 0 &&
         TEMP_FAILURE_RETRY(waitpid(static_cast<pid_t>(child_id), &status, __WCLONE)) > 0 &&
         status == 0;
}

// With the descriptor of a connection that is already mounted, the kernel reuses its superblock.
FileResult<ThreadDescriptor> mount_connection(int fuse_descriptor) {
  const FileResult<ThreadDescriptor> context = ThreadDescriptor::adopt(fsopen("fuse", 0));
  RAMVOL_RETURN_IF_ERROR(context);
  const std::string number = std::to_string(fuse_descriptor);
  if (fsconfig(context->get(), FSCONFIG_SET_STRING, "fd", number.c_str(), 0) != 0 ||
      fsconfig(context->get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return tl::unexpected(errno);
  }
  return ThreadDescriptor::adopt(fsmount(context->get(), 0, 0));
}

}  // namespace

Result<std::unique_ptr<MountAccess>> MountAccess::create(EventLoop& loop, int fuse_descriptor,
                                                         const std::filesystem::path& directory) {
  const bool is_root = geteuid() == 0;
  std::unique_ptr<MountAccess> self(new MountAccess(loop, is_root ? fuse_descriptor : -1));
  if (!is_root) {
    RAMVOL_RETURN_IF_ERROR(self->locate_mount(directory));
  }
  return self;
}

MountAccess::~MountAccess() {
  if (mount_table_.is_valid()) {
    loop_.unwatch_descriptor(mount_table_.get());
  }
}

Result<void> MountAccess::locate_mount(const std::filesystem::path& directory) {
  device_ = read_device(AT_FDCWD, directory.c_str());
  directory_.reset(open(directory.parent_path().c_str(), O_PATH | O_CLOEXEC));
  if (device_ == 0 || !directory_.is_valid()) {
    return make_system_error("open the mounted directory=" + directory.string());
  }
  if (!clone_mount(directory.c_str(), directory_.get())) {
    entry_name_ = directory.filename();
    return {};
  }
  FileDescriptor mount_table(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  if (!mount_table.is_valid()) {
    return make_system_error("open /proc/self/mountinfo");
  }
  next_check_time_ = loop_.get_time();
  RAMVOL_RETURN_IF_ERROR(loop_.watch_descriptor(
      mount_table.get(), [this] { next_check_time_ = loop_.get_time(); }, EPOLLPRI));
  mount_table_ = std::move(mount_table);
  return {};
}

Time MountAccess::poll() {
  if (loop_.get_time() < next_check_time_) {
    return next_check_time_;
  }
  next_check_time_ = kNever;
  if (directory_.is_valid() && !find_mount_table_line("/proc/self", device_)) {
    if (is_used_by_another_process(device_)) {
      next_check_time_ = loop_.get_time() + kUsageCheckInterval;
    } else {
      directory_.reset();
    }
  }
  return next_check_time_;
}

int MountAccess::get_descriptor() const {
  return fuse_descriptor_ >= 0 ? fuse_descriptor_ : directory_.get();
}

FileResult<ThreadDescriptor> MountAccess::create_handle(int descriptor) const {
  if (descriptor < 0) {
    return tl::unexpected(ENOTCONN);
  }
  FileResult<ThreadDescriptor> copy = ThreadDescriptor::adopt(descriptor);
  return fuse_descriptor_ >= 0 ? mount_connection(descriptor) : std::move(copy);
}

FileResult<ThreadDescriptor> MountAccess::open_root(int handle) const {
  if (entry_name_.empty()) {
    return ThreadDescriptor::adopt(syscall(SYS_dup, handle));
  }
  FileResult<ThreadDescriptor> root = ThreadDescriptor::adopt(
      syscall(SYS_openat, handle, entry_name_.c_str(), O_PATH | O_NOFOLLOW));
  if (!root || read_device(root->get(), "") != device_) {
    return tl::unexpected(ENOTCONN);
  }
  return root;
}

}  // namespace ramvol
