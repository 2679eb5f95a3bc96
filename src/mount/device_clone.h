// A further descriptor of a FUSE connection, for a thread or process that sends notifications.
//
// A notification can wait uninterruptibly for a page that an unanswered request has locked. The
// kernel ends the requests that were read from a descriptor when that descriptor is closed, also
// while clones of it are open. So a notifier that has only a clone does not keep the requests of a
// killed mount waiting. The connection ends when the last clone is closed.
#pragma once

#include "base/error.h"
#include "base/file_descriptor.h"
#include "fs/file_types.h"
#include "ramvol/volume_io.h"

namespace ramvol {

class DeviceClone {
 public:
  static Result<DeviceClone> create(int fuse_descriptor);
  explicit DeviceClone(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  // Drops the pages that `range` touches, in ascending order, and waits for the lock of each. The
  // second is for a HelperThread that has a copy of the descriptor.
  void drop_pages(const Extent& range) const { drop_pages(descriptor_.get(), range); }
  static void drop_pages(int descriptor, const Extent& range);
  // Raises the kernel's size of the file to `size`, and voids the attributes of the replies to
  // earlier requests. `size` must exceed kMaxFileBytes - 1, so that no read has locked its last
  // page. Returns false if the kernel does not have the inode.
  bool raise_size(InodeId inode_id, std::uint64_t size) const;  // NOLINT(modernize-use-nodiscard)
  // Fails the requests that nobody has read yet with ENOTCONN. Returns false once the connection
  // has ended.
  [[nodiscard]] bool fail_queued_requests() const;

 private:
  FileDescriptor descriptor_;
};

}  // namespace ramvol
