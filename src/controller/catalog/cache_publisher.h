// Moves, expires and deletes the keys of caches. The reconciler deletes the versions that this
// leaves without a key (volume_lifetime.h). Not thread-safe.
#pragma once

#include <string>

#include "controller/controller_context.h"

namespace ramvol {

// Returns whether a key names the volume, or has named it.
bool was_published(ClusterState& state, VolumeId volume_id);

// The volume must be of that tenant. Fails unless a replica has reported its seal, and if one of
// the keys that the volume watches was deleted after its creation.
Result<void> publish_version(ClusterState& state, TenantId tenant_id,
                             const control::PublishCacheRequest& request);

Result<const control::CacheRecord*> find_cache(ClusterState& state, const QualifiedName& key);

// Also ends the publications of the clones that watch the key. Does nothing if the key has been
// absent since request.max_publication_id, since an earlier attempt may have deleted it.
void delete_cache(ClusterState& state, TenantId tenant_id,
                  const control::DeleteCacheRequest& request);

// Deletes `key`, which exists.
void erase_cache(ClusterState& state, const QualifiedName& key);

// Returns the label by which the replicas of `version` keep its key for a recovered root.
std::string encode_version_label(const Volume& version, const control::CacheRecord& record);

// Both add a key of an earlier epoch, unless a later publication or its version's deletion is
// known.
void restore_key(ClusterState& state, const control::CacheRecord& record);
void restore_key_from_label(ClusterState& state, VolumeId volume_id,
                            const control::VolumeLabel& label);

// Returns whether `key`, which exists, was last published in an earlier epoch.
bool is_inherited_key(ClusterState& state, const QualifiedName& key);

// Deletes the key that names the volume, unless it was published in this epoch.
void erase_inherited_key(ClusterState& state, VolumeId volume_id);

// Deletes a bounded number of keys.
void delete_expired_caches(ClusterState& state);

}  // namespace ramvol
