// What a reader's kernel uses of each inode without asking: its size, mode, owner, cached pages
// and, for a directory, its parent and subdirectories.
//
// The kernel discards the attributes of a reply if it has accepted others since the request, and it
// applies replies in any order. So all replies for an inode carry the same recorded values, and
// only an update, which begin_update() plans and an InodeProbe carries out, changes them. Performs
// no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "fs/file_tree.h"
#include "mount/inode_probe.h"

namespace ramvol {

struct InodeUpdate {
  struct Step {
    InodePath path;
    FileStatus status;
    std::vector<EntryName> old_entries;  // The names that a directory had before.
  };

  // A name by which the kernel still knows a directory, or will once it has applied a reply.
  struct StaleEntry {
    InodePath parent_path;
    EntryName entry;
    InodeId inode_id = 0;  // 0 if the name is not to be recorded again after a failure.
  };

  FileStatus status;  // Of the inode that was asked for.
  bool drops_pages = false;
  std::vector<StaleEntry> stale_entries;
  std::vector<Step> steps;  // For that inode, and for the directories that it depends on.
  std::vector<InodeId> referenced_ids;  // Their records stay until the update ends.
};

class KernelView {
 public:
  // Whether the kernel has the recorded values.
  enum class Certainty : std::uint8_t { kKnown, kUpdating, kUnknown };

  // Each reply to a lookup adds a reference, and must carry the returned status.
  const FileStatus& record_lookup(const EntryName& entry, const FileStatus& status);
  // For a lookup by the probe. The inode must be in the current update.
  const FileStatus& record_probe_lookup(InodeId inode_id);
  void remove_references(InodeId inode_id, std::uint64_t count);
  [[nodiscard]] const FileStatus& get_status(InodeId inode_id) const;
  [[nodiscard]] Certainty get_certainty(InodeId inode_id) const;
  [[nodiscard]] bool has_subdirectories(InodeId inode_id) const;

  void record_open(InodeId inode_id) { ++open_files_[inode_id].open_count; }
  void record_release(InodeId inode_id);
  void record_page_read(InodeId inode_id, std::uint64_t version);
  // Returns an upper bound of the kernel's size, until the next update begins.
  [[nodiscard]] std::uint64_t get_max_size(InodeId inode_id) const;
  [[nodiscard]] bool has_open_files() const { return !open_files_.empty(); }

  // Returns whether a reply may carry the status of `inode`, which is then recorded.
  bool accept_status(const FileTree& tree, const Inode& inode);
  // Returns the open files whose size or pages differ from `tree`.
  [[nodiscard]] std::vector<InodeId> list_changed_files(const FileTree& tree) const;
  [[nodiscard]] bool needs_update(const FileTree& tree, const Inode& inode) const;

  // One update at a time passes through these three, in this order. The pages must be dropped
  // before record_statuses(), because a larger size would expose the zeros at the end of the last
  // page.
  InodeUpdate begin_update(const FileTree& tree, const Inode& inode);
  void record_statuses(const InodeUpdate& update);
  void end_update(const InodeUpdate& update, bool has_succeeded);

 private:
  struct Record {
    FileStatus status;
    // Of a directory: each name that a reply has given it since its last update.
    std::vector<EntryName> entries;
    // Each subdirectory that a reply has given it, until an update has found that name stale.
    absl::flat_hash_set<std::pair<std::string, InodeId>> subdirectories;
    mutable std::uint64_t checked_version = 0;  // A subdirectory_version at which none was stale.
    std::uint64_t reference_count = 0;
    std::uint64_t max_size = 0;  // Of the sizes that the kernel can have until an update succeeds.
    Certainty certainty = Certainty::kKnown;
  };

  struct OpenFile {
    std::uint64_t open_count = 0;
    std::optional<std::uint64_t> page_version;  // Of the oldest cached page.
  };

  [[nodiscard]] bool has_attributes(const Inode& inode) const;
  [[nodiscard]] bool has_location(const FileTree& tree, const Inode& directory) const;
  [[nodiscard]] bool has_stale_subdirectories(const Inode& directory) const;
  [[nodiscard]] bool has_stale_pages(const Inode& inode) const;
  [[nodiscard]] bool is_current(const FileTree& tree, const Inode& inode) const;
  void record_subdirectory(const EntryName& entry, InodeId inode_id);

  // Adds the steps for `directory` and its ancestors.
  void plan_directory(const FileTree& tree, const Inode& directory, InodeUpdate& update);
  void plan_old_parent(const FileTree& tree, const EntryName& old_entry, InodeUpdate& update);
  void plan_step(const Inode& inode, const InodePath& path, InodeUpdate& update);
  void restore_records(const InodeUpdate& update);
  Record& add_update_reference(const FileStatus& status, InodeUpdate& update);

  absl::flat_hash_map<InodeId, Record> records_;
  absl::flat_hash_map<InodeId, OpenFile> open_files_;
};

}  // namespace ramvol
