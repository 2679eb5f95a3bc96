#include "mount/private/private_inodes.h"

#include <fcntl.h>

#include <algorithm>

namespace ramvol {

void PrivateInodes::remove_references(InodeId inode_id, std::uint64_t count) {
  PrivateInode& inode = get_inode(inode_id);
  inode.reference_count -= std::min(inode.reference_count, count);
  inode.may_have_old_attributes = inode.reference_count > 0 && inode.has_changed_size;
  erase_if_unused(inode_id, inode);
}

void PrivateInodes::add_open_file(InodeId inode_id, int open_flags) {
  PrivateInode& inode = inodes_[inode_id];
  ++inode.open_count;
  if ((open_flags & O_ACCMODE) != O_RDONLY && ++inode.writable_count == 1) {
    ++writable_count_;
  }
  if ((open_flags & O_ACCMODE) == O_RDWR && ++inode.read_write_count == 1) {
    read_write_ids_.insert(inode_id);
  }
}

void PrivateInodes::remove_open_file(InodeId inode_id, int open_flags) {
  PrivateInode& inode = inodes_.at(inode_id);
  --inode.open_count;
  if ((open_flags & O_ACCMODE) != O_RDONLY && --inode.writable_count == 0) {
    --writable_count_;
    inode.may_be_extending = false;
    inode.querying_thread_id.reset();
  }
  if ((open_flags & O_ACCMODE) == O_RDWR && --inode.read_write_count == 0) {
    read_write_ids_.erase(inode_id);
  }
  erase_if_unused(inode_id, inode);
}

PrivateInode& PrivateInodes::get_inode(InodeId inode_id) {
  const auto entry = inodes_.find(inode_id);
  return entry == inodes_.end() ? absent_inode_ = {} : entry->second;
}

InodeUse PrivateInodes::get_use(InodeId inode_id) const {
  const auto entry = inodes_.find(inode_id);
  if (entry == inodes_.end()) {
    return InodeUse::kUnused;
  }
  return entry->second.open_count > 0 ? InodeUse::kOpen : InodeUse::kReferenced;
}

// FUSE_FORGET has a queue of its own, and can overtake FUSE_RELEASE.
void PrivateInodes::erase_if_unused(InodeId inode_id, const PrivateInode& inode) {
  if (inode.reference_count == 0 && inode.open_count == 0) {
    inodes_.erase(inode_id);
  }
}

}  // namespace ramvol
