// Chooses the next node to ask for one chunk or permit, and remembers those that have failed.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "node_cache/node_directory.h"
#include "node_cache/peer_client.h"

namespace ramvol {

struct ChunkSource {
  NodeEntry node;
  CacheTier tier;
};

class SourceSelector {
 public:
  // With `uses_one_replica`, all requests of this node for a volume go to the same replica, and
  // preferably to one that needs no new connection. Otherwise the replicas take turns.
  SourceSelector(const NodeDirectory& directory, const PeerClient& peers, bool uses_one_replica)
      : directory_(&directory), peers_(&peers), uses_one_replica_(uses_one_replica) {}

  // Returns a source whose tier is below `tier`, or nothing once every replica has failed.
  [[nodiscard]] std::optional<ChunkSource> select_source(const ChunkKey& key,
                                                         const ReplicaNodes& replica_nodes,
                                                         CacheTier tier) const;

  // An owner that has answered has itself tried the lower tiers, so no other owner is asked then.
  void record_failure(const ChunkSource& source, bool has_answered);

 private:
  [[nodiscard]] bool has_failed(Incarnation node) const;

  const NodeDirectory* directory_;
  const PeerClient* peers_;
  bool uses_one_replica_;
  absl::InlinedVector<Incarnation, 2> failed_nodes_;
  std::size_t owner_attempt_count_ = 0;
};

}  // namespace ramvol
