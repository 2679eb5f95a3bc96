// The index from which a FileTree has started, and what has changed since.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <memory>
#include <string>

#include "fs/index/index_reader.h"
#include "fs/tree/inode.h"

namespace ramvol {

struct IndexBase {
  // Maps each name to its cookie in the index, or to 0 if the index lacks it.
  using ChangedNames = absl::btree_map<std::string, std::uint64_t, std::less<>>;

  // Returns whether the id was allocated before the index was written.
  [[nodiscard]] bool has_id(InodeId inode_id) const { return inode_id < header.next_inode_id; }
  [[nodiscard]] bool is_name_changed(InodeId directory_id, std::string_view name) const;
  void record_added_name(InodeId directory_id, std::string_view name);
  void record_removed_name(InodeId directory_id, std::string_view name, std::uint64_t cookie);

  // These three are accesses of `reader`, and ignore the changes. They report malformed items.
  [[nodiscard]] std::unique_ptr<Inode> read_inode(InodeId inode_id) const;
  [[nodiscard]] std::optional<Directory::Entry> read_entry(const Inode& directory,
                                                           std::string_view name) const;
  // `value` is that of a key of IndexKeyKind::kName.
  [[nodiscard]] std::optional<Directory::Entry> decode_entry(const Inode& directory,
                                                             std::string_view value) const;

  std::shared_ptr<IndexReader> reader;
  IndexHeader header;
  LayerDepth depth = kOwnDepth;  // Of the volume that has the header.
  std::uint64_t version = 0;     // Of its inodes.

  // The ids for which has_id() holds and that were changed or deleted, and their entries.
  absl::btree_set<InodeId> changed_ids;
  absl::btree_map<InodeId, ChangedNames> changed_names;

  // The inodes that can be dropped from memory unless they change, with an estimate of their
  // bytes. The oldest is first.
  std::deque<std::pair<InodeId, std::size_t>> cached_inodes;
  std::size_t cached_bytes = 0;

  // FileTree::load_items() has loaded the items before this key, if it has begun.
  std::optional<std::string> next_item_key;
  std::uint64_t loaded_item_bytes = 0;
  bool is_whole = false;
};

}  // namespace ramvol
