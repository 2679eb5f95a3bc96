// The ttl that marks the target of a salvage until the copy is complete. It deletes the partial
// copy of a salvage that was killed, and meanwhile keeps clients from using it.
#pragma once

#include "wire/client_messages.h"
#include "wire/volume_route.h"

namespace ramvol {

// It outlasts a call to the root. The nanoseconds distinguish it from the ttl of a user.
inline constexpr Duration kPartialCopyTtl = 10s + 251ns;

inline bool is_partial_copy(const VolumeRoute& route) {
  return route.parameters.ttl == kPartialCopyTtl;
}

inline bool needs_complete_copy(const ClientRequest& request) {
  return request.type == RequestType::kRead || request.type == RequestType::kSeal ||
         request.type == RequestType::kSalvage ||
         (request.type == RequestType::kGrant &&
          (request.flags & ClientRequest::kIsSalvageGrant) == 0);
}

}  // namespace ramvol
