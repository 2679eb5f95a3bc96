#include "fuse/notifications.h"

#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>

namespace ramvol {
namespace {

// These two avoid writev() and write(), because ThreadSanitizer would take a descriptor in the
// table of a HelperThread for one in the table of the other threads.
int send_store(int device, std::uint64_t inode_id, std::uint64_t offset, const iovec& data) {
  fuse_notify_store_out body{
      .nodeid = inode_id, .offset = offset, .size = static_cast<std::uint32_t>(data.iov_len)};
  fuse_out_header header{.error = FUSE_NOTIFY_STORE};
  header.len = sizeof(header) + sizeof(body) + body.size;
  const std::array<iovec, 3> parts = {{{&header, sizeof(header)}, {&body, sizeof(body)}, data}};
  return syscall(SYS_writev, device, parts.data(), parts.size()) < 0 ? errno : 0;
}

int send_invalidation(int device, const fuse_notify_inval_inode_out& body) {
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out body;
  } message = {{.len = sizeof(message), .error = FUSE_NOTIFY_INVAL_INODE}, body};
  return syscall(SYS_write, device, &message, sizeof(message)) < 0 ? errno : 0;
}

}  // namespace

int store_cached_bytes(int device, std::uint64_t inode_id, std::uint64_t offset, Bytes data) {
  return send_store(device, inode_id, offset, {const_cast<std::byte*>(data.data()), data.size()});
}

// The kernel ignores the size of an empty store. This one fails to copy its byte.
void raise_cached_size(int device, std::uint64_t inode_id, std::uint64_t size) {
  send_store(device, inode_id, size - 1, {nullptr, 1});
}

int invalidate_cached_pages(int device, const Extent& range) {
  return send_invalidation(device, {.ino = range.stream_id,
                                    .off = static_cast<std::int64_t>(range.offset),
                                    .len = static_cast<std::int64_t>(range.length)});
}

int invalidate_cached_attributes(int device, std::uint64_t inode_id) {
  return send_invalidation(device, {.ino = inode_id, .off = -1});
}

}  // namespace ramvol
