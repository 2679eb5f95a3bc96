#include "fs/index/index_reader.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/coverage.h"
#include "fs/writer/space_budget.h"

namespace ramvol {

struct IndexNode::Waiter {
  std::size_t node_count = 0;
  Callback<void> callback;  // Null once it has run.
};

namespace {

constexpr std::size_t kMaxDecodedLeafCount = 512;  // About 11 MiB.
// Bounds the memory that a forged index takes. A real one is smaller than its tree's checkpoint.
constexpr std::uint64_t kMaxUsedIndexBytes = 2 * kMaxMetadataBytes;
// A miss also loads its neighbors: one for every two misses so far, up to this many. So the lookup
// of one path reads little else, and a walk of the whole tree takes few round trips.
constexpr std::size_t kMaxReadAheadLeafCount = 64;
constexpr std::size_t kMaxIndexReadBytes = 256 * kKiB;

bool is_unrequested(const IndexNode& node) {
  return node.stored_bytes.empty() && !node.is_requested;
}

}  // namespace

void IndexReader::begin_attempt() {
  corruption_.reset();
  if (!missed_nodes_.empty()) {
    background_nodes_.insert(background_nodes_.end(), missed_nodes_.begin(), missed_nodes_.end());
    missed_nodes_.clear();
  }
}

// Items can seem to contradict each other because others were missed, so the misses come first.
void IndexReader::await_nodes(Callback<void> callback) {
  if (missed_nodes_.empty()) {
    callback(tl::unexpected(Error(corruption_.value())));
    return;
  }
  mark_rare_branch("fs.waits_for_index");
  const auto waiter = std::make_shared<IndexNode::Waiter>(0, std::move(callback));
  for (IndexNode* node : missed_nodes_) {
    if (node->waiters.empty() || node->waiters.back() != waiter) {
      node->waiters.push_back(waiter);
      ++waiter->node_count;
    }
  }
  load_missed_nodes();
}

void IndexReader::load_missed_nodes() {
  begin_attempt();
  std::vector<IndexNode*> nodes;
  for (IndexNode* node : std::exchange(background_nodes_, {})) {
    if (is_unrequested(*node)) {
      node->is_requested = true;
      nodes.push_back(node);
    }
  }
  if (nodes.empty()) {
    return;
  }
  std::vector<IndexNode*> neighbors;
  add_read_ahead(*nodes.back(), neighbors);
  const std::shared_ptr<IndexReader> self = shared_from_this();  // A callback can drop the tree.
  read_nodes(std::move(nodes));
  read_nodes(std::move(neighbors));
}

// An index with few leaves is loaded whole by its first miss.
void IndexReader::add_read_ahead(const IndexNode& node, std::vector<IndexNode*>& nodes) {
  if (node.level != 0 || node.parent == nullptr) {
    return;
  }
  std::vector<IndexNode>& siblings = node.parent->children;
  const bool is_small = node.parent == &root_ && siblings.size() <= kMaxReadAheadLeafCount / 2;
  const std::size_t max_count =
      is_small ? siblings.size() : std::min(++leaf_miss_count_ / 2, kMaxReadAheadLeafCount);
  const std::size_t position = &node - siblings.data();
  for (std::size_t distance = 1; distance < siblings.size(); ++distance) {
    for (const std::size_t index : {position + distance, position - distance}) {
      if (nodes.size() < max_count && index < siblings.size() && is_unrequested(siblings[index])) {
        siblings[index].is_requested = true;
        nodes.push_back(&siblings[index]);
      }
    }
  }
}

void IndexReader::read_nodes(std::vector<IndexNode*> nodes) {
  std::ranges::sort(nodes, {}, [](const IndexNode* node) {
    return std::tie(node->location.depth, node->location.offset);
  });
  for (auto next = nodes.begin(); next != nodes.end();) {
    const auto first = next;
    const LayerDepth depth = (*first)->location.depth;
    std::vector<Extent> extents;
    for (std::size_t byte_count = 0;
         next != nodes.end() && (*next)->location.depth == depth &&
         byte_count < kMaxIndexReadBytes && extents.size() < kMaxBatchExtents;
         ++next) {
      const NodeLocation& location = (*next)->location;
      if (extents.empty() || extents.back().stream_id != location.stream_id ||
          extents.back().offset + extents.back().length != location.offset) {
        extents.push_back({location.stream_id, location.offset, 0});
      }
      extents.back().length += location.length;
      byte_count += location.length;
    }
    read_extents_(
        depth, std::move(extents),
        [owner = weak_from_this(), batch = std::vector(first, next)](const Result<Bytes>& data) {
          if (const std::shared_ptr<IndexReader> self = owner.lock()) {
            self->handle_read(batch, data);
          }
        });
  }
}

// A node whose read has failed is requested again by its next miss.
void IndexReader::handle_read(const std::vector<IndexNode*>& nodes, const Result<Bytes>& data) {
  std::vector<std::pair<Callback<void>, Result<void>>> completions;
  std::size_t position = 0;
  for (IndexNode* node : nodes) {
    const Result<void> result = data.and_then([&](Bytes bytes) {
      return store_node(*node, bytes.subspan(position, node->location.length));
    });
    position += node->location.length;
    node->is_requested = false;
    for (const std::shared_ptr<IndexNode::Waiter>& waiter : std::exchange(node->waiters, {})) {
      if ((--waiter->node_count == 0 || !result) && waiter->callback) {
        completions.emplace_back(std::exchange(waiter->callback, nullptr), result);
      }
    }
  }
  for (const auto& [callback, result] : completions) {
    callback(result);
  }
}

Result<void> IndexReader::store_node(IndexNode& node, Bytes bytes) {
  if (compute_crc32c(bytes) != node.location.checksum) {
    return make_error(ErrorCode::kSystem,
                      "the metadata index is corrupt: its node at depth={} offset={} has a wrong "
                      "checksum",
                      node.location.depth, node.location.offset);
  }
  if (used_bytes_ > kMaxUsedIndexBytes) {
    return make_error(ErrorCode::kSystem, "the metadata index exceeds max_bytes={}",
                      kMaxUsedIndexBytes);
  }
  used_bytes_ += bytes.size();
  node.stored_bytes.assign(bytes.begin(), bytes.end());
  return {};
}

void IndexReader::report_corruption(std::string_view cause, InodeId inode_id) {
  ++failure_count_;
  corruption_ = make_error(ErrorCode::kSystem, "the metadata index is corrupt: inode_id={} has {}",
                           inode_id, cause)
                    .value();
}

bool IndexReader::require_node(IndexNode& node) {
  if (node.stored_bytes.empty()) {
    ++failure_count_;
    if (missed_nodes_.empty() || missed_nodes_.back() != &node) {
      missed_nodes_.push_back(&node);
    }
  }
  return !node.stored_bytes.empty();
}

bool IndexReader::open_node(IndexNode& node) {
  if (node.items || !node.children.empty()) {
    return true;
  }
  if (!require_node(node)) {
    return false;
  }
  if (!decode_node(node)) {
    ++failure_count_;
    corruption_ = make_error(ErrorCode::kSystem,
                             "the metadata index is corrupt: its node at depth={} offset={} is "
                             "malformed",
                             node.location.depth, node.location.offset)
                      .value();
    return false;
  }
  return true;
}

// Levels descend and the ranges of keys are disjoint, so no node is valid at two positions.
bool IndexReader::decode_node(IndexNode& node) {
  std::optional<NodeItems> items = NodeItems::decode(node.stored_bytes);
  if (!items || node.ends_before(items->get_key(items->get_count() - 1)) ||
      (node.parent != nullptr &&
       (items->get_level() != node.level || items->get_key(0) != node.first_key))) {
    return false;
  }
  node.level = items->get_level();
  node.first_key = items->get_key(0);
  if (node.level == 0) {
    if (decoded_leaves_.size() == kMaxDecodedLeafCount) {
      decoded_leaves_.front()->items.reset();
      decoded_leaves_.pop_front();
    }
    decoded_leaves_.push_back(&node);
    node.items = std::make_shared<const NodeItems>(std::move(*items));
    return true;
  }
  if (used_bytes_ > kMaxUsedIndexBytes) {
    return false;
  }
  std::vector<IndexNode> children(items->get_count());
  for (std::size_t index = 0; index < children.size(); ++index) {
    std::optional<NodeLocation> location = decode_node_location(items->get_value(index));
    if (!location) {
      return false;
    }
    location->depth += node.location.depth;
    children[index] = {.location = *location,
                       .first_key = std::string(items->get_key(index)),
                       .end_key = std::string(
                           index + 1 < children.size() ? items->get_key(index + 1) : node.end_key),
                       .level = *node.level - 1,
                       .parent = &node};
    used_bytes_ += sizeof(IndexNode) + 2 * items->get_key(index).size();
  }
  node.children = std::move(children);
  return true;
}

IndexNode& IndexReader::find_node(std::string_view key) {
  IndexNode* node = &root_;
  while (node->level != 0 && open_node(*node) && node->level != 0) {
    node = &*std::partition_point(node->children.begin(), node->children.end() - 1,
                                  [&](const IndexNode& child) { return child.ends_before(key); });
  }
  return *node;
}

std::optional<std::string_view> IndexReader::find_value(std::string_view key) {
  IndexNode& node = find_node(key);
  if (!open_node(node)) {
    return std::nullopt;
  }
  const std::size_t index = node.items->find_lower_bound(key);
  return index < node.items->get_count() && node.items->get_key(index) == key
             ? std::optional(node.items->get_value(index))
             : std::nullopt;
}

void IndexReader::scan_items(std::string_view prefix, std::string_view first_key,
                             const ItemVisitor& visit, bool skips_misses) {
  std::string_view key = first_key;
  do {
    IndexNode& node = find_node(key);
    if (open_node(node)) {
      const std::shared_ptr<const NodeItems> items = node.items;
      for (std::size_t index = items->find_lower_bound(key); index < items->get_count(); ++index) {
        if (!items->get_key(index).starts_with(prefix) ||
            !visit(items->get_key(index), items->get_value(index))) {
          return;
        }
      }
    } else if (!skips_misses) {
      return;
    }
    key = node.end_key;
  } while (!key.empty() && key.starts_with(prefix));
}

void IndexReader::require_key(std::string_view key) { require_node(find_node(key)); }

void IndexReader::require_prefix(std::string_view prefix) {
  std::string_view key = prefix;
  do {
    IndexNode& node = find_node(key);
    require_node(node);
    key = node.end_key;
  } while (!key.empty() && key.starts_with(prefix));
}

}  // namespace ramvol
