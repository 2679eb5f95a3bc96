// What the kernel holds of each inode: references, open files and cached pages.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <vector>

#include "fs/file_types.h"

namespace ramvol {

class KernelInodes {
 public:
  // Every reply that carries an entry adds a reference, until FUSE_FORGET removes it. The
  // first gives the kernel `size`.
  void add_reference(InodeId inode_id, std::uint64_t size = 0) {
    ++states_.try_emplace(inode_id, State{.min_size = size}).first->second.reference_count;
  }
  void remove_references(InodeId inode_id, std::uint64_t count);

  void add_open_file(InodeId inode_id) { ++states_[inode_id].open_count; }
  void remove_open_file(InodeId inode_id);

  // A lower bound of the kernel's size, whichever replies it has discarded.
  void set_min_size(InodeId inode_id, std::uint64_t size);
  [[nodiscard]] std::uint64_t get_min_size(InodeId inode_id) const {
    return get_state(inode_id).min_size;
  }

  // The size that the kernel got last, or 0. Setting it can lower that bound.
  void set_size(InodeId inode_id, std::uint64_t size);
  [[nodiscard]] std::uint64_t get_size(InodeId inode_id) const { return get_state(inode_id).size; }

  [[nodiscard]] InodeUse get_use(InodeId inode_id) const;

  [[nodiscard]] std::vector<InodeId> list_inode_ids() const;

  // In write-back mode, the thread that last opened each file for writing, while it is open.
  absl::flat_hash_map<InodeId, pid_t> writing_thread_ids;
  // For each open file with cached pages, the version of the oldest of those pages.
  absl::flat_hash_map<InodeId, std::uint64_t> cached_versions;

 private:
  struct State {
    std::uint64_t reference_count = 0;
    std::uint64_t open_count = 0;
    std::uint64_t min_size = 0;
    std::uint64_t size = 0;
  };

  // Returns zeros for an inode that the kernel does not hold.
  [[nodiscard]] State get_state(InodeId inode_id) const;
  void erase_if_unused(InodeId inode_id, const State& state);

  absl::flat_hash_map<InodeId, State> states_;
};

}  // namespace ramvol
