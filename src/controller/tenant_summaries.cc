#include "controller/tenant_summaries.h"

#include <ranges>

#include "auth/authorization.h"

namespace ramvol {
namespace {

constexpr int kMaxPageTenantCount = 1000;
constexpr std::size_t kMaxStatusTenantCount = 20;
constexpr int kMaxStatusKeyCount = 10;

void copy_usage(const TenantUsage& usage, control::TenantSummary& summary) {
  summary.set_reserved_bytes(usage.reserved_bytes);
  summary.set_cache_bytes(usage.cache_bytes);
  summary.set_volume_count(usage.volume_count);
}

}  // namespace

control::TenantSummary summarize_tenant(ClusterState& state, const Tenant& tenant) {
  control::TenantSummary summary;
  summary.set_tenant_id(tenant.record.tenant_id());
  summary.set_name(tenant.get_name());
  if (tenant.record.has_quota_bytes()) {
    summary.set_quota_bytes(tenant.record.quota_bytes());
  }
  copy_usage(tenant.usage, summary);
  summary.set_key_count(state.get_caches().get_versions_by_use(tenant.get_id()).size());
  summary.set_eviction_count(tenant.record.eviction_count());
  return summary;
}

control::TenantPage list_tenants_after(ClusterState& state, const Claims& claims,
                                       const std::string& name) {
  control::TenantPage page;
  if (!is_authorized(claims, Action::kInspectCluster)) {
    const Tenant* tenant = state.get_tenants().find_tenant(claims.tenant_id);
    if (tenant != nullptr && tenant->get_name() > name) {
      *page.add_tenants() = summarize_tenant(state, *tenant);
    }
    return page;
  }
  const auto& tenants = state.get_tenants().get_tenants_by_name();
  auto entry = tenants.upper_bound(name);
  for (; entry != tenants.end() && page.tenants_size() < kMaxPageTenantCount; ++entry) {
    *page.add_tenants() = summarize_tenant(state, *entry->second);
  }
  page.set_has_more(entry != tenants.end());
  return page;
}

control::TenantStatus summarize_tenants(ClusterState& state) {
  const TenantTable& tenants = state.get_tenants();
  control::TenantStatus status;
  status.set_tenant_count(tenants.get_tenants_by_name().size());
  copy_usage(tenants.get_total_usage(), *status.mutable_total());
  status.mutable_total()->set_key_count(state.get_caches().get_entries().size());
  status.mutable_total()->set_eviction_count(tenants.get_total_eviction_count());
  for (const auto& [reserved_bytes, tenant_id] :
       tenants.get_volume_holders() | std::views::take(kMaxStatusTenantCount)) {
    *status.add_largest_tenants() = summarize_tenant(state, *tenants.find_record_holder(tenant_id));
  }
  for (const auto& [reserved_bytes, version_id] : state.get_versions_by_size()) {
    if (status.largest_keys_size() == kMaxStatusKeyCount) {
      break;
    }
    // A version that has just lost its key stays in the index until it is collected.
    if (const QualifiedName* key = state.get_caches().find_key(version_id)) {
      control::KeySize& entry = *status.add_largest_keys();
      entry.set_tenant(tenants.find_record_holder(key->tenant_id)->get_name());
      entry.set_key(key->name);
      entry.set_reserved_bytes(reserved_bytes);
    }
  }
  return status;
}

}  // namespace ramvol
