#include "controller/catalog/space_reclaimer.h"

#include <queue>

#include "base/feature_level.h"
#include "control/limits.h"

namespace ramvol {
namespace {

// A waiting rebuild repeats its request after 100 ms, and a creation after 25 ms.
constexpr Duration kClaimDuration = 250ms;

// Returns an equal part of what new volumes may reserve, counting each volume once.
std::uint64_t compute_share_bytes(ClusterState& state, const Tenant& requester) {
  std::uint64_t fleet_bytes = 0;
  for (const Node* node : state.get_topology().nodes) {
    fleet_bytes += node->is_eligible() ? get_limit_bytes(*node, SpaceLimit::kNewVolume) : 0;
  }
  const std::size_t tenant_count =
      state.get_tenants().get_volume_holders().size() + (requester.usage.volume_count == 0 ? 1 : 0);
  return fleet_bytes / kReplicaCount / tenant_count;
}

// Visits the tenants by descending use, as that changes with the plan, without a look at the rest.
class VictimSelector {
 public:
  // `requested_bytes` has the request's quota_bytes, and those of its tenant's claims.
  VictimSelector(ClusterState& state, const SpaceReclaimer::Request& request,
                 std::uint64_t requested_bytes, EvictionPlan& plan)
      : holders_(state.get_tenants().get_cache_holders()), plan_(plan) {
    if (request.quota_bytes) {
      requester_id_ = request.volume.tenant_id;
      requested_bytes_ = requested_bytes;
      share_bytes_ =
          compute_share_bytes(state, *state.get_tenants().find_record_holder(*requester_id_));
      // The requester's own evictions must not expose the tenants that have less than it had.
      requester_bytes_ = get_planned_bytes(*requester_id_);
      candidates_.emplace(requester_bytes_, *requester_id_);
    }
  }

  // Returns false if no key is left that the request may evict.
  bool add_next_key() {
    while (true) {
      for (; next_holder_ != holders_.end() && !is_protected(next_holder_->first) &&
             (candidates_.empty() || next_holder_->first >= candidates_.top().first);
           ++next_holder_) {
        if (next_holder_->second != requester_id_) {
          candidates_.push(*next_holder_);
        }
      }
      if (candidates_.empty()) {
        return false;
      }
      const auto [reserved_bytes, tenant_id] = candidates_.top();
      candidates_.pop();
      if ((tenant_id == requester_id_ || !is_protected(reserved_bytes)) &&
          plan_.add_next_key(tenant_id)) {
        candidates_.emplace(get_planned_bytes(tenant_id), tenant_id);
        return true;
      }
    }
  }

 private:
  // A tenant within its share loses keys only to a tenant that will still have less than it has.
  [[nodiscard]] bool is_protected(std::uint64_t reserved_bytes) const {
    return reserved_bytes <= std::min(share_bytes_, requester_bytes_);
  }

  [[nodiscard]] std::uint64_t get_planned_bytes(TenantId tenant_id) const {
    return plan_.get_planned_usage(tenant_id).reserved_bytes +
           (tenant_id == requester_id_ ? requested_bytes_ : 0);
  }

