// All metadata of a files volume, in memory. It changes only by applying journal records, so the
// writer, its successor and every reader compute the same tree.
//
// Its tables are B-trees: a checkpoint can resume a scan of them, and no insertion rehashes a
// table.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>
#include <sys/stat.h>

#include <deque>
#include <memory>
#include <string>

#include "base/time.h"
#include "fs/file_types.h"
#include "fs/format/format.h"
#include "fs/tree/extended_attributes.h"
#include "fs/tree/page_set.h"

namespace ramvol {

inline constexpr std::uint64_t kFirstEntryCookie = 3;  // "." has cookie 1 and ".." has cookie 2.
// Inode ids and cookies are below it, so they do not overflow as signed values.
inline constexpr std::uint64_t kMaxCounterValue = INT64_MAX;
inline constexpr Duration kNoUnlinkTime = Duration::max();

struct Directory {
  struct Entry {
    InodeId inode_id;
    std::uint64_t cookie;
  };

  [[nodiscard]] const Entry* find_entry(std::string_view name) const;

  absl::btree_map<std::string, Entry> entries;
  absl::btree_map<std::uint64_t, std::string> names_by_cookie;
  std::uint64_t entry_count = 0;
  std::uint64_t next_cookie = kFirstEntryCookie;
  std::uint64_t subdirectory_count = 0;
  std::uint64_t subdirectory_version = 0;  // Of the last record that added or removed one.
  // The version and name of the latest removals of subdirectories, oldest first. They include all
  // after removal_log_version, so a reader need not check each name that its kernel has.
  std::vector<std::pair<std::uint64_t, std::string>> removed_subdirectories;
  std::uint64_t removal_log_version = UINT64_MAX;
  InodeId last_parent_id = 0;  // Of an orphan, or 0 if it is not known.
};

struct Inode {
  [[nodiscard]] InodeId get_id() const { return attributes.inode_id; }
  [[nodiscard]] bool is_regular_file() const { return S_ISREG(attributes.mode); }
  // An orphan has no name, and keeps its data until the writer deletes it.
  [[nodiscard]] bool is_orphan() const { return parent_ids.empty() && get_id() != kRootInodeId; }
  // Returns whether it was created without a name, and has had none since.
  [[nodiscard]] bool is_unnamed() const { return is_orphan() && unlink_time == kNoUnlinkTime; }
  [[nodiscard]] FileStatus get_status() const;
  // Returns how many of the bytes [offset, offset + length) are before the end of the file.
  [[nodiscard]] std::uint64_t clamp_length(std::uint64_t offset, std::uint64_t length) const;
  // Returns whether one of those bytes is in a hole of an incomplete file.
  [[nodiscard]] bool has_lost_bytes(std::uint64_t offset, std::uint64_t length) const;

  InodeAttributes attributes;
  absl::InlinedVector<InodeId, 2> parent_ids;  // One for each name.
  PageSet pages;                               // Written, or reserved by fallocate.
  std::string link_target;
  ExtendedAttributes extended_attributes;
  std::unique_ptr<Directory> directory;  // Null unless the inode is a directory.
  std::uint64_t version = 0;             // Of the last record that changed the attributes.
  std::uint64_t page_version = 0;        // Of the last record that changed `pages`.
  Duration unlink_time = kNoUnlinkTime;  // Of an orphan, on the volume's clock.
};

// A sum over inodes.
struct TreeSize {
  void add_inode(const Inode& inode);
  void subtract_inode(const Inode& inode);

  std::uint64_t inode_count = 0;
  std::uint64_t page_count = 0;
  std::uint64_t inherited_page_count = 0;  // The part of page_count that is in layers.
  // Of the checkpoint records: those that a volume without layers would have, and the others.
  std::uint64_t metadata_bytes = 0;
  std::uint64_t split_bytes = 0;
};

struct DeletedInode : FileStatus {
  InodeId last_parent_id = 0;  // See Directory.
};

struct RecordOrigin {
  std::uint64_t version = 0;                     // For the inodes that the records change.
  LayerDepth depth = kOwnDepth;                  // Of the volume whose journal has the records.
  std::vector<InodeId>* unlinked_ids = nullptr;  // Gets each inode that loses a name, unless null.
};

class FileTree {
 public:
  using Inodes = absl::btree_map<InodeId, std::unique_ptr<Inode>>;

  // Creates a tree with an empty root directory.
  FileTree();

  // Applies the records of one frame. Returns false if a record is malformed or contradicts the
  // tree, which must then be discarded.
  [[nodiscard]] bool apply_records(Bytes records, RecordOrigin origin);
  // Applies and removes the complete frames at the front of `frames`. Returns what follows them.
  [[nodiscard]] DecodedFrame::Status apply_frames(Bytes& frames, RecordOrigin origin);
  // For the tree of a parent: no reader of a clone can have its orphans open.
  void delete_orphans();

