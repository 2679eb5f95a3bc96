#include "mount/kernel_inodes.h"

#include <algorithm>

namespace ramvol {

void KernelInodes::remove_references(InodeId inode_id, std::uint64_t count) {
  Counts& counts = counts_[inode_id];
  counts.reference_count -= std::min(count, counts.reference_count);
  erase_if_unused(inode_id, counts);
}

void KernelInodes::remove_open_file(InodeId inode_id) {
  Counts& counts = counts_[inode_id];
  if (--counts.open_count == 0) {
    cached_versions.erase(inode_id);  // The next open drops the pages.
  }
  erase_if_unused(inode_id, counts);
}

void KernelInodes::erase_if_unused(InodeId inode_id, const Counts& counts) {
  if (counts.reference_count == 0 && counts.open_count == 0) {
    counts_.erase(inode_id);
  }
}

InodeUse KernelInodes::get_use(InodeId inode_id) const {
  const auto iterator = counts_.find(inode_id);
  if (iterator == counts_.end()) {
    return InodeUse::kUnused;
  }
  return iterator->second.open_count > 0 ? InodeUse::kOpen : InodeUse::kReferenced;
}

std::vector<InodeId> KernelInodes::list_inode_ids() const {
  std::vector<InodeId> inode_ids = {kRootInodeId};
  for (const auto& [inode_id, counts] : counts_) {
    inode_ids.push_back(inode_id);
  }
  return inode_ids;
}

}  // namespace ramvol
