// Applies auth/authorization.h to the requests of the data path.
#pragma once

#include <optional>

#include "base/principal.h"
#include "wire/client_messages.h"

namespace ramvol {

// Returns the access that `principal` has to the volume of `request`, or nothing if it may not make
// the request. `trailer` is the rest of the frame's body. The token of a tenant ends that with its
// VolumeKey, which this function removes.
std::optional<VolumeAccess> authorize_request(const Principal& principal,
                                              const ClientRequest& request, Bytes& trailer);

}  // namespace ramvol
