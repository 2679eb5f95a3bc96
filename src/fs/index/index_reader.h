// Reads the nodes of an index on demand. It trusts no stored byte. Not thread-safe.
//
// An access never waits. If it needs a node that is not loaded, it finds nothing and records a
// miss. So a caller runs its accesses in try_access(), and after a failure discards their results,
// calls await_nodes(), and tries again.
//
// A loaded node is never dropped, so an access that has succeeded once always succeeds. Only its
// compressed bytes are kept for good.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/error.h"
#include "fs/index/index_format.h"

namespace ramvol {

struct IndexNode {
  struct Waiter;

  [[nodiscard]] bool ends_before(std::string_view key) const {
    return !end_key.empty() && end_key <= key;
  }

  NodeLocation location;  // Its depth counts from the mounted volume.
  // It has the keys in [first_key, end_key). An empty end_key is no bound.
  std::string first_key;
  std::string end_key;
  std::optional<std::uint8_t> level;  // Unknown for a root that is not decoded.
  bool is_requested = false;
  IndexNode* parent = nullptr;
  std::vector<std::byte> stored_bytes;     // Empty until it is loaded.
  std::shared_ptr<const NodeItems> items;  // Of a leaf that was used recently.
  std::vector<IndexNode> children;         // Of an inner node, once it is decoded.
  std::vector<std::shared_ptr<Waiter>> waiters;
};

class IndexReader : public std::enable_shared_from_this<IndexReader> {
 public:
  // Reads extents of a sealed volume, and returns them concatenated.
  using ReadFunction = std::function<void(LayerDepth, std::vector<Extent>, Callback<Bytes>)>;
  // Returns whether to continue.
  using ItemVisitor = std::function<bool(std::string_view key, std::string_view value)>;

  // Must be owned by a shared_ptr. Destroying it drops the pending callbacks.
  IndexReader(const NodeLocation& root, ReadFunction read_extents)
      : read_extents_(std::move(read_extents)), root_{.location = root} {}

  // Returns whether all accesses of `access` were answered. Calls must not be nested.
  template <typename Access>
  bool try_access(Access&& access) {
    begin_attempt();
    access();
    return !has_failed();
  }
  // Returns whether an access has failed since the last try_access() began.
  [[nodiscard]] bool has_failed() const { return !missed_nodes_.empty() || corruption_; }
  // Call it right after try_access() has failed. Completes once the missed nodes are loaded, or
  // with the error of their read or of corrupt data. That can be inside this call.
  void await_nodes(Callback<void> callback);
  // Starts to load the nodes that accesses outside try_access() have missed.
  void load_missed_nodes();
  // Returns a number that differs after each access that was not answered.
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }
  // Fails the current attempt, for items that are malformed or contradict each other.
  void report_corruption(std::string_view cause, InodeId inode_id);

  // The result is valid until the next access.
  std::optional<std::string_view> find_value(std::string_view key);
  // Visits the items from `first_key` on whose keys start with `prefix`. `visit` may access the
  // index. A miss ends the scan, unless `skips_misses`.
  void scan_items(std::string_view prefix, std::string_view first_key, const ItemVisitor& visit,
                  bool skips_misses = false);
  // These two only record a miss unless the leaf of `key`, or all leaves with `prefix`, are loaded.
  void require_key(std::string_view key);
  void require_prefix(std::string_view prefix);

  IndexNode& get_root() { return root_; }
  // Returns whether `node` has its `items` or `children` now. An access of others can drop `items`.
  bool open_node(IndexNode& node);

 private:
  void begin_attempt();
  // Returns the leaf for `key`, or else the inner node above it that cannot be opened.
  IndexNode& find_node(std::string_view key);
  bool require_node(IndexNode& node);
  bool decode_node(IndexNode& node);
  void add_read_ahead(const IndexNode& node, std::vector<IndexNode*>& nodes);
  void read_nodes(std::vector<IndexNode*> nodes);
  void handle_read(const std::vector<IndexNode*>& nodes, const Result<Bytes>& data);
  Result<void> store_node(IndexNode& node, Bytes bytes);

  ReadFunction read_extents_;
  IndexNode root_;
  std::vector<IndexNode*> missed_nodes_;  // Since the current attempt began.
  std::vector<IndexNode*> background_nodes_;
  std::optional<Error> corruption_;
  std::deque<IndexNode*> decoded_leaves_;  // Oldest first.
  std::uint64_t failure_count_ = 0;
  std::uint64_t leaf_miss_count_ = 0;
  std::uint64_t used_bytes_ = 0;
};

}  // namespace ramvol
