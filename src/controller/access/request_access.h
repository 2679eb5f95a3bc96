// Decides which tenant a request to the root leader concerns, and whether its sender may make it.
// It finds the names and volumes that the request touches, and leaves each decision to authorize().
#pragma once

#include "auth/authorization.h"
#include "controller/state/cluster_state.h"

namespace ramvol {

// Overwrites the tenant and the creator in `request` with those that `claims` proves. Only an
// operator's choice of a tenant stays. Call it before any other use of the request.
void bind_request_to_caller(ClusterState& state, const Claims& claims, control::Request& request);

// Call it in the step that starts the request, because a volume id may be allocated at any time. No
// error depends on the names of another tenant. A kind of request that it does not know needs the
// cluster secret.
Result<void> authorize_request(ClusterState& state, const Claims& claims,
                               const control::Request& request);

// `action` is kLookUp, kRead or kWrite. Whoever may read a key may also read its version.
[[nodiscard]] bool can_access_volume(ClusterState& state, const Claims& claims, Action action,
                                     const Volume& volume);

}  // namespace ramvol
