// This node's copy of the root's list of nodes, and the choice of the nodes that serve a chunk.
// Owners come from rendezvous hashing, so nodes with slightly different lists agree on most.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <vector>

#include "base/runtime.h"
#include "node_cache/chunk_store.h"

namespace ramvol {

class NodeDirectory {
 public:
  using NodePredicate = absl::FunctionRef<bool(Incarnation)>;

  NodeDirectory(Runtime& runtime, Incarnation own_node) : runtime_(runtime), own_node_(own_node) {}

  // Asks the root leader for its entries, unless they have `known_digest`. Returns false if it
  // cannot. The answer goes to handle_entries().
  std::function<bool(std::uint32_t known_digest)> request_entries;
  // Empty `entries` leave the directory unchanged.
  void handle_entries(Bytes entries);

  // Refreshes a directory that is old. Runs `task` inside this call, unless the directory has none
  // of `nodes` and the root's answer may add one.
  void run_when_loaded(const ReplicaNodes& nodes, std::function<void()> task);
  void check_timeout();

  [[nodiscard]] std::uint32_t select_home_cell(VolumeId volume_id) const;
  // Returns the chunk's owner in this node's cell or in the volume's home cell, or null.
  [[nodiscard]] const NodeEntry* select_owner(const ChunkKey& key, CacheTier tier,
                                              NodePredicate is_excluded) const;
  [[nodiscard]] const NodeEntry* select_replica(const ChunkKey& key, const ReplicaNodes& nodes,
                                                NodePredicate is_excluded) const;

  [[nodiscard]] Incarnation get_own_node() const { return own_node_; }
  [[nodiscard]] const NodeEntry* find_entry(Incarnation node) const;

 private:
  void run_waiting_tasks();

  Runtime& runtime_;
  Incarnation own_node_;
  std::uint32_t digest_ = 0;
  absl::flat_hash_map<Incarnation, NodeEntry> entries_;
  std::map<std::uint32_t, std::vector<NodeEntry>> owners_by_cell_;
  Time request_time_ = Time::min();
  bool is_loading_ = false;
  std::vector<std::function<void()>> waiting_tasks_;
};

}  // namespace ramvol
