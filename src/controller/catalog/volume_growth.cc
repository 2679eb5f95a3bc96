#include "controller/catalog/volume_growth.h"

#include <algorithm>

#include "base/error.h"
#include "base/units.h"
#include "controller/catalog/tenant_quota.h"

namespace ramvol {
namespace {

// Returns the nodes that must reserve more, or why the volume cannot grow whatever is evicted.
Result<std::vector<Node*>> list_growing_nodes(const Volume& volume,
                                              const VolumeParameters& parameters) {
  const std::string& name = volume.get_name();
  if (parameters.size_bytes < volume.parameters.size_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size_bytes={} is less than the {} of volume={}; a volume only grows",
                      parameters.size_bytes, volume.parameters.size_bytes, name);
  }
  if (volume.is_sealed) {
    return make_error(ErrorCode::kReadOnly,
                      "volume={} is sealed, so it cannot grow; give its clone a larger --size",
                      name);
  }
  std::vector<Node*> nodes;
  for (const PlacedReplica& replica : volume.replicas) {
    if (replica.node->is_gone() || volume.is_removed(replica)) {
      continue;
    }
    if (!replica.node->has_registered()) {
      return make_error(
          ErrorCode::kNoQuorum,
          "volume={} cannot grow, because node={} has not reported its capacity since "
          "the root group was recovered; try again once the volume is healthy",
          name, replica.node->get_name());
    }
    nodes.push_back(replica.node);
  }
  return nodes;
}

// Is negative if rebuilds have filled the node beyond the limit for new volumes.
std::int64_t get_free_bytes(const ClusterState& state, const Node& node) {
  const std::uint64_t root_bytes = node.has_root_replica ? state.get_root_bytes() : 0;
  return std::min(static_cast<std::int64_t>(get_limit_bytes(node, SpaceLimit::kNewVolume)),
                  static_cast<std::int64_t>(node.record.capacity_bytes() - root_bytes)) -
         static_cast<std::int64_t>(node.reserved_bytes);
}

}  // namespace

Result<bool> prepare_growth(ControllerContext& context, const Volume& volume,
                            const VolumeParameters& parameters, bool may_wait) {
  Result<std::vector<Node*>> nodes = list_growing_nodes(volume, parameters);
  RAMVOL_RETURN_IF_ERROR(nodes);
  const QualifiedName name = get_qualified_name(volume.label);
  const std::uint64_t quota_bytes =
      get_quota_bytes(parameters) - get_quota_bytes(volume.parameters);
  EvictionPlan evictions(context.state);
  const Result<QuotaDecision> quota =
      plan_quota(context.state, {.volume = name, .added_bytes = quota_bytes}, evictions);
  RAMVOL_RETURN_IF_ERROR(quota);
  if (*quota == QuotaDecision::kPending) {
    if (!may_wait) {
      return make_error(ErrorCode::kNoSpace,
                        "volume={} needs the eviction of further caches; repeat the command",
                        name.name);
    }
    evictions.evict_keys();
    return false;
  }

  const auto added_bytes = static_cast<std::int64_t>(get_reservation_bytes(parameters) -
                                                     get_reservation_bytes(volume.parameters));
  std::vector<Node*> full_nodes = std::move(*nodes);
  std::erase_if(full_nodes, [&](const Node* node) {
    return get_free_bytes(context.state, *node) >= added_bytes;
  });
  if (full_nodes.empty()) {
    evictions.evict_keys();
    context.reclaimer.release_claim(name);
    return true;
  }
  const auto choose_nodes = [&](const SpaceForecast& forecast) {
    const bool has_space = std::ranges::all_of(full_nodes, [&](const Node* node) {
      return get_free_bytes(context.state, *node) +
                 static_cast<std::int64_t>(node->releasing_bytes) + forecast(*node).byte_count >=
             added_bytes;
    });
    return has_space ? full_nodes : std::vector<Node*>();
  };
  evictions.restrict_to_nodes(full_nodes);
  if (may_wait && context.reclaimer.reclaim_space(
                      {name, quota_bytes, {.byte_count = added_bytes}, choose_nodes}, evictions)) {
    return false;
  }
  const Node& node = *full_nodes.front();
  return make_error(ErrorCode::kNoSpace,
                    "volume={} needs another {} on node={}, which has {} left below 90% of its "
                    "segment; use a smaller --size, or delete volumes",
                    name.name, format_size(added_bytes), node.get_name(),
                    format_size(std::max<std::int64_t>(get_free_bytes(context.state, node), 0)));
}

}  // namespace ramvol
