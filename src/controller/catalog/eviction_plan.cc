#include "controller/catalog/eviction_plan.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/coverage.h"
#include "control/control_tuning.h"
#include "controller/catalog/cache_publisher.h"
#include "controller/catalog/volume_lifetime.h"

namespace ramvol {

bool EvictionPlan::is_on_required_node(VolumeId volume_id) const {
  return required_nodes_.empty() || std::ranges::any_of(required_nodes_, [&](const Node* node) {
           return node->volume_ids.contains(volume_id);
         });
}

bool EvictionPlan::add_next_key(TenantId tenant_id) {
  if (!may_evict_) {
    return false;
  }
  const std::set<VolumeId>& layer_ids =
      state_.get_tenants().find_record_holder(tenant_id)->unreferenced_layer_ids;
  const CacheTable::UseIndex& versions = state_.get_caches().get_versions_by_use(tenant_id);
  TenantProgress& progress =
      progress_by_tenant_
          .try_emplace(tenant_id, TenantProgress{layer_ids.begin(), versions.begin()})
          .first->second;
  while (progress.next_layer != layer_ids.end() || progress.next_version != versions.end()) {
    const VolumeId volume_id = progress.next_layer != layer_ids.end()
                                   ? *progress.next_layer++
                                   : (progress.next_version++)->second;
    // A volume whose last clone the plan has freed was considered at that time.
    const bool was_considered = state_.get_caches().find_key(volume_id) == nullptr &&
                                freed_clone_counts_.contains(volume_id);
    if (is_on_required_node(volume_id) && !was_considered) {
      released_ids_.insert(volume_id);
      free_volume_and_layers(volume_id);
      return true;
    }
  }
  return false;
}

// After a recovery of the root, an unreported clone may need a volume. An operator's statement that
// silent nodes are gone can complete the inventory, so only a version of a cache is evicted then.
bool EvictionPlan::may_have_unreported_clone(const Volume& volume) const {
  return state_.is_from_earlier_epoch(volume.volume_id) &&
         !(state_.knows_all_clones() &&
           (volume.lineage.is_published() || volume.lineage.is_deleted_on_request()));
}

// These are the conditions under which collect_garbage() frees a volume once its key is gone.
bool EvictionPlan::can_free_volume(const Volume& volume) const {
  const VolumeId volume_id = volume.volume_id;
  const auto freed_clones = freed_clone_counts_.find(volume_id);
  const std::size_t freed_clone_count =
      freed_clones == freed_clone_counts_.end() ? 0 : freed_clones->second;
  return volume.phase == control::PHASE_ACTIVE && volume.is_cache_data() &&
         state_.get_clone_ids(volume_id).size() == freed_clone_count &&
         (state_.get_caches().find_key(volume_id) == nullptr ||
          released_ids_.contains(volume_id)) &&
         !may_have_unreported_clone(volume) && !absl::c_linear_search(pinned_ids_, volume_id);
}

void EvictionPlan::free_volume_and_layers(VolumeId volume_id) {
  const Volume* volume = state_.find_volume(volume_id);
  if (volume == nullptr || !can_free_volume(*volume)) {
    return;
  }
  freed_ids_.push_back(volume_id);
  TenantProgress& progress = progress_by_tenant_.at(volume->get_tenant_id());
  progress.freed_bytes += get_quota_bytes(volume->parameters);
  ++progress.freed_count;
  for (const PlacedReplica& replica : volume->replicas) {
    if (!volume->is_removed(replica)) {
      // Node::releasing_bytes already has the reservation of a shrinking volume.
      NodeSpace& space = freed_space_[replica.node->incarnation];
      space.byte_count +=
          volume->is_shrinking
              ? 0
              : static_cast<std::int64_t>(get_reservation_bytes(volume->parameters));
      ++space.slot_count;
    }
  }
  // A layer reaches its count of clones once, when its last clone is freed.
  const LayerIdList layer_ids = volume->get_referenced_layer_ids();
  for (const VolumeId layer_id : layer_ids | std::views::reverse) {
    ++freed_clone_counts_[layer_id];
    free_volume_and_layers(layer_id);
  }
}

TenantUsage EvictionPlan::get_planned_usage(TenantId tenant_id) const {
  TenantUsage usage = state_.get_tenants().find_record_holder(tenant_id)->usage;
  if (const auto entry = progress_by_tenant_.find(tenant_id); entry != progress_by_tenant_.end()) {
    usage.reserved_bytes -= entry->second.freed_bytes;
    usage.volume_count -= entry->second.freed_count;
  }
  return usage;
}

NodeSpace EvictionPlan::get_freed_space(const Node& node) const {
  const auto entry = freed_space_.find(node.incarnation);
  return entry == freed_space_.end() ? NodeSpace{} : entry->second;
}

bool EvictionPlan::is_full() const {
  return freed_ids_.size() >= ControlTuning::kMaxEvictedVolumesPerStep;
}

void EvictionPlan::evict_keys() {
  for (const VolumeId volume_id : freed_ids_) {
    Volume& volume = *state_.find_volume(volume_id);
    if (const QualifiedName* key = state_.get_caches().find_key(volume_id)) {
      mark_rare_branch("root.evict_cache");
      const Tenant& tenant = *state_.get_tenants().find_record_holder(key->tenant_id);
      spdlog::info("cache key={} of tenant={} is evicted", key->name, tenant.get_name());
      control::TenantRecord record = tenant.record;
      record.set_eviction_count(record.eviction_count() + 1);
      state_.get_tenants().put_record(record);
      erase_cache(state_, QualifiedName(*key));
    }
    // This checks the references again, so an error in the plan cannot free a layer that is in use.
    delete_volume_on_request(state_, volume);
  }
  progress_by_tenant_.clear();
  released_ids_.clear();
  freed_ids_.clear();
  freed_clone_counts_.clear();
  freed_space_.clear();
}

}  // namespace ramvol
