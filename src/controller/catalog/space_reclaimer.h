// Makes room on full nodes by evicting cache keys: those of the tenants that are furthest above
// their share, and within a tenant the least recently used first. The tenants that have volumes
// have equal shares of the fleet. Not thread-safe.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/runtime.h"
#include "controller/catalog/eviction_plan.h"

namespace ramvol {

class SpaceReclaimer {
 public:
  struct Request {
    // Identifies the waiting operation, which repeats its request until it has the space.
    QualifiedName volume;
    // What it adds to its tenant's reserved_bytes. Empty for a rebuild, which may evict any key.
    std::optional<std::uint64_t> quota_bytes;
    NodeSpace space;  // That it needs on each node.
    // Returns the nodes that it would use if each node had that much more space, or none.
    std::function<std::vector<Node*>(const SpaceForecast&)> choose_nodes;
  };

  SpaceReclaimer(Runtime& runtime, ClusterState& state) : runtime_(runtime), state_(state) {}

  // Extends `plan` until the request fits, executes it and returns true. The space is free once the
  // nodes have deleted the replicas. Returns false, and evicts nothing, if the request cannot fit.
  // While its tenant's other waiting requests have claimed the quota, it only returns true.
  bool reclaim_space(const Request& request, EvictionPlan& plan);

  // Call once the operation has reserved its space.
  void release_claim(const QualifiedName& volume);

 private:
  // Space that deletions will free for one waiting operation. Without claims, all waiting
  // operations would count on the same space, and only one of them would proceed in each round.
  struct Claim {
    std::vector<Incarnation> incarnations;
    NodeSpace space;
    TenantId tenant_id;
    std::uint64_t quota_bytes;
    Time expiry_time;
  };

  void add_claim(const Request& request, const std::vector<Node*>& nodes);
  void account_claim(const Claim& claim, int sign);
  void release_expired_claims();
  [[nodiscard]] std::vector<Node*> choose_nodes_after(const Request& request,
                                                      const EvictionPlan& plan) const;

  Runtime& runtime_;
  ClusterState& state_;
  std::map<QualifiedName, Claim> claims_;
  std::deque<std::pair<Time, QualifiedName>> expiry_times_;
  std::map<Incarnation, NodeSpace> claimed_space_;         // Has only nodes with claims.
  std::map<TenantId, std::uint64_t> claimed_quota_bytes_;  // Has no zeros.
};

// Returns the request for new replicas that `placement` describes.
SpaceReclaimer::Request make_replica_request(ClusterState& state, QualifiedName volume,
                                             std::optional<std::uint64_t> quota_bytes,
                                             PlacementRequest placement);

}  // namespace ramvol
