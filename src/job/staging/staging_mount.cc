#include "job/staging/staging_mount.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/statfs.h>
#include <sys/xattr.h>

#include "base/error.h"
#include "base/thread.h"
#include "base/thread_priority.h"
#include "os/mount_table.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

using FileSystemParameters = std::vector<std::pair<const char*, std::string>>;

// An empty value sets a flag. Leaves errno set after a failure.
bool configure_file_system(const FileDescriptor& context, const FileSystemParameters& parameters,
                           fsconfig_command command) {
  const auto set_parameter = [&](const auto& parameter) {
    const auto& [name, value] = parameter;
    return fsconfig(context.get(), value.empty() ? FSCONFIG_SET_FLAG : FSCONFIG_SET_STRING, name,
                    value.empty() ? nullptr : value.c_str(), 0) == 0;
  };
  return context.is_valid() && std::ranges::all_of(parameters, set_parameter) &&
         fsconfig(context.get(), command, nullptr, nullptr, 0) == 0;
}

bool remount_file_system(int root, const FileSystemParameters& parameters) {
  return configure_file_system(FileDescriptor(fspick(root, "", FSPICK_EMPTY_PATH | FSPICK_CLOEXEC)),
                               parameters, FSCONFIG_CMD_RECONFIGURE);
}

FileSystemParameters format_limit_parameters(TmpfsCounts limits) {
  return {{"size", std::to_string(limits.page_count * kPageSize)},
          {"nr_inodes", std::to_string(limits.inode_count)}};
}

FileDescriptor open_mount_root(const FileDescriptor& mount) {
  return FileDescriptor(openat(mount.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

}  // namespace

// With inode64 no inode number is ever reused.
Result<std::unique_ptr<StagingMount>> StagingMount::create(const std::string& volume_name,
                                                           const MountOptions& options,
                                                           TmpfsCounts limits) {
  FileSystemParameters parameters = format_limit_parameters(limits);
  parameters.insert(
      parameters.end(),
      {{"source", fmt::format("{}{}{}", kStagedSourcePrefix, volume_name, options.source_suffix)},
       {"mode", "0700"},
       {"uid", std::to_string(options.root_uid)},
       {"gid", std::to_string(options.root_gid)},
       {"huge", "never"},
       {"inode64", ""}});
  const FileDescriptor context(fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (!configure_file_system(context, parameters, FSCONFIG_CMD_CREATE)) {
    return make_system_error("create a tmpfs");
  }
  auto self = std::make_unique<StagingMount>();
  self->root_.reset(fsmount(context.get(), FSMOUNT_CLOEXEC,
                            MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOATIME));
  const FileDescriptor directory = open_mount_root(self->root_);
  if (!directory.is_valid() || fgetxattr(directory.get(), "user.none", nullptr, 0) >= 0 ||
      errno != ENODATA) {
    return make_system_error("read an extended attribute of a tmpfs");
  }
  self->device_ = read_device(directory.get(), "");
  return self;
}

// The directory `ns` can neither be listed nor written. Unlike the first thread of a process, this
// one leaves /proc without a wait() of the parent.
Result<FileDescriptor> StagingMount::start_stub_thread() {
  const auto stub = std::make_shared<std::promise<Result<FileDescriptor>>>();
  std::future<Result<FileDescriptor>> stub_future = stub->get_future();
  const InheritedPriority priority;
  Result<std::jthread> thread =
      start_thread("ramvol-stub", [stub, release = stub_release_.get_future().share()] {
        FileDescriptor mount(
            open_tree(AT_FDCWD, "/proc/thread-self/ns", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
        mount_attr attributes{.attr_set = MOUNT_ATTR_RDONLY, .propagation = MS_PRIVATE};
        stub->set_value(mount.is_valid() && mount_setattr(mount.get(), "", AT_EMPTY_PATH,
                                                          &attributes, sizeof(attributes)) == 0
                            ? Result<FileDescriptor>(std::move(mount))
                            : make_system_error("clone /proc/thread-self/ns"));
        release.wait();
      });
  RAMVOL_RETURN_IF_ERROR(thread);
  stub_thread_ = std::move(*thread);
  return stub_future.get();
}

Result<void> StagingMount::mount_directory(const MountOptions& options) {
  const Result<FileDescriptor> stub = start_stub_thread();
  RAMVOL_RETURN_IF_ERROR(stub);
  const std::string operation = "mount a tmpfs on directory=" + options.directory;
  directory_ = options.directory;
  mount_target_ = options.mount_target;
  if (move_mount(stub->get(), "", AT_FDCWD, mount_target_.c_str(),
                 MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_SYMLINKS) != 0) {
    return make_system_error(operation);
  }
  stub_point_.emplace(options.directory, mount_target_);
  if (move_mount(root_.get(), "", stub->get(), "",
                 MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH) != 0) {
    return make_system_error(operation);
  }
  FileDescriptor clone(
      open_tree(root_.get(), "", AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  mount_attr attributes{.propagation = MS_PRIVATE};
  if (!clone.is_valid() ||
      mount_setattr(clone.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)) != 0) {
    return make_system_error(operation);
  }
  root_ = std::move(clone);
  return {};
}

// The kernel frees the files of a mount that an exiting thread detaches in the background. After
// umount2() this process would do it, which takes 0.5 s for each GiB. join() returns a moment
// before the thread has left /proc.
void StagingMount::unmount_directory() {
  constexpr int kMaxCheckCount = 5000;
  root_.reset();
  if (stub_thread_.joinable()) {
    stub_release_.set_value();
    stub_thread_.join();
  }
  if (!stub_point_) {
    return;
  }
  const auto is_tmpfs = [this](const MountEntry& mount) {
    return mount.device == format_device(device_) && mount.directory == directory_;
  };
  for (int count = 0; count < kMaxCheckCount &&
                      std::ranges::any_of(MountTable().list_volumes(directory_), is_tmpfs);
       ++count) {
    std::this_thread::sleep_for(200us);
  }
  if (std::exchange(stub_point_, std::nullopt)->is_topmost_mount()) {
    umount2(mount_target_.c_str(), MNT_DETACH);
  }
}

Result<bool> StagingMount::freeze_files() {
  if (remount_file_system(root_.get(), {{"ro", ""}})) {
    return true;
  }
  return errno == EBUSY ? Result<bool>(false) : make_system_error("remount a tmpfs read-only");
}

void StagingMount::thaw_files() { remount_file_system(root_.get(), {{"rw", ""}}); }

Result<void> StagingMount::set_limits(TmpfsCounts limits) {
  return remount_file_system(root_.get(), format_limit_parameters(limits))
             ? Result<void>()
             : make_system_error("change the limits of a tmpfs");
}

TmpfsState StagingMount::read_state() const {
  struct statfs status{};
  fstatfs(root_.get(), &status);
  return {.usage = {status.f_blocks - status.f_bfree, status.f_files - status.f_ffree},
          .limits = {status.f_blocks, status.f_files}};
}

}  // namespace ramvol
