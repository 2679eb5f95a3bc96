#include "controller/catalog/tenant_catalog.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "base/error.h"
#include "control/limits.h"
#include "controller/catalog/root_space.h"

namespace ramvol {
namespace {

void copy_quota(const control::TenantChange& change, control::TenantRecord& record) {
  record.clear_quota_bytes();
  if (change.has_quota_bytes()) {
    record.set_quota_bytes(change.quota_bytes());
  }
}

const Tenant* store_revision(ClusterState& state, control::TenantRecord record) {
  record.set_revision(state.allocate_sequence());
  state.get_tenants().put_record(record);
  return state.get_tenants().find_record_holder(TenantId{record.tenant_id()});
}

}  // namespace

Result<const Tenant*> create_tenant(ClusterState& state, const control::TenantChange& change) {
  RAMVOL_RETURN_IF_ERROR(validate_tenant_name(change.name()));
  if (change.name().starts_with(kUnnamedTenantPrefix)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "tenant name={} starts with \"{}\", which is reserved", change.name(),
                      kUnnamedTenantPrefix);
  }
  if (const Tenant* tenant = state.get_tenants().find_tenant_by_name(change.name())) {
    if (change.request_key() != 0 && tenant->record.request_key() == change.request_key()) {
      mark_rare_branch("root.repeated_tenant_creation");
      return tenant;
    }
    return make_error(ErrorCode::kAlreadyExists,
                      "tenant={} exists; change its quota with `ramvol tenant update`",
                      change.name());
  }
  if (state.get_tenants().get_tenants_by_name().size() >= kMaxTenantCount) {
    return make_error(ErrorCode::kNoSpace, "the cluster has its maximum of {} tenants",
                      kMaxTenantCount);
  }
  RAMVOL_RETURN_IF_ERROR(check_root_space(state, "tenants"));
  control::TenantRecord record;
  record.set_tenant_id(state.allocate_sequence());
  record.set_name(change.name());
  record.set_request_key(change.request_key());
  copy_quota(change, record);
  return store_revision(state, std::move(record));
}

Result<const Tenant*> update_tenant(ClusterState& state, const control::TenantChange& change) {
  const Tenant* tenant = state.get_tenants().find_tenant(TenantId{change.tenant_id()});
  if (tenant == nullptr) {
    return make_error(ErrorCode::kNotFound, "tenant_id={} was deleted", change.tenant_id());
  }
  control::TenantRecord record = tenant->record;
  copy_quota(change, record);
  return store_revision(state, std::move(record));
}

Result<void> delete_tenant(ClusterState& state, TenantId tenant_id) {
  if (tenant_id == kDefaultTenantId) {
    return make_error(ErrorCode::kInvalidArgument, "tenant={} cannot be deleted",
                      kDefaultTenantName);
  }
  const Tenant* tenant = state.get_tenants().find_tenant(tenant_id);
  if (tenant == nullptr) {
    return {};
  }
  if (tenant->usage.volume_count != 0) {
    return make_error(ErrorCode::kBusy,
                      "tenant={0} has volume_count={1} and key_count={2}; delete what `ramvol "
                      "cache list --tenant {0}` and `ramvol volume list --tenant {0}` show first",
                      tenant->get_name(), tenant->usage.volume_count,
                      state.get_caches().get_versions_by_use(tenant_id).size());
  }
  control::TenantRecord record;
  record.set_tenant_id(get_value(tenant_id));
  record.set_is_deleted(true);
  record.set_request_key(tenant->record.request_key());        // For check_repeated_change().
  record.set_eviction_count(tenant->record.eviction_count());  // The total must not decrease.
  store_revision(state, std::move(record));
  return {};
}

Result<const Tenant*> find_tenant(ClusterState& state, const std::string& name) {
  RAMVOL_RETURN_IF_ERROR(validate_tenant_name(name));
  if (const Tenant* tenant = state.get_tenants().find_tenant_by_name(name)) {
    return tenant;
  }
  return make_error(ErrorCode::kNotFound, "tenant={} does not exist; see `ramvol tenant list`",
                    name);
}

void restore_tenant(ClusterState& state, control::TenantRecord record) {
  // The nodes may have reported the tenant's deletion before an outdated voter its record.
  if (!record.is_deleted() && state.get_access_table().is_revoked(record.tenant_id())) {
    control::TenantRecord deletion;
    deletion.set_tenant_id(record.tenant_id());
    deletion.set_is_deleted(true);
    record = std::move(deletion);
  }
  TenantTable& tenants = state.get_tenants();
  if (const Tenant* known = tenants.find_record_holder(TenantId{record.tenant_id()})) {
    // A deletion is final, even if this epoch has changed the tenant before it learned of that.
    const bool is_later = known->record.is_deleted() == record.is_deleted()
                              ? known->record.revision() < record.revision()
                              : record.is_deleted();
    if (!is_later) {
      return;
    }
  }
  mark_rare_branch("root.restore_tenant");
  // Of two tenants with one name, the earlier one was deleted, or has been hidden by a recovery.
  if (const Tenant* other = tenants.find_tenant_by_name(record.name());
      other != nullptr && other->record.tenant_id() != record.tenant_id()) {
    spdlog::warn("tenant_id={} loses its name={}, because a later tenant has that name",
                 std::min(other->record.tenant_id(), record.tenant_id()), record.name());
    if (other->record.tenant_id() > record.tenant_id()) {
      record.clear_name();
    } else {
      control::TenantRecord other_record = other->record;
      other_record.clear_name();
      tenants.put_record(other_record);
    }
  }
  tenants.put_record(record);
}

}  // namespace ramvol
