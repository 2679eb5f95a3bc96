#include "fuse/mount_access.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <string>

#include "base/error.h"
#include "os/mount_users.h"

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

}  // namespace

FileDescriptor create_detached_mount(const char* type) {
  const FileDescriptor context(fsopen(type, FSOPEN_CLOEXEC));
  fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  return FileDescriptor(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
}

// The kernel reuses the superblock of the connection.
FileResult<ThreadDescriptor> mount_connection(int descriptor) {
  const std::optional<struct statx> status = read_cached_status(descriptor, "");
  const bool is_block_device = status && S_ISBLK(status->stx_mode);
  const FileResult<ThreadDescriptor> context =
      ThreadDescriptor::adopt(fsopen(is_block_device ? "fuseblk" : "fuse", FSOPEN_CLOEXEC));
  RAMVOL_RETURN_IF_ERROR(context);
  const std::string value =
      (is_block_device ? "/proc/thread-self/fd/" : "") + std::to_string(descriptor);
  if (fsconfig(context->get(), FSCONFIG_SET_STRING, is_block_device ? "source" : "fd",
               value.c_str(), 0) != 0 ||
      fsconfig(context->get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return tl::unexpected(errno);
  }
  return ThreadDescriptor::adopt(fsmount(context->get(), FSMOUNT_CLOEXEC, 0));
}

Result<std::unique_ptr<MountAccess>> MountAccess::create(EventLoop& loop,
                                                         MountTableEvents& table_events,
                                                         int fuse_descriptor,
                                                         const BlockMount* block_mount,
                                                         const std::filesystem::path& directory) {
  const bool is_root = geteuid() == 0;
  std::unique_ptr<MountAccess> self(
      new MountAccess(loop, table_events, is_root ? fuse_descriptor : -1));
  self->block_mount_ = block_mount;
  if (!is_root) {
    RAMVOL_RETURN_IF_ERROR(self->locate_mount(directory));
  }
  return self;
}

MountAccess::~MountAccess() { table_events_.remove_observer(this); }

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
  mounted_device_ = MountedDevice(device_);
  return table_events_.add_observer(this, [this] { next_check_time_ = loop_.get_time(); });
}

Time MountAccess::poll() {
  if (search_thread_) {
    search_thread_->poll();
  }
  if (!is_idle()) {
    return kNever;
  }
  if (next_check_time_ != kNever && loop_.get_time() >= next_check_time_) {
    next_check_time_ = kNever;
    if (directory_.is_valid() && !mounted_device_.is_in_mount_table()) {
      search_for_users();
    }
  }
  return next_check_time_;
}

// Reading the mappings of a process waits for its mmap lock and for its execve(), and either can be
// waiting for a reply of this mount. So the thread of the loop must not search.
void MountAccess::search_for_users() {
  const auto handle_result = [this](int error) {
    if (error == 0) {
      directory_.reset();
    } else {
      next_check_time_ = loop_.get_time() + kUsageCheckInterval;
    }
  };
  if (!search_thread_) {
    FileResult<std::unique_ptr<HelperThread>> thread = HelperThread::start_notifier(loop_);
    if (!thread) {
      handle_result(thread.error());
      return;
    }
    search_thread_ = std::move(*thread);
  }
  search_thread_->submit_task(
      [device = device_] { return is_used_by_another_process(device) ? EBUSY : 0; }, handle_result);
}

// A new mount would wait for the lock of the superblock, which syncfs holds until its reply.
int MountAccess::get_descriptor() const {
  if (block_mount_ != nullptr) {
    const int root = block_mount_->get_detached_root();
    return root >= 0 ? root : block_mount_->get_device_descriptor();
  }
  return fuse_descriptor_ >= 0 ? fuse_descriptor_ : directory_.get();
}

FileResult<ThreadDescriptor> MountAccess::create_handle(int descriptor) const {
  if (descriptor < 0) {
    return tl::unexpected(ENOTCONN);
  }
  FileResult<ThreadDescriptor> copy = ThreadDescriptor::adopt(descriptor);
  const bool is_device = (syscall(SYS_fcntl, descriptor, F_GETFL) & O_PATH) == 0;
  if (!is_device) {
    return copy;
  }
  if (block_mount_ != nullptr) {  // Only its syncfs holds the superblock's lock until a reply.
    const std::lock_guard lock(shared_handle_mutex_);
    for (const std::string& path : shared_handle_paths_) {  // Its thread may just have ended.
      if (auto handle =
              ThreadDescriptor::adopt(syscall(SYS_openat, AT_FDCWD, path.c_str(), O_PATH))) {
        return handle;
      }
    }
  }
  return mount_connection(descriptor);
}

std::string MountAccess::share_handle(int handle) const {
  std::error_code error;
  const std::filesystem::path thread = std::filesystem::read_symlink("/proc/thread-self", error);
  const std::lock_guard lock(shared_handle_mutex_);
  return *shared_handle_paths_.insert(fmt::format("/proc/{}/fd/{}", thread.string(), handle)).first;
}

void MountAccess::unshare_handle(const std::string& path) const {
  const std::lock_guard lock(shared_handle_mutex_);
  shared_handle_paths_.erase(path);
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
