#include "mount/writer/kernel_inodes.h"

#include <fcntl.h>

#include <algorithm>

namespace ramvol {

void KernelInodes::add_reference(const FileStatus& status) {
  const KernelInode new_inode{.is_directory = S_ISDIR(status.mode),
                              .modification_time = status.modification_time};
  ++inodes_.try_emplace(status.inode_id, new_inode).first->second.reference_count;
}

void KernelInodes::remove_references(InodeId inode_id, std::uint64_t count) {
  KernelInode& inode = inodes_[inode_id];
  inode.reference_count -= std::min(count, inode.reference_count);
  inode.may_have_old_attributes |= !inode.is_directory && inode.open_count == 0;
  erase_if_unused(inode_id, inode);
}

void KernelInodes::add_open_file(InodeId inode_id, int open_flags, std::uint64_t withdrawal_count) {
  KernelInode& inode = inodes_[inode_id];
  ++inode.open_count;
  if ((open_flags & O_ACCMODE) != O_RDONLY) {
    ++inode.writable_count;
    ++writable_file_count_;
    inode.reverted_withdrawal_count = inode.reverted_withdrawal_count.value_or(withdrawal_count);
  }
  if ((open_flags & O_ACCMODE) == O_RDWR && inode.read_write_count++ == 0) {
    ++mapped_inode_count_;
  }
}

void KernelInodes::remove_open_file(InodeId inode_id, int open_flags) {
  KernelInode& inode = inodes_[inode_id];
  --inode.open_count;
  if ((open_flags & O_ACCMODE) != O_RDONLY) {
    --writable_file_count_;
    if (--inode.writable_count == 0) {
      inode.writers.record_release();
      inode.extended_size = inode.is_extended_by_path ? inode.extended_size : 0;
    }
  }
  if ((open_flags & O_ACCMODE) == O_RDWR && --inode.read_write_count == 0) {
    --mapped_inode_count_;
  }
  erase_if_unused(inode_id, inode);
}

void KernelInodes::erase_if_unused(InodeId inode_id, const KernelInode& inode) {
  if (inode.reference_count == 0 && inode.open_count == 0) {
    inodes_.erase(inode_id);
  }
}

KernelInode& KernelInodes::get_inode(InodeId inode_id) {
  const auto iterator = inodes_.find(inode_id);
  return iterator == inodes_.end() ? absent_inode_ = {} : iterator->second;
}

InodeUse KernelInodes::get_use(InodeId inode_id) const {
  const auto iterator = inodes_.find(inode_id);
  if (iterator == inodes_.end()) {
    return InodeUse::kUnused;
  }
  return iterator->second.open_count > 0 ? InodeUse::kOpen : InodeUse::kReferenced;
}

std::vector<InodeId> KernelInodes::list_inode_ids() const {
  std::vector<InodeId> inode_ids = {kRootInodeId};
  for (const auto& [inode_id, inode] : inodes_) {
    inode_ids.push_back(inode_id);
  }
  return inode_ids;
}

}  // namespace ramvol
