// What the kernel holds of each inode: references, open files and cached pages.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <vector>

#include "fs/file_types.h"

namespace ramvol {

class KernelInodes {
 public:
  // Every reply that carries an entry adds a reference, until FUSE_FORGET removes it.
  void add_reference(InodeId inode_id) { ++counts_[inode_id].reference_count; }
  void remove_references(InodeId inode_id, std::uint64_t count);

  void add_open_file(InodeId inode_id) { ++counts_[inode_id].open_count; }
  void remove_open_file(InodeId inode_id);

  [[nodiscard]] InodeUse get_use(InodeId inode_id) const;

  [[nodiscard]] std::vector<InodeId> list_inode_ids() const;

  // In write-back mode, the thread that last opened each file for writing, while it is open.
  absl::flat_hash_map<InodeId, pid_t> writing_thread_ids;
  // For each open file with cached pages, the version of the oldest of those pages.
  absl::flat_hash_map<InodeId, std::uint64_t> cached_versions;

 private:
  struct Counts {
    std::uint64_t reference_count = 0;
    std::uint64_t open_count = 0;
  };

  void erase_if_unused(InodeId inode_id, const Counts& counts);

  absl::flat_hash_map<InodeId, Counts> counts_;
};

}  // namespace ramvol
