#include "fuse/block_mount.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>

#include "base/error.h"
#include "fuse/kernel_behavior.h"
#include "fuse/mount_access.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

// Each failed attempt means that another process has taken the free loop device.
constexpr int kMaxLoopDeviceAttemptCount = 1000;

// Creates its node `name` in `directory`. The kernel frees the device after its last close.
FileDescriptor create_loop_device(int directory, const std::string& name, dev_t& device_number) {
  const FileDescriptor control(open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  const FileDescriptor backing_file(memfd_create("ramvol-mount", MFD_CLOEXEC));
  loop_config config{.fd = static_cast<std::uint32_t>(backing_file.get())};
  config.info.lo_flags = LO_FLAGS_AUTOCLEAR;
  for (int count = 0; count < kMaxLoopDeviceAttemptCount; ++count) {
    const int index = ioctl(control.get(), LOOP_CTL_GET_FREE);
    unsigned int major_number = 0;
    unsigned int minor_number = 0;
    char separator = 0;
    if (!(std::ifstream(fmt::format("/sys/block/loop{}/dev", index)) >> major_number >> separator >>
          minor_number)) {
      break;
    }
    device_number = makedev(major_number, minor_number);
    unlinkat(directory, name.c_str(), 0);
    if (mknodat(directory, name.c_str(), S_IFBLK | S_IRUSR | S_IWUSR, device_number) != 0) {
      break;
    }
    const FileDescriptor device(openat(directory, name.c_str(), O_RDWR | O_CLOEXEC));
    if (device.is_valid() && ioctl(device.get(), LOOP_CONFIGURE, &config) == 0) {
      // Without CONFIG_BLK_DEV_WRITE_MOUNTED, a device that is open for writing cannot be mounted.
      return FileDescriptor(openat(directory, name.c_str(), O_RDONLY | O_CLOEXEC));
    }
    if (errno != EBUSY && errno != ENXIO) {
      break;
    }
  }
  return {};
}

// A new mount would wait for the superblock's lock, which a sync() holds until this thread replies.
// So it is made only if another process has already moved or covered `directory`.
FileResult<ThreadDescriptor> clone_block_mount(const std::string& directory, int device,
                                               dev_t device_number) {
  FileResult<ThreadDescriptor> root = ThreadDescriptor::adopt(
      open_tree(AT_FDCWD, directory.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  mount_attr attributes{.propagation = MS_PRIVATE};
  if (!root || read_device(root->get(), "") != device_number ||
      mount_setattr(root->get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)) != 0) {
    return mount_connection(device);
  }
  return root;
}

}  // namespace

std::unique_ptr<BlockMount> BlockMount::create(EventLoop& loop, MountTableEvents& table_events,
                                               fuse_session* session, const std::string& source,
                                               const std::string& mount_target,
                                               const std::string& directory) {
  std::unique_ptr<BlockMount> self(new BlockMount(loop, table_events));
  if (geteuid() != 0 || !sends_syncfs() || !self->mount_session(session, source, mount_target)) {
    return nullptr;
  }
  if (!self->keep_superblock(directory)) {
    fuse_session_unmount(session);
    return nullptr;
  }
  return self;
}

BlockMount::~BlockMount() { table_events_.remove_observer(this); }

// The mount table shows the path of the device as it was given. So that is `source`, in the
// working directory of a thread.
bool BlockMount::mount_session(fuse_session* session, const std::string& source,
                               const std::string& mount_target) {
  const FileDescriptor directory = create_detached_mount("tmpfs");
  device_ = create_loop_device(directory.get(), source, device_number_);
  const auto mount_device = [&] {
    return unshare(CLONE_FS) == 0 && fchdir(directory.get()) == 0 &&
                   fuse_session_mount(session, mount_target.c_str()) == 0
               ? 0
               : EIO;
  };
  mount_namespace_.reset(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
  return device_.is_valid() && HelperThread::start_with_task(loop_, mount_device).has_value();
}

bool BlockMount::keep_superblock(const std::string& directory) {
  FileResult<ThreadDescriptor> root = clone_block_mount(directory, device_.get(), device_number_);
  if (!root) {
    return false;
  }
  detached_root_.reset(root->release());
  thread_ = HelperThread::start(loop_, {detached_root_.get()}).value_or(nullptr);
  mounted_device_ = MountedDevice(device_number_);
  return thread_ && table_events_.add_observer(this, [this] { release_if_detached(); });
}

void BlockMount::release_if_detached() {
  if (!detached_root_.is_valid() || mounted_device_.is_in_mount_table()) {
    return;
  }
  detach_observer_();
  const int descriptor = detached_root_.get();
  detached_root_.reset();
  thread_->submit_task([descriptor] { return close_range(descriptor, descriptor, 0); },
                       [](int /*error*/) {});
}

}  // namespace ramvol
