// Keeps stat() on a writer from returning a size that its kernel lacks.
//
// The kernel raises its own size only at the end of the call that extends a file, and tells nobody.
// Until then it ends reads and write-backs at the old size, but stat() returns the values of the
// reply. So while an extension may be in progress, a probe reads the kernel's size for that reply.
//
// Test: test_every_byte_below_the_size_is_readable_beside_an_append.
// Removable once stat() returns the kernel's own size during an extension.
#pragma once

#include <functional>
#include <vector>

#include "mount/kernel_workarounds/file_probes.h"
#include "mount/writer/kernel_inodes.h"

namespace ramvol {

class SizeLimiter {
 public:
  using StatusCallback = std::function<void(const FileStatus&)>;

  SizeLimiter(KernelInodes& kernel_inodes, FileProbes& probes)
      : kernel_inodes_(kernel_inodes), probes_(probes) {}

  [[nodiscard]] bool needs_limit(InodeId inode_id) const {
    return kernel_inodes_.get_inode(inode_id).extended_size != 0;
  }
  // Only if needs_limit(). Passes `status` on with a size that the kernel has reached. If that is
  // smaller, the kernel discards the reply to each request that preceded this call.
  void limit_size(const FileStatus& status, StatusCallback callback);

 private:
  struct Query {
    FileStatus status;
    StatusCallback callback;
    std::uint32_t extension_count = 0;
    std::optional<std::uint64_t> kernel_size;
  };

  void submit_queries();

  KernelInodes& kernel_inodes_;
  FileProbes& probes_;
  std::vector<Query> waiting_queries_;
  bool is_probing_ = false;
};

}  // namespace ramvol
