// What a writer's kernel holds of each inode: references, open files, and pages that can differ
// from the volume. A reader has a KernelView instead.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <vector>

#include "fs/file_types.h"

namespace ramvol {

struct KernelInode {
  // The kernel reports no mapping, and a shared mapping holds its open file. So an inode with an
  // O_RDWR file counts as mapped: any of its pages can hold stores that the mount has not seen.
  [[nodiscard]] bool is_mapped() const { return read_write_count > 0; }

  std::uint64_t reference_count = 0;
  std::uint32_t open_count = 0;
  std::uint32_t writable_count = 0;    // Open files with O_WRONLY or O_RDWR.
  std::uint32_t read_write_count = 0;  // Open files with O_RDWR.
  // The thread that last opened it for writing, while it is open. An id of 0 matches no thread.
  pid_t writing_thread_id = 0;
  // The thread that created it, until the permission check of that same open().
  pid_t creating_thread_id = 0;
  // Its modification time has changed since the kernel loaded the inode.
  bool is_modified = false;
  // Its modification time was set while it was mapped, so the write-back of a page must keep it.
  bool has_explicit_time = false;
};

class KernelInodes {
 public:
  // Every reply that carries an entry adds a reference, until FUSE_FORGET removes it.
  void add_reference(InodeId inode_id) { ++inodes_[inode_id].reference_count; }
  void remove_references(InodeId inode_id, std::uint64_t count);

  void add_open_file(InodeId inode_id, int open_flags, pid_t thread_id);
  void remove_open_file(InodeId inode_id, int open_flags);

  // The kernel must hold the inode. The result is valid until the next call of another method.
  KernelInode& get_inode(InodeId inode_id) { return inodes_[inode_id]; }
  // Returns default values for an inode that the kernel does not hold.
  [[nodiscard]] KernelInode find_inode(InodeId inode_id) const;
  [[nodiscard]] InodeUse get_use(InodeId inode_id) const;
  [[nodiscard]] std::size_t get_mapped_inode_count() const { return mapped_inode_count_; }

  [[nodiscard]] std::vector<InodeId> list_inode_ids() const;

 private:
  void erase_if_unused(InodeId inode_id, const KernelInode& inode);

  absl::flat_hash_map<InodeId, KernelInode> inodes_;
  std::size_t mapped_inode_count_ = 0;
};

}  // namespace ramvol
