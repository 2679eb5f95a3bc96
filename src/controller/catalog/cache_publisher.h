// Moves, expires and deletes the keys of caches. The reconciler deletes the versions that this
// leaves without a key (volume_lifetime.h). Not thread-safe.
#pragma once

#include <string>

#include "controller/controller_context.h"

namespace ramvol {

// Returns whether a key names the volume, or has named it.
bool was_published(ClusterState& state, VolumeId volume_id);

// Returns whether the publication may proceed, or false while it waits for its preceding output.
// Fails with kBusy if that output is aborted, or its publication has not succeeded at `is_overdue`.
Result<bool> check_preceding_output(ClusterState& state, TenantId tenant_id,
                                    const control::PublishCacheRequest& request, bool is_overdue);

// Fails unless the volume is of that tenant and a replica has reported its seal, and if one of
// the keys that the volume watches was deleted after its creation.
Result<void> publish_version(ClusterState& state, TenantId tenant_id, const Claims& publisher,
                             const control::PublishCacheRequest& request);

Result<const control::CacheRecord*> find_cache(ClusterState& state, const QualifiedName& key);

// Also ends the publications of the clones that watch the key, even if that is absent. Does nothing
// if a job that started after the request's lookup has published the absent key, since an earlier
// attempt may have deleted it before that. Fails only if it spares such a later version.
Result<void> delete_cache(ClusterState& state, TenantId tenant_id,
                          const control::DeleteCacheRequest& request);
// Returns whether delete_cache() would end a version that was published after the request's lookup.
[[nodiscard]] bool would_delete_later_version(ClusterState& state, TenantId tenant_id,
                                              const control::DeleteCacheRequest& request);

// Deletes `key`, which exists.
void erase_cache(ClusterState& state, const QualifiedName& key);

// Deletes a bounded number of keys.
void delete_expired_caches(ClusterState& state);

}  // namespace ramvol
