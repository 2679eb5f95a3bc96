// Moves, expires and deletes the keys of caches. The reconciler deletes the versions that this
// leaves without a key (volume_lifetime.h). Not thread-safe.
#pragma once

#include <string>

#include "controller/controller_context.h"

namespace ramvol {

// Fails unless a replica has reported the volume's seal.
Result<void> publish_version(ClusterState& state, const control::PublishCacheRequest& request);

Result<const control::CacheRecord*> find_cache(ClusterState& state, const std::string& key);

// Does nothing if the key is absent, or was published after request.max_publication_id.
void delete_cache(ClusterState& state, const control::DeleteCacheRequest& request);

// Deletes a bounded number of keys.
void delete_expired_caches(ClusterState& state);

}  // namespace ramvol