  const TenantTable::UsageIndex& holders_;
  TenantTable::UsageIndex::const_iterator next_holder_ = holders_.begin();
  EvictionPlan& plan_;
  std::optional<TenantId> requester_id_;
  std::uint64_t requested_bytes_ = 0;
  std::uint64_t requester_bytes_ = 0;
  std::uint64_t share_bytes_ = 0;
  std::priority_queue<std::pair<std::uint64_t, TenantId>> candidates_;
};

NodeSpace get_cache_space(const Node& node) {
  return {static_cast<std::int64_t>(node.cache_bytes),
          node.cache_bytes != 0 ? static_cast<std::int64_t>(node.volume_ids.size()) : 0};
}

}  // namespace

bool SpaceReclaimer::reclaim_space(const Request& request, EvictionPlan& plan) {
  release_expired_claims();
  release_claim(request.volume);
  if (request.choose_nodes(get_cache_space).empty()) {
    return false;
  }
  const TenantId tenant_id = request.volume.tenant_id;
  const auto claimed = claimed_quota_bytes_.find(tenant_id);
  const std::uint64_t requested_bytes =
      request.quota_bytes.value_or(0) +
      (claimed != claimed_quota_bytes_.end() ? claimed->second : 0);
  // Each of a tenant's concurrent requests fits its quota alone, and could evict as much as that.
  if (const control::TenantRecord& tenant =
          state_.get_tenants().find_record_holder(tenant_id)->record;
      request.quota_bytes && tenant.has_quota_bytes() &&
      plan.get_planned_usage(tenant_id).reserved_bytes + requested_bytes > tenant.quota_bytes()) {
    return true;
  }
  VictimSelector selector(state_, request, requested_bytes, plan);
  std::vector<Node*> nodes = choose_nodes_after(request, plan);
  while (nodes.empty() && !plan.is_full()) {
    // A choice visits every node, so the plan grows by an eighth between two of them.
    const std::size_t previous_count = plan.get_freed_count();
    while (plan.get_freed_count() <= previous_count + previous_count / 8 &&
           selector.add_next_key()) {
    }
    if (plan.get_freed_count() == previous_count) {
      return false;
    }
    nodes = choose_nodes_after(request, plan);
  }
  plan.evict_keys();
  add_claim(request, nodes);
  return true;
}

std::vector<Node*> SpaceReclaimer::choose_nodes_after(const Request& request,
                                                      const EvictionPlan& plan) const {
  return request.choose_nodes([&](const Node& node) {
    NodeSpace space = plan.get_freed_space(node);
    if (const auto entry = claimed_space_.find(node.incarnation); entry != claimed_space_.end()) {
      space.byte_count -= entry->second.byte_count;
      space.slot_count -= entry->second.slot_count;
    }
    return space;
  });
}

void SpaceReclaimer::add_claim(const Request& request, const std::vector<Node*>& nodes) {
  Claim& claim = claims_[request.volume] = {.space = request.space,
                                            .tenant_id = request.volume.tenant_id,
                                            .quota_bytes = request.quota_bytes.value_or(0),
                                            .expiry_time = runtime_.get_time() + kClaimDuration};
  std::ranges::transform(nodes, std::back_inserter(claim.incarnations), &Node::incarnation);
  account_claim(claim, 1);
  expiry_times_.emplace_back(claim.expiry_time, request.volume);
}

void SpaceReclaimer::release_claim(const QualifiedName& volume) {
  if (const auto entry = claims_.extract(volume)) {
    account_claim(entry.mapped(), -1);
  }
}

void SpaceReclaimer::account_claim(const Claim& claim, int sign) {
  std::uint64_t& quota_bytes = claimed_quota_bytes_[claim.tenant_id];
  quota_bytes = sign > 0 ? quota_bytes + claim.quota_bytes : quota_bytes - claim.quota_bytes;
  if (quota_bytes == 0) {
    claimed_quota_bytes_.erase(claim.tenant_id);
  }
  for (const Incarnation& incarnation : claim.incarnations) {
    NodeSpace& space = claimed_space_[incarnation];
    space.byte_count += sign * claim.space.byte_count;
    space.slot_count += sign * claim.space.slot_count;
    if (space.byte_count == 0 && space.slot_count == 0) {
      claimed_space_.erase(incarnation);
    }
  }
}

void SpaceReclaimer::release_expired_claims() {
  const Time now = runtime_.get_time();
  for (; !expiry_times_.empty() && expiry_times_.front().first <= now; expiry_times_.pop_front()) {
    const auto entry = claims_.find(expiry_times_.front().second);
    if (entry != claims_.end() && entry->second.expiry_time <= now) {
      release_claim(expiry_times_.front().second);
    }
  }
}

SpaceReclaimer::Request make_replica_request(ClusterState& state, QualifiedName volume,
                                             std::optional<std::uint64_t> quota_bytes,
                                             PlacementRequest placement) {
  const NodeSpace space{static_cast<std::int64_t>(placement.reservation_bytes), 1};
  return {std::move(volume), quota_bytes, space,
          [&state, placement = std::move(placement)](const SpaceForecast& forecast) {
            return choose_nodes_after_release(state.get_topology(), placement, forecast);
          }};
}

}  // namespace ramvol
