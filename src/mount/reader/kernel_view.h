// What a reader's kernel uses of each inode without asking: its size, mode, owner, cached pages
// and, for a directory, its parent and subdirectories.
//
// The kernel discards the attributes of a reply if it has accepted others since the request, and it
// applies replies in any order. So all replies for an inode carry the same recorded values, and
// only an update or an override, which an InodeProbe carries out, changes them. Performs no I/O.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <optional>
#include <vector>

#include "fs/tree/file_tree.h"
#include "mount/kernel_workarounds/inode_probe.h"

namespace ramvol {

struct InodeUpdate {
  // A name by which the kernel knew a directory when the update began.
  struct OldEntry {
    EntryName entry;
    InodeId inode_id = 0;
  };

  FileStatus status;  // Of the inode that was asked for.
  bool drops_pages = false;
  DirectoryPlan plan;                 // Empty for anything but a directory.
  std::vector<FileStatus> statuses;   // For that inode, and the directories that it depends on.
  std::vector<OldEntry> old_entries;  // To be recorded again after a failure.
  std::vector<EntryName> unlinked_entries;  // The same, for the names of other inodes.
  std::vector<std::pair<InodeId, std::uint64_t>> next_cookies;  // Of the planned directories.
  std::vector<InodeId> referenced_ids;  // Their records stay until the update ends.
};

class KernelView {
 public:
  // Whether the kernel has the recorded values.
  enum class Certainty : std::uint8_t { kKnown, kUpdating, kUnknown };

  // `forget_observer` is called with each inode that the kernel no longer has.
  explicit KernelView(std::function<void(InodeId)> forget_observer)
      : forget_observer_(std::move(forget_observer)) {}

  // Each reply to a lookup adds a reference, and must carry the returned status.
  const FileStatus& record_lookup(const FileTree& tree, const EntryName& entry,
                                  const FileStatus& status);
  // For an inode that has a record, and keeps its names.
  const FileStatus& add_reference(InodeId inode_id);
  void remove_references(InodeId inode_id, std::uint64_t count);
  // For a reply that gives the kernel a name of an inode other than a directory.
  void record_file_name(const EntryName& entry, InodeId inode_id);
  // For such an inode that has no name left. The next updates of its parents drop the kernel's
  // names. Adds those parents to `parent_ids`.
  void mark_names_unlinked(InodeId inode_id, absl::btree_set<InodeId>& parent_ids);
  [[nodiscard]] bool has_unlinked_names(InodeId inode_id) const;
  [[nodiscard]] bool has_inode(InodeId inode_id) const { return records_.contains(inode_id); }
  [[nodiscard]] bool has_directory(InodeId inode_id) const;
  [[nodiscard]] std::vector<InodeId> list_inodes() const;
  [[nodiscard]] const FileStatus& get_status(InodeId inode_id) const;
  [[nodiscard]] Certainty get_certainty(InodeId inode_id) const;
  // Returns the directory that the kernel has at this name, or 0.
  [[nodiscard]] InodeId find_subdirectory(const EntryName& entry) const;
  // Returns whether the kernel has ever known a subdirectory of the inode.
  [[nodiscard]] bool has_had_subdirectories(InodeId inode_id) const;
  // For a removed directory. Returns whether the kernel has none of its former names, and has the
  // right "..".
  [[nodiscard]] bool is_removal_applied(const FileTree& tree, InodeId inode_id) const;
  // Returns 0 unless the kernel may have the directory `child_id` above the parent of `entry`, and
  // would refuse that entry with ELOOP. Otherwise returns the errno value for the lookup.
  [[nodiscard]] int check_ancestry(const FileTree& tree, const EntryName& entry,
                                   InodeId child_id) const;
  // Returns the nearest directory of `tree` below which the kernel has the removed directory.
  [[nodiscard]] InodeId find_named_ancestor(const FileTree& tree, InodeId inode_id) const;
  // Returns nothing unless the kernel has the inode as a directory, and `tree` has removed it.
  [[nodiscard]] std::optional<FileStatus> find_removed_directory(const FileTree& tree,
                                                                 InodeId inode_id) const;
  // Returns whether another inode has taken a name by which the kernel has known the directory, or
  // one above it.
  [[nodiscard]] bool is_path_replaced(const FileTree& tree, const Inode& directory) const;
  // Returns whether a path walk of `thread_id` may have reached a removed directory through a name
  // that a rename has replaced. The retry gets that name's new inode, so it returns to the old tree
  // only from a descriptor or a working directory. After record_walk() the result is false there.
  [[nodiscard]] bool request_walk_retry(const FileTree& tree, InodeId inode_id, pid_t thread_id);
  void record_walk(pid_t thread_id) { retrying_thread_ids_.erase(thread_id); }

  void record_open(InodeId inode_id) { ++open_files_[inode_id].open_count; }
  void record_release(InodeId inode_id);
  [[nodiscard]] bool is_open(InodeId inode_id) const { return open_files_.contains(inode_id); }
  void record_page_version(InodeId inode_id, std::uint64_t version);
  void record_dropped_pages(InodeId inode_id);
  // Returns an upper bound of the kernel's size, until the next update begins.
  [[nodiscard]] std::uint64_t get_max_size(InodeId inode_id) const;

  // Returns whether a reply may carry the status of `inode`, which is then recorded.
  bool accept_status(const FileTree& tree, const Inode& inode);
  // Returns the last status of a deleted inode if a reply may carry it, or else null.
  [[nodiscard]] const FileStatus* find_deleted_status(const FileTree& tree, InodeId inode_id) const;
  // Returns the open files whose size or pages differ from `tree`.
  [[nodiscard]] std::vector<InodeId> list_changed_files(const FileTree& tree);
  [[nodiscard]] bool needs_update(const FileTree& tree, const Inode& inode);

