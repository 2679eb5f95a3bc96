#include "mount/kernel_workarounds/size_limiter.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <utility>

namespace ramvol {

void SizeLimiter::limit_size(const FileStatus& status, StatusCallback callback) {
  const KernelInode& inode = kernel_inodes_.get_inode(status.inode_id);
  waiting_queries_.push_back({status, std::move(callback), inode.extension_count});
  submit_queries();
}

// A query needs a size that was read after its start, so it cannot join a running task.
void SizeLimiter::submit_queries() {
  if (waiting_queries_.empty() || std::exchange(is_probing_, true)) {
    return;
  }
  const auto queries = std::make_shared<std::vector<Query>>(std::exchange(waiting_queries_, {}));
  probes_.submit_task(
      [queries](InodeProbe& probe) {
        absl::flat_hash_map<InodeId, std::optional<std::uint64_t>> sizes;
        for (Query& query : *queries) {
          const auto [entry, is_new] = sizes.try_emplace(query.status.inode_id);
          if (is_new) {
            entry->second = probe.read_kernel_size(query.status.inode_id);
          }
          query.kernel_size = entry->second;
        }
        return 0;
      },
      [this, queries](int /*error*/) {
        for (auto& [status, callback, extension_count, kernel_size] : *queries) {
          KernelInode& inode = kernel_inodes_.get_inode(status.inode_id);
          if (kernel_size >= inode.extended_size && inode.size_limit == kMaxFileBytes &&
              extension_count == inode.extension_count) {
            inode.extended_size = 0;
          }
          status.size =
              std::min({status.size, kernel_size.value_or(status.size), inode.size_limit});
          callback(status);
        }
        is_probing_ = false;
        submit_queries();
      },
      FileProbes::Dependency::kNothing);
}

}  // namespace ramvol