  // The result stays valid until that inode is deleted.
  [[nodiscard]] const Inode* find_inode(InodeId inode_id) const;
  [[nodiscard]] const Inode& get_inode(InodeId inode_id) const;
  // Returns false if find_inode() has returned null only because the inode is not loaded yet.
  [[nodiscard]] bool is_inode_loaded(InodeId inode_id) const;
  // Returns the directory of the first name of `inode`, or null if it has none or is not loaded.
  [[nodiscard]] const Inode* find_parent(const Inode& inode) const;
  // Returns the inodes of the entries of `directory`, oldest first, or nothing until they are
  // loaded.
  [[nodiscard]] std::optional<std::vector<InodeId>> list_child_ids(const Inode& directory) const;
  // Returns the last status of one of the inodes that the latest records have deleted, or null.
  [[nodiscard]] const DeletedInode* find_deleted_status(InodeId inode_id) const;
  // Returns whether `directory` is the directory `ancestor_id` or is below it.
  [[nodiscard]] bool is_within(const Inode& directory, InodeId ancestor_id) const;

  [[nodiscard]] const Inodes& get_inodes() const { return inodes_; }
  [[nodiscard]] InodeId get_next_inode_id() const { return next_inode_id_; }
  [[nodiscard]] std::uint64_t get_page_count() const {
    return named_size_.page_count + orphan_size_.page_count;
  }
  [[nodiscard]] std::uint64_t get_inherited_page_count() const {
    return named_size_.inherited_page_count + orphan_size_.inherited_page_count;
  }
  // Returns the size of the records of a checkpoint.
  [[nodiscard]] std::uint64_t get_metadata_bytes() const {
    return get_charged_metadata_bytes() + named_size_.split_bytes + orphan_size_.split_bytes;
  }
  // Returns the part of it that counts toward the quota. See SpaceBudget.
  [[nodiscard]] std::uint64_t get_charged_metadata_bytes() const {
    return named_size_.metadata_bytes + orphan_size_.metadata_bytes;
  }
  // Returns the highest Directory::subdirectory_version so far.
  [[nodiscard]] std::uint64_t get_subdirectory_version() const { return subdirectory_version_; }
  // Returns the size of the tree without its orphans.
  [[nodiscard]] const TreeSize& get_named_size() const { return named_size_; }
  [[nodiscard]] const absl::btree_set<InodeId>& get_orphan_ids() const { return orphan_ids_; }
  [[nodiscard]] const absl::btree_set<InodeId>& get_incomplete_ids() const {
    return incomplete_ids_;
  }
  // Return a cookie above all that any directory, or `directory`, has ever had.
  [[nodiscard]] std::uint64_t get_next_cookie() const { return next_cookie_; }
  [[nodiscard]] std::uint64_t get_next_cookie(const Directory& directory) const {
    return std::max(directory.next_cookie, min_new_cookie_);
  }

 private:
  bool apply_compressed_records(Bytes body, RecordOrigin origin);
  bool apply_record(RecordType type, Bytes body, RecordOrigin origin);
  bool create_inode(const InodeAttributes& attributes, std::string_view link_target,
                    std::uint64_t version);
  bool update_inode(const InodeAttributes& attributes, std::uint64_t version);
  bool delete_inode(InodeId inode_id);
  bool add_entry(const EntryRecord& record, std::string_view name, std::uint64_t version);
  bool remove_entry(InodeId parent_id, std::string_view name, RecordOrigin origin);
  bool change_pages(const PageRecord& record, bool is_addition, RecordOrigin origin);
  bool set_unlink_time(const UnlinkTimeRecord& record, Bytes text);
  bool change_extended_attribute(InodeId inode_id, std::string_view text, bool is_addition);
  Inode* find_mutable_inode(InodeId inode_id);
  TreeSize& select_size(const Inode& inode) {
    return inode.is_orphan() ? orphan_size_ : named_size_;
  }

  Inodes inodes_;
  absl::btree_set<InodeId> orphan_ids_;
  absl::btree_set<InodeId> incomplete_ids_;  // Orphans included.
  InodeId next_inode_id_ = kFirstInodeId;
  std::uint64_t next_cookie_ = kFirstEntryCookie;
  std::uint64_t min_new_cookie_ = 0;  // A checkpoint omits the next_cookie of each directory.
  std::uint64_t subdirectory_version_ = 0;
  TreeSize named_size_;
  TreeSize orphan_size_;
  std::deque<DeletedInode> deleted_statuses_;  // Oldest first.
};

// Returns whether `name` can be the name of a directory entry.
bool is_valid_name(std::string_view name);

// Returns whether the file type, size and times are possible.
bool are_attributes_valid(const InodeAttributes& attributes);

}  // namespace ramvol
