#include "controller/catalog/tenant_quota.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "base/units.h"
#include "control/limits.h"

namespace ramvol {
namespace {

// The root's records and the nodes' replica slots are shared too, and small volumes exhaust them
// long before a quota of bytes. So a tenant with a quota gets 3/4 of what the others have left.
std::uint64_t get_max_volume_count(ClusterState& state, const Tenant& tenant) {
  std::uint64_t fleet_count = kMaxVolumeCount;
  const std::vector<Node*>& nodes = state.get_topology().nodes;
  if (tenant.record.has_quota_bytes() && !nodes.empty()) {
    fleet_count = std::min(
        fleet_count, nodes.size() * nodes.front()->record.max_replica_count() / kReplicaCount);
  }
  const std::uint64_t other_count =
      state.get_tenants().get_total_usage().volume_count - tenant.usage.volume_count;
  const std::uint64_t left_count = fleet_count - std::min(fleet_count, other_count);
  return tenant.record.has_quota_bytes() ? left_count * 3 / 4 : left_count;
}

tl::unexpected<Error> make_quota_error(const Tenant& tenant, const QuotaRequest& request) {
  mark_rare_branch("root.quota_exceeded");
  return make_error(
      ErrorCode::kNoSpace,
      "volume={} needs {}, but tenant={} has reserved {} of its quota of {} (reserved_bytes={} "
      "quota_bytes={}), and evicting its unused caches would not free enough; use a smaller "
      "--size, delete volumes, or have an operator run `ramvol tenant update`",
      request.volume.name, format_size(request.added_bytes), tenant.get_name(),
      format_size(tenant.usage.reserved_bytes), format_size(tenant.record.quota_bytes()),
      tenant.usage.reserved_bytes, tenant.record.quota_bytes());
}

}  // namespace

Result<QuotaDecision> plan_quota(ClusterState& state, const QuotaRequest& request,
                                 EvictionPlan& plan) {
  const TenantId tenant_id = request.volume.tenant_id;
  const Tenant* tenant = state.get_tenants().find_tenant(tenant_id);
  if (tenant == nullptr) {
    return make_error(ErrorCode::kNotFound, "tenant_id={} was deleted", tenant_id);
  }
  const TenantUsage& usage = tenant->usage;
  const auto fits_quota = [&](std::uint64_t reserved_bytes) {
    return !tenant->record.has_quota_bytes() ||
           reserved_bytes + request.added_bytes <= tenant->record.quota_bytes();
  };
  if (!fits_quota(usage.reserved_bytes) && request.may_wait && usage.shrinking_bytes != 0) {
    mark_rare_branch("root.quota_awaits_shrink");
    return QuotaDecision::kPending;
  }
  if (!fits_quota(usage.reserved_bytes - usage.cache_bytes)) {
    return make_quota_error(*tenant, request);
  }
  const std::uint64_t max_volume_count = get_max_volume_count(state, *tenant);
  while (true) {
    const TenantUsage planned = plan.get_planned_usage(tenant_id);
    const bool fits_count = !request.adds_volume || planned.volume_count < max_volume_count;
    if (fits_count && fits_quota(planned.reserved_bytes)) {
      return QuotaDecision::kGranted;
    }
    if (plan.is_full()) {
      return QuotaDecision::kPending;
    }
    if (plan.add_next_key(tenant_id)) {
      continue;
    }
    if (fits_count) {
      return make_quota_error(*tenant, request);
    }
    return make_error(ErrorCode::kNoSpace,
                      "tenant={} has volume_count={}, and the cluster's maximum of volumes leaves "
                      "it a limit of {}; delete volumes",
                      tenant->get_name(), usage.volume_count, max_volume_count);
  }
}

}  // namespace ramvol
