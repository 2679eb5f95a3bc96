// A version that leaves a job no space would fail every later job in the same way, since a failed
// job publishes nothing. Unless the job may delete the key as its own, it marks the version, and
// jobs like it then start empty. The mark ends with the key's next publication. It deletes nothing:
// a larger clone still gets the version.
#pragma once

#include "controller/state/cluster_state.h"

namespace ramvol {

// Does nothing if the restored key has moved since. The mark affects only jobs whose first key
// `caller` may write.
Result<void> mark_full_version(ClusterState& state, TenantId tenant_id, const Claims& caller,
                               const control::MarkFullVersionRequest& request);

// Returns whether the clone that `source` requests must not start from the version of `record`.
// It would have `size_bytes`.
bool is_version_full(const control::CacheRecord& record, const control::CloneSource& source,
                     std::uint64_t size_bytes);

}  // namespace ramvol
