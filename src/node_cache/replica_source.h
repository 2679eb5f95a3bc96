// Answers the requests of node caches from the replicas of this node.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <string>
#include <vector>

#include "node_cache/tuning.h"
#include "volume/replica.h"
#include "wire/node_cache.h"

namespace ramvol {

// Returns null if the node has no intact replica of the volume.
using ReplicaFinder = std::function<Replica*(VolumeId)>;

// The spans are valid until the end of the present poll.
struct ReplicaAnswer {
  NodeCacheResponse response;
  std::string trailer;
  std::vector<Bytes> pages;
};

class ReplicaSource {
 public:
  ReplicaSource(Runtime& runtime, const NodeCacheTuning& tuning, ReplicaFinder find_replica)
      : runtime_(runtime), tuning_(tuning), find_replica_(std::move(find_replica)) {}

  // For each method, the caller has authorized the request's identity.
  [[nodiscard]] ReplicaAnswer answer_permit_request(const NodeCacheRequest& request) const;

  // Returns the verdict that a request for a chunk would get now, and with kOk its page_mask.
  // Charges a direct request to the volume's budget.
  NodeCacheResponse admit_chunk_request(const NodeCacheRequest& request);
  [[nodiscard]] ReplicaAnswer read_chunk(const NodeCacheRequest& request) const;

  void erase_full_budgets();

 private:
  struct Access {
    CacheVerdict verdict;
    Replica* replica = nullptr;  // Only with kOk.
  };

  [[nodiscard]] Access check_access(const NodeCacheRequest& request) const;
  bool charge_direct_bytes(VolumeId volume_id, std::uint64_t chunk_bytes,
                           std::uint64_t stored_bytes);

  Runtime& runtime_;
  const NodeCacheTuning& tuning_;
  ReplicaFinder find_replica_;
  // A token bucket for each volume, as the time at which it is full again.
  absl::flat_hash_map<VolumeId, Time> budget_refill_times_;
};

}  // namespace ramvol
