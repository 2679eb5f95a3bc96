// The system calls that add, remove and move directory entries.
#include <cerrno>

#include "base/error.h"
#include "fs/writer/planner.h"

namespace ramvol {
namespace {

// Checks that rmdir, unlink or rename may remove `inode`.
FileResult<void> check_removable_type(const Inode& inode, bool expects_directory) {
  if (expects_directory != (inode.directory != nullptr)) {
    return tl::unexpected(expects_directory ? ENOTDIR : EISDIR);
  }
  if (inode.directory && inode.directory->entry_count > 0) {
    return tl::unexpected(ENOTEMPTY);
  }
  return {};
}

FileResult<void> check_insertion(const Inode& parent) {
  return parent.is_orphan() ? tl::unexpected(ENOENT) : FileResult<void>();
}

// Only a journal that another program wrote can exhaust the inode ids or a directory's cookies.
FileResult<void> check_counter(std::uint64_t value) {
  return value < kMaxCounterValue ? FileResult<void>() : tl::unexpected(ENOSPC);
}

std::optional<InodeId> get_id_if_last_name(const Inode& inode) {
  return inode.parent_ids.size() == 1 ? std::optional(inode.get_id()) : std::nullopt;
}

}  // namespace

FileResult<ResolvedEntry> Planner::resolve_new_entry(const EntryName& entry) const {
  FileResult<ResolvedEntry> resolved = resolve_entry(tree_, entry);
  RAMVOL_RETURN_IF_ERROR(resolved);
  if (resolved->inode != nullptr) {
    return tl::unexpected(EEXIST);
  }
  RAMVOL_RETURN_IF_ERROR(check_insertion(*resolved->parent));
  RAMVOL_RETURN_IF_ERROR(check_counter(resolved->cookie));
  return resolved;
}

FileResult<InodeId> Planner::add_inode(const Inode& parent, const NewInode& new_inode,
                                       Transaction& transaction) const {
  RAMVOL_RETURN_IF_ERROR(check_counter(tree_.get_next_inode_id()));
  InodeAttributes attributes{.inode_id = tree_.get_next_inode_id(),
                             .size = new_inode.link_target.size(),
                             .access_time = now_,
                             .modification_time = now_,
                             .change_time = now_,
                             .mode = new_inode.mode,
                             .uid = caller_.uid,
                             .gid = caller_.gid,
                             .device_number = new_inode.device_number};
  if (new_inode.link_target.size() > kMaxLinkTargetBytes) {
    return tl::unexpected(ENAMETOOLONG);
  }
  if (!are_attributes_valid(attributes) ||
      S_ISLNK(attributes.mode) == new_inode.link_target.empty()) {
    return tl::unexpected(EINVAL);
  }
  if ((parent.attributes.mode & S_ISGID) != 0) {
    attributes.gid = parent.attributes.gid;
    attributes.mode |= S_ISDIR(attributes.mode) ? S_ISGID : 0;
  }
  transaction.create_inode(attributes, new_inode.link_target);
  return attributes.inode_id;
}

FileResult<Transaction> Planner::plan_create(const EntryName& entry,
                                             const NewInode& new_inode) const {
  const FileResult<ResolvedEntry> resolved = resolve_new_entry(entry);
  RAMVOL_RETURN_IF_ERROR(resolved);
  Transaction transaction{.inode_id = tree_.get_next_inode_id()};
  RAMVOL_RETURN_IF_ERROR(add_inode(*resolved->parent, new_inode, transaction));
  transaction.add_entry(entry, transaction.inode_id, resolved->cookie);
  transaction.update_inode(mark_modified(*resolved->parent));
  return transaction;
}

FileResult<Transaction> Planner::plan_unnamed_file(InodeId parent_id, std::uint32_t mode) const {
  const FileResult<const Inode*> parent = access_inode(tree_, parent_id);
  RAMVOL_RETURN_IF_ERROR(parent);
  if (!(*parent)->directory) {
    return tl::unexpected(ENOTDIR);
  }
  Transaction transaction{.inode_id = tree_.get_next_inode_id()};
  RAMVOL_RETURN_IF_ERROR(add_inode(**parent, {S_IFREG | mode}, transaction));
  return transaction;
}

FileResult<Transaction> Planner::plan_link(InodeId inode_id, const EntryName& entry) const {
  const FileResult<const Inode*> inode = access_inode(tree_, inode_id);
  RAMVOL_RETURN_IF_ERROR(inode);
  const FileResult<ResolvedEntry> resolved = resolve_new_entry(entry);
  RAMVOL_RETURN_IF_ERROR(resolved);
  if ((*inode)->directory) {
    return tl::unexpected(EPERM);
  }
  if ((*inode)->is_orphan() && !(*inode)->is_unnamed()) {
    return tl::unexpected(ENOENT);
  }
  if ((*inode)->parent_ids.size() >= kMaxLinkCount) {
    return tl::unexpected(EMLINK);
  }
  if ((*inode)->attributes.is_incomplete()) {
    return tl::unexpected(ENOSPC);
  }
  Transaction transaction{.inode_id = inode_id, .names_inode = (*inode)->is_unnamed()};
  transaction.add_entry(entry, inode_id, resolved->cookie);
  transaction.update_inode(mark_changed(**inode));
  transaction.update_inode(mark_modified(*resolved->parent));
  return transaction;
}

FileResult<Transaction> Planner::plan_remove(const EntryName& entry, bool is_directory) const {
  const FileResult<ResolvedEntry> resolved = resolve_entry(tree_, entry);
  RAMVOL_RETURN_IF_ERROR(resolved);
  if (resolved->inode == nullptr) {
    return tl::unexpected(ENOENT);
  }
  const Inode& inode = *resolved->inode;
  RAMVOL_RETURN_IF_ERROR(check_removable_type(inode, is_directory));
  Transaction transaction{.inode_id = inode.get_id(), .orphaned_id = get_id_if_last_name(inode)};
  transaction.remove_entry(entry);
  transaction.update_inode(mark_changed(inode));
  transaction.update_inode(mark_modified(*resolved->parent));
  return transaction;
}

FileResult<void> Planner::check_rename(const ResolvedEntry& source, const ResolvedEntry& target,
                                       RenameMode mode) const {
  const bool is_exchange = mode == RenameMode::kExchange;
  // A linker that has closed its output before its stores gets no other error.
  if (source.inode->attributes.is_incomplete() ||
      (is_exchange && target.inode->attributes.is_incomplete())) {
    return tl::unexpected(ENOSPC);
  }
  if (tree_.is_within(*target.parent, source.inode->get_id())) {
    return tl::unexpected(EINVAL);
  }
  if (target.inode != nullptr && tree_.is_within(*source.parent, target.inode->get_id())) {
    return tl::unexpected(is_exchange ? EINVAL : ENOTEMPTY);
  }
  RAMVOL_RETURN_IF_ERROR(check_insertion(*target.parent));
  if (target.inode != nullptr && !is_exchange) {
    return check_removable_type(*target.inode, source.inode->directory != nullptr);
  }
  return {};
}

FileResult<Transaction> Planner::plan_rename(const EntryName& source, const EntryName& target,
                                             RenameMode mode, bool leaves_whiteout) const {
  if (leaves_whiteout && mode == RenameMode::kExchange) {
    return tl::unexpected(EINVAL);
  }
  const FileResult<ResolvedEntry> from = resolve_entry(tree_, source);
  RAMVOL_RETURN_IF_ERROR(from);
  const FileResult<ResolvedEntry> to = resolve_entry(tree_, target);
  RAMVOL_RETURN_IF_ERROR(to);
  if (from->inode == nullptr || (mode == RenameMode::kExchange && to->inode == nullptr)) {
    return tl::unexpected(ENOENT);
  }
  if (mode == RenameMode::kNoReplace && to->inode != nullptr) {
    return tl::unexpected(EEXIST);
  }
  Transaction transaction{.inode_id = from->inode->get_id()};
  if (from->inode == to->inode) {
    return transaction;
  }
  RAMVOL_RETURN_IF_ERROR(check_rename(*from, *to, mode));
  RAMVOL_RETURN_IF_ERROR(check_counter(to->cookie));

  transaction.remove_entry(source);
  if (to->inode != nullptr) {
    transaction.remove_entry(target);
    transaction.update_inode(mark_changed(*to->inode));
    if (mode == RenameMode::kExchange) {
      transaction.add_entry(source, to->inode->get_id(), from->cookie);
    } else {
      transaction.orphaned_id = get_id_if_last_name(*to->inode);
    }
  }
  if (leaves_whiteout) {
    const FileResult<InodeId> whiteout_id = add_inode(*from->parent, {S_IFCHR}, transaction);
    RAMVOL_RETURN_IF_ERROR(whiteout_id);
    transaction.add_entry(source, *whiteout_id, from->cookie);
  }
  // A replaced name keeps its cookie, so a concurrent listing returns it exactly once.
  transaction.add_entry(target, from->inode->get_id(), to->cookie);
  transaction.update_inode(mark_changed(*from->inode));
  transaction.update_inode(mark_modified(*from->parent));
  if (to->parent != from->parent) {
    transaction.update_inode(mark_modified(*to->parent));
  }
  return transaction;
}

}  // namespace ramvol
