// Computes what the eviction of some cache keys would free, before any of them is evicted. So a
// request that cannot be satisfied evicts nothing. The state must not change while a plan exists,
// except through evict_keys(). Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "controller/state/cluster_state.h"

namespace ramvol {

class EvictionPlan {
 public:
  // The plan frees none of `pinned_ids`, such as the layers of a clone that has no record yet.
  explicit EvictionPlan(ClusterState& state, std::vector<VolumeId> pinned_ids = {})
      : state_(state), pinned_ids_(std::move(pinned_ids)) {}

  // Adds the tenant's least recently used key that the plan lacks. Returns false if there is none.
  // A key whose version is a layer frees nothing until the plan frees the clones of that layer.
  // Tenant::unreferenced_layer_ids precede the keys.
  bool add_next_key(TenantId tenant_id);

  // From now on, add_next_key() skips the versions that have no replica on one of `nodes`.
  void restrict_to_nodes(std::vector<Node*> nodes) { required_nodes_ = std::move(nodes); }

  // From now on, add_next_key() adds nothing.
  void forbid_evictions() { may_evict_ = false; }

  // Returns the tenant's reserved_bytes and volume_count as they will be after the plan.
  [[nodiscard]] TenantUsage get_planned_usage(TenantId tenant_id) const;
  [[nodiscard]] NodeSpace get_freed_space(const Node& node) const;
  [[nodiscard]] std::size_t get_freed_count() const { return freed_ids_.size(); }

  // A full plan is as large as one iteration of the event loop may execute.
  [[nodiscard]] bool is_full() const;

  // Deletes the keys whose versions the plan frees, and collects those and their layers at once.
  // The other keys stay. The plan is empty afterwards.
  void evict_keys();

 private:
  struct TenantProgress {
    std::set<VolumeId>::const_iterator next_layer;
    CacheTable::UseIndex::const_iterator next_version;
    std::uint64_t freed_bytes = 0;
    std::uint64_t freed_count = 0;
  };

  [[nodiscard]] bool is_on_required_node(VolumeId volume_id) const;
  [[nodiscard]] bool may_have_unreported_clone(const Volume& volume) const;
  [[nodiscard]] bool can_free_volume(const Volume& volume) const;
  void free_volume_and_layers(VolumeId volume_id);

  ClusterState& state_;
  std::vector<VolumeId> pinned_ids_;
  bool may_evict_ = true;
  std::vector<Node*> required_nodes_;  // Empty: no restriction.
  std::map<TenantId, TenantProgress> progress_by_tenant_;
  std::set<VolumeId> released_ids_;                     // The versions of the added keys.
  std::vector<VolumeId> freed_ids_;                     // Each clone precedes its layers.
  std::map<VolumeId, std::size_t> freed_clone_counts_;  // By layer.
  std::map<Incarnation, NodeSpace> freed_space_;
};

}  // namespace ramvol
