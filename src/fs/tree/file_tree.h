// All metadata of a files volume, in memory. It changes only by applying journal records, so the
// writer, its successor and every reader compute the same tree.
//
// A tree can also start from the index of a sealed volume, and hold only what has been accessed or
// changed since. An access then finds nothing if it needs a node that is not loaded, so its result
// counts only if try_access() succeeds. An access that has succeeded once always does.
//
// Its tables are B-trees: a checkpoint can resume a scan of them, and no insertion rehashes a
// table.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <functional>
#include <memory>

#include "fs/format/format.h"
#include "fs/tree/index_base.h"
#include "fs/tree/inode.h"

namespace ramvol {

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
  // Creates the tree of the index with `header`, which is in the volume at `origin.depth`.
  FileTree(const IndexHeader& header, RecordOrigin origin, IndexReader::ReadFunction read_extents);

  // Returns whether all inodes and entries are in memory.
  [[nodiscard]] bool is_whole() const { return !base_ || base_->is_whole; }
  // Returns null for a tree that did not start from an index.
  [[nodiscard]] const IndexBase* get_index_base() const { return base_.get(); }
  // Calls `access`, and returns whether its results count. See IndexReader.
  template <typename Access>
  bool try_access(Access&& access) const {
    return base_ ? base_->reader->try_access(access) : (access(), true);
  }
  [[nodiscard]] bool has_failed_access() const { return base_ && base_->reader->has_failed(); }
  // Call it right after try_access() has failed. After its success, try again.
  void await_index(Callback<void> callback) const;
  // Repeats `access` until try_access() succeeds. The tree must not move meanwhile.
  void retry_access(std::function<void()> access, Callback<void> callback) const;
  // An access of all that apply_frames() needs for `frames`. It must succeed first.
  void prepare_frames(Bytes frames) const;
  // An access that takes about `item_count` steps toward is_whole().
  void load_items(std::size_t item_count);
  // Loads the nodes that were missed outside try_access(), and drops unchanged inodes from memory.
  void poll_index() const;

  // Applies the records of one frame. Returns false if a record is malformed or contradicts the
  // tree, which must then be discarded.
  [[nodiscard]] bool apply_records(Bytes records, RecordOrigin origin);
  // Applies and removes the complete frames at the front of `frames`. Returns what follows them.
  [[nodiscard]] DecodedFrame::Status apply_frames(Bytes& frames, RecordOrigin origin);
  // For the tree of a parent: no reader of a clone can have its orphans open.
  void delete_orphans();

  // The result stays valid until that inode is deleted, or poll_index() is called.
  [[nodiscard]] const Inode* find_inode(InodeId inode_id) const;
  [[nodiscard]] const Inode& get_inode(InodeId inode_id) const;
  // Returns false if find_inode() has returned null only because the inode is not loaded yet.
  [[nodiscard]] bool is_inode_loaded(InodeId inode_id) const;
  [[nodiscard]] std::optional<Directory::Entry> find_entry(const Inode& directory,
                                                           std::string_view name) const;
  // Calls `visit` for the entries with a cookie below `end_cookie`, the highest first, until it
  // returns false.
  using EntryVisitor = std::function<bool(std::string_view name, const Directory::Entry& entry)>;
  void visit_entries(const Inode& directory, std::uint64_t end_cookie,
                     const EntryVisitor& visit) const;
  // Returns the inode of an entry of `directory`. Returns null only if the access fails.
  [[nodiscard]] const Inode* find_child(const Inode& directory, InodeId inode_id) const;
  // Returns a name of the inode in `directory`, among the loaded ones. Scans them.
  [[nodiscard]] std::optional<std::string> find_name(const Inode& directory,
                                                     InodeId inode_id) const;
  // Returns the directory of the first name of `inode`, or null if it has none or is not loaded.
  [[nodiscard]] const Inode* find_parent(const Inode& inode) const;
  // Returns the inodes of the entries of `directory`, oldest first, or nothing until they are
  // loaded.
  [[nodiscard]] std::optional<std::vector<InodeId>> list_child_ids(const Inode& directory) const;
  // Returns the last status of one of the inodes that the latest records have deleted, or null.
  [[nodiscard]] const DeletedInode* find_deleted_status(InodeId inode_id) const;
  // Returns whether `directory` is the directory `ancestor_id` or is below it.
  [[nodiscard]] bool is_within(const Inode& directory, InodeId ancestor_id) const;

  // Has all inodes only if is_whole().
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
  [[nodiscard]] std::uint64_t get_min_new_cookie() const { return min_new_cookie_; }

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

  // Defined in indexed_tree.cc, like the other members that use `base_`.
  [[nodiscard]] bool needs_index(InodeId inode_id) const {
    return !is_whole() && base_->has_id(inode_id);
  }
  [[nodiscard]] const Inode* load_inode(InodeId inode_id) const;
  void load_entry(InodeId directory_id, std::string_view name, std::string_view value);

  std::unique_ptr<IndexBase> base_;
  mutable Inodes inodes_;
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

}  // namespace ramvol
