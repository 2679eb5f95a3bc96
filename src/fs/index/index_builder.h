// Builds the nodes of an index from a base index and a sequence of changes. A subtree of the base
// without a change is only referenced, so the cost follows the changes and not the base.
#pragma once

#include <optional>
#include <vector>

#include "fs/index/index_reader.h"

namespace ramvol {

class IndexBuilder {
 public:
  // Without a `base` it starts empty. A node ends once it has `node_bytes`, which is at most
  // kDefaultIndexNodeBytes. The output is invalid if an access of `base` fails.
  IndexBuilder(IndexReader* base, std::uint64_t stream_id, std::size_t node_bytes);

  // Sets the value of `key`, or removes its item. The keys of all calls must ascend.
  void change_item(std::string_view key, std::optional<std::string_view> value);

  // Returns the contents of the stream: `header` with the root, and the nodes. Returns nothing if
  // the index has no item.
  std::vector<std::byte> finish_stream(IndexHeader header);

 private:
  struct Level {
    std::string bytes;
    std::string first_key;
    std::string last_value;
    std::size_t item_count = 0;
  };

  // Copies what the base has before `key`, and skips its item with that key.
  void copy_base(std::optional<std::string_view> key);
  void add_subtree(const IndexNode& node);
  void add_item(std::size_t level, std::string_view key, std::string_view value);
  void finish_node(std::size_t level);

  IndexReader* base_;
  std::uint32_t stream_id_;
  std::size_t node_bytes_;
  // What is left of the base: the rest of one leaf, and then `base_nodes_` from the back.
  const IndexNode* leaf_ = nullptr;
  std::shared_ptr<const NodeItems> leaf_items_;
  std::size_t item_index_ = 0;
  std::vector<IndexNode*> base_nodes_;
  std::vector<Level> levels_;  // The unfinished node of each.
  std::vector<std::byte> stream_ = std::vector<std::byte>(sizeof(IndexHeader));
};

}  // namespace ramvol
