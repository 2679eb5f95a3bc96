// The system calls that change the attributes and data of one inode.
#include <algorithm>
#include <cerrno>

#include "base/error.h"
#include "fs/writer/planner.h"

namespace ramvol {
namespace {

// Changes within one tick of the clock have the same time, but a reader detects a new owner in its
// kernel by the change time. So that advances by a nanosecond, which the later changes of the tick
// keep.
Timestamp get_next_change_time(Timestamp previous, Timestamp now, bool changes_owner) {
  constexpr std::int64_t kMaxAdvanceNanoseconds = 1'000'000;
  const std::int64_t advance = previous.nanoseconds - now.nanoseconds;
  if (previous.seconds != now.seconds || advance < 0 || advance >= kMaxAdvanceNanoseconds) {
    return now;
  }
  return {now.seconds,
          std::min<std::int64_t>(previous.nanoseconds + (changes_owner ? 1 : 0), 999'999'999)};
}

void apply_time_change(const TimeChange& change, Timestamp now, Timestamp& time) {
  if (change.kind != TimeChange::Kind::kKeep) {
    time = change.kind == TimeChange::Kind::kNow ? now : change.value;
  }
}

// A new page in an incomplete file would be readable, with zeros in place of the lost stores.
FileResult<Transaction> protect_lost_pages(const Inode& inode, Transaction transaction) {
  if (inode.attributes.is_incomplete() && transaction.added_page_count > 0) {
    return tl::unexpected(ENOSPC);
  }
  return transaction;
}

}  // namespace

InodeAttributes Planner::mark_changed(const Inode& inode) const {
  InodeAttributes attributes = inode.attributes;
  attributes.change_time =
      get_next_change_time(attributes.change_time, now_, /*changes_owner=*/false);
  return attributes;
}

InodeAttributes Planner::mark_modified(const Inode& inode) const {
  InodeAttributes attributes = mark_changed(inode);
  attributes.modification_time = now_;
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

FileResult<Transaction> Planner::plan_attribute_change(InodeId inode_id,
                                                       const AttributeChange& change) const {
  const FileResult<const Inode*> found =
      change.size ? find_regular_file(inode_id, *change.size, 0) : access_inode(tree_, inode_id);
  RAMVOL_RETURN_IF_ERROR(found);
  const Inode& inode = **found;

  Transaction transaction{.inode_id = inode_id};
  InodeAttributes attributes = change.size ? mark_modified(inode) : mark_changed(inode);
  if (change.size && *change.size <= attributes.size) {
    transaction.zero_data(inode, *change.size, kMaxFileBytes);
  }
  if (change.size && *change.size <= attributes.size && !inode.has_lost_bytes(0, *change.size)) {
    attributes.device_number = 0;  // The file is complete again.
  }
  attributes.size = change.size.value_or(attributes.size);
  attributes.uid = change.uid.value_or(attributes.uid);
  attributes.gid = change.gid.value_or(attributes.gid);
  if (attributes.uid != inode.attributes.uid || attributes.gid != inode.attributes.gid) {
    attributes.change_time =
        get_next_change_time(inode.attributes.change_time, now_, /*changes_owner=*/true);
  }
  if (change.mode) {
    attributes.mode = (attributes.mode & S_IFMT) | (*change.mode & ALLPERMS);
  }
  apply_time_change(change.access_time, now_, attributes.access_time);
  apply_time_change(change.modification_time, now_, attributes.modification_time);
  if (!are_attributes_valid(attributes)) {
    return tl::unexpected(EINVAL);
  }
  transaction.update_inode(attributes);
  return transaction;
}

FileResult<Transaction> Planner::plan_extended_attribute_change(
    InodeId inode_id, const ExtendedAttributeChange& change) const {
  const FileResult<const Inode*> inode = access_inode(tree_, inode_id);
  RAMVOL_RETURN_IF_ERROR(inode);
  if (!ExtendedAttributes::is_valid_name(change.name)) {
    return tl::unexpected(ERANGE);
  }
  if (change.value && change.value->size() > kMaxExtendedAttributeValueBytes) {
    return tl::unexpected(E2BIG);
  }
  const ExtendedAttributes& attributes = (*inode)->extended_attributes;
  const bool exists = attributes.find_value(change.name) != nullptr;
  if (exists ? change.must_not_exist : change.must_exist || !change.value) {
    return tl::unexpected(exists ? EEXIST : ENODATA);
  }
  if (change.value && !attributes.has_space(change.name, *change.value)) {
    return tl::unexpected(ENOSPC);
  }
  Transaction transaction{.inode_id = inode_id};
  transaction.change_extended_attribute(**inode, change.name, change.value);
  transaction.update_inode(mark_changed(**inode));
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
  return protect_lost_pages(**inode, std::move(transaction));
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
  return protect_lost_pages(**inode, std::move(transaction));
}

FileResult<Transaction> Planner::plan_loss_of_stores(InodeId inode_id) const {
  const FileResult<const Inode*> inode = find_regular_file(inode_id, /*offset=*/0, /*length=*/0);
  RAMVOL_RETURN_IF_ERROR(inode);
  InodeAttributes attributes = mark_modified(**inode);
  attributes.device_number = kIncompleteFileMarker;
  Transaction transaction{.inode_id = inode_id};
  transaction.update_inode(attributes);
  return transaction;
}

}  // namespace ramvol
