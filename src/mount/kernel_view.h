// What a reader's kernel uses of each inode without asking: its size, mode, owner, cached pages
// and, for a directory, its parent.
//
// The kernel discards the attributes of a reply if it has accepted others since the request, and it
// applies replies in any order. So all replies for an inode carry the same recorded values, and
// only an update, which begin_update() plans and an InodeProbe carries out, changes them. Performs
// no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "fs/file_tree.h"
#include "mount/inode_probe.h"

namespace ramvol {

struct InodeUpdate {
  struct Step {
    InodePath path;
    FileStatus status;
    std::vector<EntryName> old_entries;  // Of a directory that has moved.
  };

  [[nodiscard]] const FileStatus& get_status() const { return steps.back().status; }
  // Returns the inodes that occur in a path.
  [[nodiscard]] std::vector<InodeId> list_inode_ids() const;

  // Where a lookup that the kernel has not applied yet could still move a directory.
  std::vector<InodePath> old_paths;
  // The moved or changed ancestors of a directory from the root down, and then the inode itself.
  std::vector<Step> steps;
  bool drops_pages = false;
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

  void record_open(InodeId inode_id) { ++open_files_[inode_id].open_count; }
  void record_release(InodeId inode_id);
  // `end_offset` is set if the read was short, which makes the kernel lower its size to that.
  void record_page_read(InodeId inode_id, std::uint64_t version,
                        std::optional<std::uint64_t> end_offset);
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
    std::uint64_t reference_count = 0;
    std::uint64_t next_size = 0;  // Of the latest update.
    Certainty certainty = Certainty::kKnown;
  };

  struct OpenFile {
    std::uint64_t open_count = 0;
    std::optional<std::uint64_t> page_version;  // Of the oldest cached page.
  };

  [[nodiscard]] bool has_attributes(const Inode& inode) const;
  [[nodiscard]] bool has_location(const FileTree& tree, const Inode& directory) const;
  [[nodiscard]] bool has_stale_pages(const Inode& inode) const;
  [[nodiscard]] bool is_current(const FileTree& tree, const Inode& inode) const;
  // Returns nullopt if the kernel has dropped a directory of that path.
  [[nodiscard]] std::optional<InodePath> find_recorded_path(EntryName entry,
                                                            InodeId inode_id) const;
  void plan_directory_steps(const FileTree& tree, const Inode& target, InodeUpdate& update) const;

  absl::flat_hash_map<InodeId, Record> records_;
  absl::flat_hash_map<InodeId, OpenFile> open_files_;
};

}  // namespace ramvol
