// Keeps a job that started without its key's version from replacing that version.
#pragma once

#include "controller/state/cluster_state.h"

namespace ramvol {

// Returns kAlreadyExists if the creation of the request's clone had to skip the version of its key,
// and the key has a version that later jobs can restore, now or once suspect nodes return.
Result<void> check_skipped_version(ClusterState& state, TenantId tenant_id,
                                   const control::PublishCacheRequest& request, Time now);

}  // namespace ramvol
