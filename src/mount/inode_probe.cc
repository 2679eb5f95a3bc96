#include "mount/inode_probe.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "base/error.h"

namespace ramvol {
namespace {

// Never follows a symbolic link of the volume.
int open_entry(int parent, const std::string& name, int flags, std::uint64_t resolve_flags = 0) {
  const open_how how{.flags = static_cast<std::uint64_t>(flags | O_NOFOLLOW),
                     .resolve = resolve_flags};
  return static_cast<int>(syscall(SYS_openat2, parent, name.c_str(), &how, sizeof(how)));
}

// Returns zeros after a failure.
struct statx read_status(int descriptor, int synchronization_flag = AT_STATX_DONT_SYNC) {
  struct statx result{};
  statx(descriptor, "", AT_EMPTY_PATH | synchronization_flag, STATX_BASIC_STATS, &result);
  return result;
}

dev_t get_device(const struct statx& status) {
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// The change time stands for the owner and the group, which a user namespace may not map.
bool has_kernel_status(int descriptor, const FileStatus& expected) {
  const struct statx actual = read_status(descriptor);
  return actual.stx_size == expected.size && actual.stx_mode == expected.mode &&
         Timestamp{actual.stx_ctime.tv_sec, actual.stx_ctime.tv_nsec} == expected.change_time;
}

}  // namespace

// Unlike FileDescriptor it avoids close(), because ThreadSanitizer would take the number for one in
// the descriptor table of the other threads.
class InodeProbe::Descriptor {
 public:
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) {
      close_range(number_, number_, 0);
    }
  }

  [[nodiscard]] int get() const { return number_; }

 private:
  int number_;
};

// The name is too long for any entry of the volume.
InodePath InodeProbe::make_private_path(InodeId inode_id) {
  return {{std::string(kMaxNameBytes + 1, '-'), inode_id}};
}

int InodeProbe::locate_mount(const std::filesystem::path& directory) {
  parent_descriptor_ = open_entry(AT_FDCWD, directory.parent_path(), O_PATH);
  directory_name_ = directory.filename();
  const Descriptor root(open_entry(parent_descriptor_, directory_name_, O_PATH));
  if (root.get() < 0) {
    return errno;
  }
  device_ = get_device(read_status(root.get()));
  return 0;
}

FileResult<InodeProbe::Descriptor> InodeProbe::open_component(int parent,
                                                              const PathComponent& component,
                                                              int flags) {
  lookup_target_ = component.inode_id;
  needs_restart_ = true;
  Descriptor descriptor(open_entry(parent, component.name, flags, RESOLVE_NO_XDEV));
  if (descriptor.get() < 0) {
    // ELOOP: another thread has just moved the directory above its new parent.
    return tl::unexpected(errno == ELOOP ? ESTALE : errno);
  }
  return descriptor;
}

FileResult<InodeProbe::Descriptor> InodeProbe::open_path(const InodePath& path, int flags) {
  Descriptor descriptor(open_entry(parent_descriptor_, directory_name_, O_PATH));
  if (get_device(read_status(descriptor.get())) != device_) {
    return tl::unexpected(ENOTCONN);
  }
  for (const PathComponent& component : path) {
    FileResult<Descriptor> child =
        open_component(descriptor.get(), component, &component == &path.back() ? flags : O_PATH);
    RAMVOL_RETURN_IF_ERROR(child);
    descriptor = std::move(*child);
  }
  return descriptor;
}

// The mount never sets FOPEN_KEEP_CACHE on a reader.
int InodeProbe::drop_pages(InodeId inode_id) {
  const FileResult<Descriptor> file = open_path(make_private_path(inode_id), O_RDONLY | O_NONBLOCK);
  return file ? 0 : file.error();
}

int InodeProbe::revalidate_entry(const InodePath& path, const std::string& name) {
  const FileResult<Descriptor> directory = open_path(path, O_PATH);
  if (!directory) {
    return directory.error();
  }
  const FileResult<Descriptor> child = open_component(directory->get(), {name}, O_PATH);
  const int error = child ? 0 : child.error();
  return error == ENOENT || error == ENAMETOOLONG || error == EXDEV ? 0 : error;
}

int InodeProbe::apply_status(const InodePath& path, const FileStatus& status) {
  const FileResult<Descriptor> inode = open_path(path, O_PATH);
  if (!inode) {
    return inode.error();
  }
  if (!has_kernel_status(inode->get(), status)) {
    read_status(inode->get(), AT_STATX_FORCE_SYNC);
  }
  return has_kernel_status(inode->get(), status) ? 0 : ESTALE;
}

}  // namespace ramvol
