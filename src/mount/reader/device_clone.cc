#include "mount/reader/device_clone.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <vector>

#include "base/bytes.h"

namespace ramvol {
namespace {

// A caller that repeats its request at once must not keep the reader of the queue busy.
constexpr int kMaxFailedRequestCount = 256;

// Avoids writev(), because ThreadSanitizer would take a descriptor in the table of a HelperThread
// for one in the table of the other threads.
bool send_notification(int descriptor, fuse_notify_code code, Bytes body, Bytes data = {}) {
  const fuse_out_header header{
      .len = static_cast<std::uint32_t>(sizeof(header) + body.size() + data.size()), .error = code};
  const auto make_part = [](Bytes bytes) {
    return iovec{const_cast<std::byte*>(bytes.data()), bytes.size()};
  };
  const std::array parts = {make_part(std::as_bytes(std::span(&header, 1))), make_part(body),
                            make_part(data)};
  return syscall(SYS_writev, descriptor, parts.data(), parts.size()) > 0;
}

// A negative `offset` selects only the attributes.
bool invalidate_inode(int descriptor, InodeId inode_id, std::int64_t offset, std::int64_t length) {
  const fuse_notify_inval_inode_out body{.ino = inode_id, .off = offset, .len = length};
  return send_notification(descriptor, FUSE_NOTIFY_INVAL_INODE, std::as_bytes(std::span(&body, 1)));
}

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
  invalidate_inode(descriptor, range.stream_id, static_cast<std::int64_t>(range.offset),
                   static_cast<std::int64_t>(range.length));
}

// A store voids the earlier replies only if it changes the size.
bool DeviceClone::raise_size(InodeId inode_id, std::uint64_t size) const {
  const fuse_notify_store_out body{.nodeid = inode_id, .offset = size - 1, .size = 1};
  return invalidate_inode(descriptor_.get(), inode_id, /*offset=*/-1, /*length=*/0) &&
         send_notification(descriptor_.get(), FUSE_NOTIFY_STORE, std::as_bytes(std::span(&body, 1)),
                           std::array{std::byte{0}});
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
