// What a job has done to the files that its clone has inherited. The copies of a Flattener are no
// changes. Nothing is recorded of new inodes, because the final tree shows all of them. So the
// memory follows the changed paths, and a temporary file leaves nothing. Not thread-safe.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "fs/writer/space_budget.h"
#include "fs/writer/transaction.h"

namespace ramvol {

class ChangeLog {
 public:
  struct InheritedEntry {
    InodeId inode_id = 0;  // 0: the directory did not have the name.
    bool is_directory = false;
  };
  using InheritedEntries = absl::btree_map<std::string, InheritedEntry>;

  struct InodeChange {
    // Otherwise only its times have changed. For a directory, its entries do not count.
    bool has_new_contents = false;
    // Before the first change.
    std::uint64_t inherited_size = 0;
    Timestamp inherited_modification_time;
  };

  // Without `records_paths`, only has_lacked_space() is valid.
  explicit ChangeLog(bool records_paths) : records_paths_(records_paths) {}

  // Both take the tree before `transaction`. `budget` is what the refused change would have needed.
  void record_change(const FileTree& tree, Transaction& transaction);
  void record_refusal(const FileTree& tree, SpaceBudget budget);

  // Returns whether a change was refused that would have fit without the inherited files, and those
  // are a relevant part of the quota.
  [[nodiscard]] bool has_lacked_space() const { return has_lacked_space_; }
  [[nodiscard]] bool is_inherited(InodeId inode_id) const {
    return !inherited_size_ || inode_id < inherited_size_->next_inode_id;
  }
  // By directory: what each added or removed name was in the parent.
  [[nodiscard]] const absl::btree_map<InodeId, InheritedEntries>& get_changed_names() const {
    return changed_names_;
  }
  [[nodiscard]] const absl::btree_map<InodeId, InodeChange>& get_changed_inodes() const {
    return changed_inodes_;
  }

 private:
  struct InheritedSize {
    InodeId next_inode_id;
    std::uint64_t page_count;
    std::uint64_t metadata_bytes;
  };

  void record_inherited_size(const FileTree& tree);
  void record_inode(const FileTree& tree, InodeId inode_id, bool has_new_contents);
  void record_update(const FileTree& tree, const InodeAttributes& attributes, bool has_data);
  void record_addition(const FileTree& tree, const EntryRecord& entry, std::string_view name);
  void record_removal(const FileTree& tree, InodeId parent_id, std::string_view name);

  bool records_paths_;
  bool has_lacked_space_ = false;
  std::optional<InheritedSize> inherited_size_;  // Set by the first call.
  absl::btree_map<InodeId, InheritedEntries> changed_names_;
  absl::btree_map<InodeId, InodeChange> changed_inodes_;
};

}  // namespace ramvol
