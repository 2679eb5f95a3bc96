#include "os/mount_status.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstddef>
#include <optional>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

// From the headers of Linux 6.8. The call numbers are the same on x86-64 and arm64.
constexpr long kStatmountCallNumber = 457;
constexpr long kListmountCallNumber = 458;
constexpr std::uint64_t kStatmountBasicFields = 0x3;
constexpr std::uint64_t kStatmountMountPoint = 0x10;
constexpr std::uint64_t kListmountRootId = ~std::uint64_t{0};
constexpr unsigned int kStatxUniqueMountId = 0x4000;

struct MountIdRequest {  // struct mnt_id_req
  std::uint32_t size = sizeof(MountIdRequest);
  std::uint32_t unused = 0;
  std::uint64_t unique_id = 0;
  std::uint64_t parameter = 0;
};

struct KernelMountStatus {  // struct statmount
  std::array<std::uint32_t, 2> unused_sizes;
  std::uint64_t field_mask;
  std::uint32_t device_major;
  std::uint32_t device_minor;
  std::array<std::uint64_t, 3> unused_type;
  std::uint64_t parent_unique_id;
  std::uint32_t table_id;  // As in mountinfo. The kernel reuses it, unlike a unique id.
  std::array<std::uint32_t, 12> unused_attributes;
  std::uint32_t directory_offset;
  std::array<std::uint64_t, 50> unused_extensions;
  std::array<char, PATH_MAX> strings;

  [[nodiscard]] std::string_view get_directory() const { return &strings.at(directory_offset); }
};
static_assert(offsetof(KernelMountStatus, strings) == 512);

// Fails once the mount has left this namespace.
std::optional<KernelMountStatus> read_mount_status(std::uint64_t unique_id, std::uint64_t fields) {
  const MountIdRequest request{.unique_id = unique_id, .parameter = fields};
  KernelMountStatus status{};
  return unique_id != 0 &&
                 syscall(kStatmountCallNumber, &request, &status, sizeof(status), 0) == 0 &&
                 (status.field_mask & fields) == fields
             ? std::optional(status)
             : std::nullopt;
}

// Returns the unique id of the latest mount whose status matches, or 0.
template <typename Predicate>
std::uint64_t find_unique_id(Predicate is_match) {
  std::vector<std::uint64_t> unique_ids;
  std::array<std::uint64_t, 512> batch{};
  MountIdRequest request{.unique_id = kListmountRootId};
  for (long count = 0;
       (count = syscall(kListmountCallNumber, &request, batch.data(), batch.size(), 0)) > 0;) {
    unique_ids.insert(unique_ids.end(), batch.begin(), batch.begin() + count);
    request.parameter = unique_ids.back();
  }
  while (!unique_ids.empty()) {
    if (const auto status = read_mount_status(unique_ids.back(), kStatmountBasicFields);
        status && is_match(*status)) {
      return unique_ids.back();
    }
    unique_ids.pop_back();
  }
  return 0;
}

// A mount on top of another one is inside it too.
bool may_have_inner_mount(std::uint64_t unique_id) {
  const MountIdRequest request{.unique_id = unique_id};
  std::uint64_t inner_id = 0;
  return syscall(kListmountCallNumber, &request, &inner_id, 1, 0) != 0;
}

// Returns the unique id of the mount that `directory` leads to, or 0 if the walk would block.
std::uint64_t find_mount_of_path(const std::filesystem::path& directory) {
  const open_how options{.flags = O_PATH | O_CLOEXEC,
                         .resolve = RESOLVE_CACHED | RESOLVE_NO_SYMLINKS};
  const FileDescriptor descriptor(static_cast<int>(
      syscall(SYS_openat2, AT_FDCWD, directory.c_str(), &options, sizeof(options))));
  struct statx status{};
  statx(descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, kStatxUniqueMountId, &status);
  return (status.stx_mask & kStatxUniqueMountId) != 0 ? status.stx_mnt_id : 0;
}

}  // namespace

MountedDevice::MountedDevice(dev_t device)
    : device_(device), unique_id_(find_unique_id([device](const KernelMountStatus& status) {
        return makedev(status.device_major, status.device_minor) == device;
      })) {}

bool MountedDevice::is_in_mount_table() {
  if (read_mount_status(unique_id_, kStatmountBasicFields)) {
    return true;
  }
  const bool is_mounted = find_mount_table_line("/proc/self", device_).has_value();
  if (is_mounted) {
    *this = MountedDevice(device_);
  }
  return is_mounted;
}

MountLocation::MountLocation(const MountEntry& mount)
    : directory_(mount.directory),
      unique_id_(find_unique_id([&mount](const KernelMountStatus& status) {
        return status.table_id == mount.mount_id &&
               format_device(makedev(status.device_major, status.device_minor)) == mount.device;
      })) {}

// The walk ends above the mount, because a reference to that would make an unmount fail. The mount
// may be on top of others with the same directory.
bool MountLocation::is_certainly_unchanged() const {
  constexpr int kMaxStackedMountCount = 4;
  if (unique_id_ == 0 || may_have_inner_mount(unique_id_)) {
    return false;
  }
  const std::uint64_t outer_id = find_mount_of_path(parent_directory_);
  std::uint64_t unique_id = unique_id_;
  for (int count = 0; count < kMaxStackedMountCount; ++count) {
    const auto status = read_mount_status(unique_id, kStatmountBasicFields | kStatmountMountPoint);
    if (!status || status->get_directory() != directory_.native()) {
      return false;
    }
    if (status->parent_unique_id == outer_id) {
      return true;
    }
    unique_id = status->parent_unique_id;
  }
  return false;
}

}  // namespace ramvol
