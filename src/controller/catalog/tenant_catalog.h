// Creates, changes, deletes and restores tenants. Each change is idempotent. Not thread-safe.
#pragma once

#include "controller/state/cluster_state.h"

namespace ramvol {

Result<const Tenant*> create_tenant(ClusterState& state, const control::TenantChange& change);

// A quota below the tenant's use removes nothing. Its next creation evicts caches, or fails.
Result<const Tenant*> update_tenant(ClusterState& state, const control::TenantChange& change);

// Fails with kBusy while the tenant has a volume.
Result<void> delete_tenant(ClusterState& state, TenantId tenant_id);

Result<const Tenant*> find_tenant(ClusterState& state, const std::string& name);

// Adds a record of an earlier epoch, unless a later revision of it is known.
void restore_tenant(ClusterState& state, control::TenantRecord record);

}  // namespace ramvol
