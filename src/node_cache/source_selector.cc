#include "node_cache/source_selector.h"

#include <algorithm>

#include "node_cache/tuning.h"

namespace ramvol {

bool SourceSelector::has_failed(Incarnation node) const {
  return std::ranges::count(failed_nodes_, node) > 0;
}

// A replica owns no chunk of its own volume, because it already sends a third of them.
std::optional<ChunkSource> SourceSelector::select_source(const ChunkKey& key,
                                                         const ReplicaNodes& replica_nodes,
                                                         CacheTier tier) const {
  const auto is_unusable = [this](Incarnation node) {
    return has_failed(node) || peers_->is_bypassed(node);
  };
  const auto is_no_owner = [&](Incarnation node) {
    return is_unusable(node) || std::ranges::count(replica_nodes, node) > 0;
  };
  for (const CacheTier owner_tier : {CacheTier::kCellOwner, CacheTier::kHomeOwner}) {
    const NodeEntry* owner =
        owner_tier < tier && owner_attempt_count_ < node_cache_tuning::kMaxOwnerAttempts
            ? directory_->select_owner(key, owner_tier, is_no_owner)
            : nullptr;
    if (owner != nullptr && owner->incarnation != directory_->get_own_node()) {
      return ChunkSource{*owner, owner_tier};
    }
  }
  // Each node prefers another replica, as if it asked for a stream of its own.
  const ChunkKey replica_key =
      uses_one_replica_
          ? ChunkKey{.volume_id = key.volume_id, .stream_id = directory_->get_own_node().high}
          : key;
  const NodeEntry* replica = nullptr;
  if (uses_one_replica_) {
    replica = directory_->select_replica(replica_key, replica_nodes, [&](Incarnation node) {
      return is_unusable(node) || !peers_->is_connected(node);
    });
  }
  if (replica == nullptr) {
    replica = directory_->select_replica(replica_key, replica_nodes, is_unusable);
  }
  if (replica == nullptr) {
    replica = directory_->select_replica(replica_key, replica_nodes,
                                         [this](Incarnation node) { return has_failed(node); });
  }
  return replica != nullptr ? std::optional(ChunkSource{*replica, CacheTier::kReplica})
                            : std::nullopt;
}

void SourceSelector::record_failure(const ChunkSource& source, bool has_answered) {
  failed_nodes_.push_back(source.node.incarnation);
  if (source.tier != CacheTier::kReplica) {
    owner_attempt_count_ += has_answered ? node_cache_tuning::kMaxOwnerAttempts : 1;
  }
}

}  // namespace ramvol