  // One update at a time passes through these three, in this order, and none begins during an
  // override. The pages must be dropped before record_statuses(), because a larger size would
  // expose the zeros at the end of the last page. The last two return false if the update must be
  // repeated.
  InodeUpdate begin_update(const FileTree& tree, const FileStatus& status);
  bool record_statuses(const InodeUpdate& update);
  bool end_update(const InodeUpdate& update, bool has_succeeded);

  // An override changes a file in the kernel at once, because an update may be waiting for one of
  // its pages. The file needs an update afterwards. The first lowers the size to at most `size`.
  // The second precedes raising it to get_max_size(), and returns false if the file needs none.
  void begin_truncation(InodeId inode_id, std::uint64_t size);
  bool begin_expiry(InodeId inode_id);
  // Returns whether no update or truncation has followed begin_expiry(). The recorded size can then
  // lack acknowledged changes, so the kernel must not get it.
  [[nodiscard]] bool is_size_expired(InodeId inode_id) const;
  // The file cannot change any more, so begin_expiry() skips it.
  void record_deletion(InodeId inode_id);
  void end_override(InodeId inode_id);
  [[nodiscard]] bool has_overrides() const { return override_count_ > 0; }
  [[nodiscard]] std::vector<InodeId> list_open_files() const;

 private:
  friend class DirectoryPlanner;

  // Identifies a name until it is removed. A rename that replaces its inode keeps the cookie.
  struct EntryId {
    [[nodiscard]] bool is_in_tree(const FileTree& tree) const;
    bool operator==(const EntryId&) const = default;

    InodeId parent_id = 0;
    std::uint64_t cookie = 0;
  };

  struct Record {
    FileStatus status;
    // Of a directory: each name that a reply has given it since its last update.
    std::vector<EntryName> entries;
    std::vector<EntryName> moving_entries;  // Those from before the running update.
    std::vector<EntryId> entry_ids;         // Also of earlier names, unless they have been removed.
    // Each subdirectory that a reply has given it, until an update has found that name stale.
    absl::flat_hash_map<std::string, InodeId> subdirectories;
    // What the kernel may have at such a name instead, after a failed update.
    std::vector<std::pair<std::string, InodeId>> displaced_subdirectories;
    std::vector<std::string> unlinked_names;  // Of files that have no name left.
    // Of any other inode: each parent and name that a reply has given it.
    absl::btree_set<std::pair<InodeId, std::string>> file_names;
    std::uint64_t checked_cookie = 0;      // Its next cookie when its path was last current.
    std::uint64_t checked_version = 0;     // A subdirectory_version at which none was stale.
    std::uint64_t checked_generation = 0;  // A location_generation_ at which its path was current.
    std::uint64_t reference_count = 0;
    std::uint64_t max_size = 0;  // Of the sizes that the kernel can have until an update succeeds.
    std::uint32_t override_count = 0;
    Certainty certainty = Certainty::kKnown;
    bool has_had_subdirectories = false;
    bool is_deleted = false;
    // After the raise no last page is cached, so `status` can get the present size at once.
    bool is_size_expired = false;
  };

  struct OpenFile {
    std::uint64_t open_count = 0;
    std::optional<std::uint64_t> page_version;  // Of the oldest cached page.
  };

  [[nodiscard]] InodeId find_last_parent(const FileTree& tree, InodeId inode_id) const;
  [[nodiscard]] bool has_last_parent(const FileTree& tree, InodeId inode_id) const;
  [[nodiscard]] bool has_attributes(const InodeAttributes& actual) const;
  [[nodiscard]] bool has_location(const FileTree& tree, const Inode& directory) const;
  [[nodiscard]] bool has_path(const FileTree& tree, const Inode& directory);
  static std::vector<std::string> list_stale_names(const Record& record, const Inode* directory);
  [[nodiscard]] bool has_stale_subdirectories(const Inode& directory);
  [[nodiscard]] InodeId find_replaced_tree(const FileTree& tree, InodeId inode_id) const;
  [[nodiscard]] bool has_stale_pages(const Inode& inode) const;
  [[nodiscard]] bool is_current(const FileTree& tree, const Inode& inode);
  void record_entry(const EntryName& entry, InodeId inode_id);
  void record_entry_id(const FileTree& tree, const EntryName& entry, InodeId inode_id);
  void restore_entry(const EntryName& entry, InodeId inode_id);
  void erase_subdirectory(const EntryName& entry, InodeId inode_id);
  Record& add_update_reference(const FileStatus& status, InodeUpdate& update);
  void add_update_status(const FileStatus& status, InodeUpdate& update);
  Record& begin_override(InodeId inode_id);

  std::function<void(InodeId)> forget_observer_;
  absl::node_hash_map<InodeId, Record> records_;
  absl::flat_hash_map<InodeId, OpenFile> open_files_;
  // For the top of each replaced tree, the threads that have been given a retry.
  absl::flat_hash_map<InodeId, absl::flat_hash_set<pid_t>> walk_retries_;
  absl::flat_hash_set<pid_t> retrying_thread_ids_;  // Their retry has not begun.
  std::size_t override_count_ = 0;
  // Increases whenever a directory may have moved, on the volume or in the kernel.
  std::uint64_t location_generation_ = 1;
  std::uint64_t tree_subdirectory_version_ = 0;
};

// Returns whether the name `name` of the directory `parent` refers to `child_id`.
bool has_entry(const Inode& parent, std::string_view name, InodeId child_id);
// Returns whether the inode is the root, or an entry of `tree` refers to it.
bool has_name(const FileTree& tree, InodeId inode_id);

}  // namespace ramvol
