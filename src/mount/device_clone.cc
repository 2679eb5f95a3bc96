#include "mount/device_clone.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <vector>

#include "base/bytes.h"
#include "fuse/notifications.h"

namespace ramvol {
namespace {

// A caller that repeats its request at once must not keep the reader of the queue busy.
constexpr int kMaxFailedRequestCount = 256;

}  // namespace

Result<DeviceClone> DeviceClone::create(int fuse_descriptor) {
  FileDescriptor descriptor(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (auto source = static_cast<std::uint32_t>(fuse_descriptor);
      !descriptor.is_valid() || ioctl(descriptor.get(), FUSE_DEV_IOC_CLONE, &source) != 0) {
    return make_system_error("open /dev/fuse a second time");
  }
  return DeviceClone(std::move(descriptor));
}

// Fails only if the kernel has dropped the inode or the mount.
void DeviceClone::drop_pages(int descriptor, const Extent& range) {
  invalidate_cached_pages(descriptor, range);
}

// A store voids the earlier replies only if it changes the size.
bool DeviceClone::raise_size(InodeId inode_id, std::uint64_t size) const {
  return invalidate_cached_attributes(descriptor_.get(), inode_id) == 0 &&
         store_cached_bytes(descriptor_.get(), inode_id, size - 1, std::array{std::byte{0}}) == 0;
}

// The kernel refuses a buffer that could not hold the largest FUSE_WRITE, and ignores the reply to
// a request that needs none.
bool DeviceClone::fail_queued_requests() const {
  std::vector<std::byte> buffer(kMaxTransferBytes + kPageSize);
  for (int count = 0; count < kMaxFailedRequestCount; ++count) {
    if (read(descriptor_.get(), buffer.data(), buffer.size()) < 0) {
      return errno == EAGAIN || errno == EINTR || errno == ENOENT;
    }
    const fuse_out_header reply{.len = sizeof(reply),
                                .error = -ENOTCONN,
                                .unique = load_record<fuse_in_header>(buffer).unique};
    std::ignore = write(descriptor_.get(), &reply, sizeof(reply));
  }
  return true;
}

}  // namespace ramvol
