#include "mount/kernel_inodes.h"

#include <algorithm>

namespace ramvol {

void KernelInodes::remove_references(InodeId inode_id, std::uint64_t count) {
  State& state = states_[inode_id];
  state.reference_count -= std::min(count, state.reference_count);
  erase_if_unused(inode_id, state);
}

void KernelInodes::remove_open_file(InodeId inode_id) {
  State& state = states_[inode_id];
  --state.open_count;
  erase_if_unused(inode_id, state);
}

void KernelInodes::erase_if_unused(InodeId inode_id, const State& state) {
  if (state.reference_count == 0 && state.open_count == 0) {
    states_.erase(inode_id);
  }
}

InodeUse KernelInodes::get_use(InodeId inode_id) const {
  const auto iterator = states_.find(inode_id);
  if (iterator == states_.end()) {
    return InodeUse::kUnused;
  }
  return iterator->second.open_count > 0 ? InodeUse::kOpen : InodeUse::kReferenced;
}

std::vector<InodeId> KernelInodes::list_inode_ids() const {
  std::vector<InodeId> inode_ids = {kRootInodeId};
  for (const auto& [inode_id, state] : states_) {
    inode_ids.push_back(inode_id);
  }
  return inode_ids;
}

}  // namespace ramvol
