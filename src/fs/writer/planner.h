// Turns a mutating system call into a Transaction, or into the errno value that POSIX requires.
// Checks no permission, changes nothing and performs no I/O.
#pragma once

#include "fs/tree/queries.h"
#include "fs/writer/transaction.h"

namespace ramvol {

class Planner {
 public:
  Planner(const FileTree& tree, const Caller& caller, Timestamp now)
      : tree_(tree), caller_(caller), now_(now) {}

  // Defined in plan_entries.cc.
  [[nodiscard]] FileResult<Transaction> plan_create(const EntryName& entry,
                                                    const NewInode& new_inode) const;
  [[nodiscard]] FileResult<Transaction> plan_unnamed_file(InodeId parent_id,
                                                          std::uint32_t mode) const;
  [[nodiscard]] FileResult<Transaction> plan_link(InodeId inode_id, const EntryName& entry) const;
  [[nodiscard]] FileResult<Transaction> plan_remove(const EntryName& entry,
                                                    bool is_directory) const;
  [[nodiscard]] FileResult<Transaction> plan_rename(const EntryName& source,
                                                    const EntryName& target, RenameMode mode,
                                                    bool leaves_whiteout) const;

  // Defined in plan_inodes.cc.
  [[nodiscard]] FileResult<Transaction> plan_attribute_change(InodeId inode_id,
                                                              const AttributeChange& change) const;
  [[nodiscard]] FileResult<Transaction> plan_extended_attribute_change(
      InodeId inode_id, const ExtendedAttributeChange& change) const;
  [[nodiscard]] FileResult<Transaction> plan_write(InodeId inode_id, std::uint64_t offset,
                                                   Bytes data) const;
  [[nodiscard]] FileResult<Transaction> plan_allocate(InodeId inode_id, std::uint64_t offset,
                                                      std::uint64_t length,
                                                      AllocateMode mode) const;
  // Makes the file incomplete. This needs no space.
  [[nodiscard]] FileResult<Transaction> plan_loss_of_stores(InodeId inode_id) const;

 private:
  [[nodiscard]] FileResult<ResolvedEntry> resolve_new_entry(const EntryName& entry) const;
  // Adds the creation of an inode without a name to `transaction`, and returns its id.
  [[nodiscard]] FileResult<InodeId> add_inode(const Inode& parent, const NewInode& new_inode,
                                              Transaction& transaction) const;
  [[nodiscard]] FileResult<void> check_rename(const ResolvedEntry& source,
                                              const ResolvedEntry& target, RenameMode mode) const;
  [[nodiscard]] FileResult<const Inode*> find_regular_file(InodeId inode_id, std::uint64_t offset,
                                                           std::uint64_t length) const;

  // Return the attributes of `inode` after a change of its metadata, or of its contents.
  [[nodiscard]] InodeAttributes mark_changed(const Inode& inode) const;
  [[nodiscard]] InodeAttributes mark_modified(const Inode& inode) const;

  const FileTree& tree_;
  const Caller& caller_;
  Timestamp now_;
};

}  // namespace ramvol
