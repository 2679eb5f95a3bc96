// The system calls that change the attributes and data of one inode.
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/error.h"
#include "fs/planner.h"

namespace ramvol {
namespace {

bool may_set_group_id_bit(const Caller& caller, std::uint32_t gid) {
  return caller.uid == 0 || is_in_group(caller, gid);
}

// As on Linux, S_ISGID without S_IXGRP stays if the caller could have set it.
void remove_privilege_bits(const Caller& caller, InodeAttributes& attributes) {
  attributes.mode &= ~S_ISUID;
  if ((attributes.mode & S_ISGID) != 0 &&
      ((attributes.mode & S_IXGRP) != 0 || !may_set_group_id_bit(caller, attributes.gid))) {
    attributes.mode &= ~S_ISGID;
  }
}

void apply_time_change(const TimeChange& change, Timestamp now, Timestamp& time) {
  if (change.kind != TimeChange::Kind::kKeep) {
    time = change.kind == TimeChange::Kind::kNow ? now : change.value;
  }
}

}  // namespace

InodeAttributes Planner::mark_changed(const Inode& inode) const {
  InodeAttributes attributes = inode.attributes;
  attributes.change_time = now_;
  return attributes;
}

InodeAttributes Planner::mark_modified(const Inode& inode) const {
  InodeAttributes attributes = mark_changed(inode);
  attributes.modification_time = now_;
  if (inode.is_regular_file() && caller_.uid != 0) {
    remove_privilege_bits(caller_, attributes);
  }
  return attributes;
}

FileResult<const Inode*> Planner::find_regular_file(InodeId inode_id, std::uint64_t offset,
                                                    std::uint64_t length) const {
  const Inode* inode = tree_.find_inode(inode_id);
  if (inode == nullptr) {
    return tl::unexpected(ESTALE);
  }
  if (!inode->is_regular_file()) {
    return tl::unexpected(inode->directory ? EISDIR : EINVAL);
  }
  if (offset > kMaxFileBytes || length > kMaxFileBytes - offset) {
    return tl::unexpected(EFBIG);
  }
  return inode;
}

FileResult<void> Planner::check_attribute_change(const Inode& inode,
                                                 const AttributeChange& change) const {
  using Kind = TimeChange::Kind;
  if (change.size) {
    RAMVOL_RETURN_IF_ERROR(find_regular_file(inode.get_id(), *change.size, 0));
  }
  if (caller_.uid == 0) {
    return {};
  }
  const InodeAttributes& attributes = inode.attributes;
  if (caller_.uid == attributes.uid) {
    const bool is_allowed = change.uid.value_or(attributes.uid) == attributes.uid &&
                            (change.gid.value_or(attributes.gid) == attributes.gid ||
                             is_in_group(caller_, *change.gid));
    return is_allowed ? FileResult<void>() : tl::unexpected(EPERM);
  }
  if (change.mode || change.uid || change.gid) {
    return tl::unexpected(EPERM);
  }
  const Kind access_kind = change.access_time.kind;
  const Kind modification_kind = change.modification_time.kind;
  if (change.size || (access_kind == Kind::kKeep && modification_kind == Kind::kKeep)) {
    return {};
  }
  if (access_kind != Kind::kNow || modification_kind != Kind::kNow) {
    return tl::unexpected(EPERM);
  }
  return has_permission(inode, caller_, W_OK) ? FileResult<void>() : tl::unexpected(EACCES);
}

FileResult<Transaction> Planner::plan_attribute_change(InodeId inode_id,
                                                       const AttributeChange& change) const {
  const FileResult<const Inode*> found = access_inode(tree_, caller_, inode_id, change.access_mask);
  RAMVOL_RETURN_IF_ERROR(found);
  const Inode& inode = **found;
  RAMVOL_RETURN_IF_ERROR(check_attribute_change(inode, change));

  Transaction transaction{.inode_id = inode_id};
  InodeAttributes attributes = change.size ? mark_modified(inode) : mark_changed(inode);
  if (change.size && *change.size <= attributes.size) {
    transaction.zero_data(inode, *change.size, kMaxFileBytes);
  }
  attributes.size = change.size.value_or(attributes.size);
  if ((change.uid || change.gid) && !inode.directory) {
    remove_privilege_bits(caller_, attributes);
  }
  attributes.uid = change.uid.value_or(attributes.uid);
  attributes.gid = change.gid.value_or(attributes.gid);
  if (change.mode) {
    attributes.mode = (attributes.mode & S_IFMT) | (*change.mode & ALLPERMS);
    if ((attributes.mode & S_ISGID) != 0 && !may_set_group_id_bit(caller_, attributes.gid)) {
      attributes.mode &= ~S_ISGID;
    }
  }
  apply_time_change(change.access_time, now_, attributes.access_time);
  apply_time_change(change.modification_time, now_, attributes.modification_time);
  if (!are_attributes_valid(attributes)) {
    return tl::unexpected(EINVAL);
  }
  transaction.update_inode(attributes);
  return transaction;
}

FileResult<Transaction> Planner::plan_write(InodeId inode_id, std::uint64_t offset,
                                            Bytes data) const {
  const FileResult<const Inode*> inode = find_regular_file(inode_id, offset, data.size());
  RAMVOL_RETURN_IF_ERROR(inode);
  if (data.size() > kMaxTransferBytes) {
    return tl::unexpected(EINVAL);
  }
  Transaction transaction{.inode_id = inode_id, .is_append = offset >= (*inode)->attributes.size};
  if (!data.empty()) {
    InodeAttributes attributes = mark_modified(**inode);
    attributes.size = std::max(attributes.size, offset + data.size());
    transaction.write_data(**inode, offset, data);
    transaction.update_inode(attributes);
  }
  return transaction;
}

FileResult<Transaction> Planner::plan_allocate(InodeId inode_id, std::uint64_t offset,
                                               std::uint64_t length, AllocateMode mode) const {
  const FileResult<const Inode*> inode = find_regular_file(inode_id, offset, length);
  RAMVOL_RETURN_IF_ERROR(inode);
  if (length == 0) {
    return tl::unexpected(EINVAL);
  }
  Transaction transaction{.inode_id = inode_id};
  InodeAttributes attributes = mark_modified(**inode);
  if (mode == AllocateMode::kPunchHole) {
    transaction.zero_data(**inode, offset, offset + length);
  } else {
    transaction.reserve_pages(**inode, get_touched_pages(offset, length));
  }
  if (mode == AllocateMode::kExtendSize) {
    attributes.size = std::max(attributes.size, offset + length);
  }
  transaction.update_inode(attributes);
  return transaction;
}

}  // namespace ramvol
