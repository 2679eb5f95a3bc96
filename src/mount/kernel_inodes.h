// What the kernel holds of each inode: references and open files. A reader has a KernelView
// instead.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <vector>

#include "fs/file_types.h"

namespace ramvol {

class KernelInodes {
 public:
  // Every reply that carries an entry adds a reference, until FUSE_FORGET removes it.
  void add_reference(InodeId inode_id) { ++states_[inode_id].reference_count; }
  void remove_references(InodeId inode_id, std::uint64_t count);

  void add_open_file(InodeId inode_id) { ++states_[inode_id].open_count; }
  void remove_open_file(InodeId inode_id);

  [[nodiscard]] InodeUse get_use(InodeId inode_id) const;

  [[nodiscard]] std::vector<InodeId> list_inode_ids() const;

  // In write-back mode, the thread that last opened each file for writing, while it is open.
  absl::flat_hash_map<InodeId, pid_t> writing_thread_ids;

 private:
  struct State {
    std::uint64_t reference_count = 0;
    std::uint64_t open_count = 0;
  };

  void erase_if_unused(InodeId inode_id, const State& state);

  absl::flat_hash_map<InodeId, State> states_;
};

}  // namespace ramvol
