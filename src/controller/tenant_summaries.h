// Describes tenants and their use of the fleet. No function visits every tenant or key.
#pragma once

#include <string>

#include "base/principal.h"
#include "controller/state/cluster_state.h"

namespace ramvol {

control::TenantSummary summarize_tenant(ClusterState& state, const Tenant& tenant);

// A tenant's token sees only its own tenant.
control::TenantPage list_tenants_after(ClusterState& state, const Claims& claims,
                                       const std::string& name);

control::TenantStatus summarize_tenants(ClusterState& state);

}  // namespace ramvol
