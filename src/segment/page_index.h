// The map from (stream, page number) to page: a B+tree whose nodes are segment pages.
//
// Every entry has its own checksum. A search verifies the two entries between which it ends, at
// each level, which proves the result whatever else in the node is corrupt. Each node also names
// its position in the tree, so a page that a corrupt reference count has freed is not taken for it.
// The index holds one reference to each page. Changes join the open transaction; nothing here
// commits.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <functional>

#include "segment/checked_value.h"
#include "wire/batch.h"

namespace ramvol {

struct IndexEntry {
  std::uint64_t stream_id = 0;
  std::uint32_t page_number = 0;
  PageId page_id{};          // In an inner node: the child whose keys start at this key.
  LogIndex write_index = 0;  // The log entry that last wrote the page.
  std::uint32_t page_checksum = 0;
  std::uint32_t entry_checksum = 0;

  [[nodiscard]] PageKey get_key() const { return {stream_id, page_number}; }
};

struct IndexRoot {
  PageId page_id{};
  std::uint32_t height = 1;
  std::uint64_t entry_count = 0;  // In the leaves.
};

class PageIndex {
 public:
  static constexpr std::size_t kMaxHeight = 8;

  // Allocates an empty tree.
  static IndexRoot create_root(ReplicaPages& pages);

  PageIndex(ReplicaPages& pages, const CheckedCell<IndexRoot>& root);

  [[nodiscard]] std::uint64_t get_page_count() const { return root_->entry_count; }

  // Returns null if the page is absent. The result is valid until the next change.
  const IndexEntry* find_entry(PageKey key);

  // Starts loading the entry that `key` has if its stream is densely written, and returns it. The
  // result is unverified, and may be any entry or null: use it only to prefetch.
  [[nodiscard]] const IndexEntry* prefetch_entry(PageKey key) const;

  // Takes over one reference to `page_id`, and drops that to the displaced page. Allocates at most
  // kMaxHeight pages.
  void put_page(PageKey key, PageId page_id, LogIndex write_index, std::uint32_t page_checksum);

  // Erases a prefix of [first_key, end_key), within one leaf. Returns the key to continue from,
  // which is end_key when done.
  PageKey erase_prefix(PageKey first_key, PageKey end_key);

  // Visits the entries from first_key on, in key order, until `visitor` returns false. The visitor
  // must not change the index.
  void scan_entries(PageKey first_key, absl::FunctionRef<bool(const IndexEntry&)> visitor);

  // `observer`, unless null, gets each entry that is about to be erased, or replaced by one with
  // another write_index. It must not use the index.
  void set_displacement_observer(std::function<void(const IndexEntry&)> observer) {
    displacement_observer_ = std::move(observer);
  }

  // Visits every page that the index refers to, its own nodes included.
  void visit_references(absl::FunctionRef<void(PageId)> visitor) const;

  // Frees the root node of an index that was erased. The index must not be used afterwards.
  void free_root() { pages_.remove_reference(root_->page_id); }

 private:
  struct Node;

  struct Step {
    const Node* node;
    std::uint32_t node_id;
    std::size_t position;  // The number of the node's entries whose key is at most the search key.
  };

  // `first_key` is the node's key in its parent, and `height` is 1 for a leaf.
  [[nodiscard]] Step load_step(PageId page_id, PageKey first_key, std::size_t height) const;
  [[nodiscard]] const Node& load_child(const IndexEntry& entry, std::size_t height) const;
  [[nodiscard]] const Node& load_root() const;
  [[nodiscard]] const Node& verify_node(const Step& step) const;
  [[nodiscard]] const IndexEntry& verify_entry(const IndexEntry& entry) const;
  [[nodiscard]] std::size_t search_node(const Node& node, PageKey key) const;

  // Points path_ at the leaf that covers `key`. Returns the entry that has `key`, or null.
  const IndexEntry* locate_key(PageKey key);
  Step& get_leaf_step() { return path_[root_->height - 1]; }

  void insert_entry(std::size_t depth, std::size_t position, const IndexEntry& entry);
  void splice_entries(const Node& node, std::size_t position, std::size_t erased_count,
                      std::span<const IndexEntry> inserted_entries);
  static PageId create_node(ReplicaPages& pages, PageKey first_key, std::size_t height,
                            std::span<const IndexEntry> entries);
  bool merge_children(const Node& parent, std::size_t left_position, std::size_t child_height);
  void rebalance_path();
  void visit_subtree(PageId page_id, PageKey first_key, std::size_t height,
                     absl::FunctionRef<void(PageId)> visitor) const;

  ReplicaPages& pages_;
  CheckedValue<IndexRoot> root_;

  // The last search path, reused for keys in [leaf_first_key_, leaf_end_key_). Empty when stale.
  // A node may become corrupt while it is on the path, so each use verifies it again.
  std::array<Step, kMaxHeight> path_{};
  PageKey leaf_first_key_;
  PageKey leaf_end_key_;

  std::function<void(const IndexEntry&)> displacement_observer_;
};

}  // namespace ramvol
