// Applies auth/authorization.h to the requests of the data path.
#pragma once

#include <optional>

#include "base/principal.h"
#include "wire/client_messages.h"
#include "wire/node_cache.h"

namespace ramvol {

// Returns the access that `principal` has to the volume of `request`, or nothing if it may not make
// the request. `trailer` is the rest of the frame's body. The token of a tenant ends that with its
// VolumeKey, which this function removes.
std::optional<VolumeAccess> authorize_request(const Principal& principal,
                                              const ClientRequest& request, Bytes& trailer);

// Returns the key with which a request that is authorized has proved its access, or zeros. `body`
// is that of its frame.
VolumeKey find_presented_key(const Principal& principal, const ClientRequest& request, Bytes body);

// Returns whether `caller` could itself make the read for which a node cache has sent `request`.
bool is_cache_request_authorized(const Principal& caller, const NodeCacheRequest& request);

}  // namespace ramvol
