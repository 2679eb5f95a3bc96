#include "fs/index/index_builder.h"

#include <algorithm>
#include <utility>

#include "fs/format/frame_compression.h"

namespace ramvol {

IndexBuilder::IndexBuilder(IndexReader* base, std::uint64_t stream_id, std::size_t node_bytes)
    : base_(base), stream_id_(stream_id), node_bytes_(node_bytes) {
  if (base != nullptr && base->open_node(base->get_root())) {
    base_nodes_.push_back(&base->get_root());
  }
}

void IndexBuilder::change_item(std::string_view key, std::optional<std::string_view> value) {
  copy_base(key);
  if (value) {
    add_item(/*level=*/0, key, *value);
  }
}

void IndexBuilder::copy_base(std::optional<std::string_view> key) {
  while (true) {
    if (leaf_ != nullptr) {
      const NodeItems& items = *leaf_items_;
      for (; item_index_ < items.get_count() && (!key || items.get_key(item_index_) <= *key);
           ++item_index_) {
        if (items.get_key(item_index_) != key) {
          add_item(/*level=*/0, items.get_key(item_index_), items.get_value(item_index_));
        }
      }
      if (key && !leaf_->ends_before(*key)) {
        return;
      }
      leaf_ = nullptr;
    }
    if (base_nodes_.empty()) {
      return;
    }
    IndexNode& node = *base_nodes_.back();
    base_nodes_.pop_back();
    if (!key || node.ends_before(*key)) {
      add_subtree(node);
    } else if (base_->open_node(node) && node.items) {
      leaf_ = &node;
      leaf_items_ = node.items;
      item_index_ = 0;
    } else {
      for (auto child = node.children.rbegin(); child != node.children.rend(); ++child) {
        base_nodes_.push_back(&*child);
      }
    }
  }
}

void IndexBuilder::add_subtree(const IndexNode& node) {
  for (std::size_t level = 0; level <= node.level; ++level) {
    finish_node(level);
  }
  add_item(node.level.value() + 1, node.first_key, encode_node_location(node.location));
}

// Every full node has two items, so each level has fewer nodes than the one below it.
void IndexBuilder::add_item(std::size_t level, std::string_view key, std::string_view value) {
  levels_.resize(std::max(levels_.size(), level + 1));
  Level& node = levels_[level];
  if (node.item_count++ == 0) {
    node.first_key = key;
    append_number(node.bytes, level);
  }
  append_text(node.bytes, key);
  append_text(node.bytes, value);
  if (level > 0) {
    node.last_value = value;
  }
  if (node.bytes.size() >= node_bytes_ && node.item_count > 1) {
    finish_node(level);
  }
}

void IndexBuilder::finish_node(std::size_t level) {
  if (level >= levels_.size() || levels_[level].item_count == 0) {
    return;
  }
  const Level node = std::exchange(levels_[level], {});
  const std::vector<std::byte> stored_bytes = compress_block(to_bytes(node.bytes));
  const NodeLocation location{.stream_id = stream_id_,
                              .offset = stream_.size(),
                              .length = static_cast<std::uint32_t>(stored_bytes.size()),
                              .checksum = compute_crc32c(stored_bytes)};
  stream_.insert(stream_.end(), stored_bytes.begin(), stored_bytes.end());
  add_item(level + 1, node.first_key, encode_node_location(location));
}

std::vector<std::byte> IndexBuilder::finish_stream(IndexHeader header) {
  copy_base(std::nullopt);
  for (std::size_t level = 0; level < levels_.size(); ++level) {
    if (level > 0 && level + 1 == levels_.size() && levels_[level].item_count == 1) {
      header.root = load_record<NodeLocation>(to_bytes(levels_[level].last_value));
      copy_bytes(get_record_bytes(finish_index_header(header)), stream_.data());
      return std::move(stream_);
    }
    finish_node(level);
  }
  return {};
}

}  // namespace ramvol
