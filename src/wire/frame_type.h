// The type of each frame above the transport. The values are part of the wire format.
#pragma once

#include <cstdint>

#include "base/runtime.h"

namespace ramvol {

inline constexpr std::uint32_t kWireVersion = 1;

// A receiver ignores a frame whose type it does not know.
enum class FrameType : std::uint16_t {
  kHello = 1,  // The first frame in each direction of a data connection.
  // May precede kHello. The body is the Address of another node, with which the receiver then
  // exchanges all further frames of the connection on the sender's behalf.
  kProxyRequest = 2,
  kFlowStatus = 3,
  kPayloadChunk = 4,  // The payload precedes that of the next other frame that has one.

  // From the accepting transport, which then closes the connection. The body names the limit.
  kRefusal = 5,

  // These three are described in auth/credential_frames.h.
  kCredentialDenial = 6,
  kInterimCredential = 7,
  kCallerIdentity = 8,

  // Between replicas.
  kRaftMessage = 10,
  kCopyRequest = 11,
  kCopyResponse = 12,
  kRepairRequest = 13,
  kRepairResponse = 14,
  kUnreachableNotice = 19,  // Has no body. See daemon/reachability_guard.h.

  // Between node caches. See wire/node_cache.h.
  kCacheRequest = 15,
  kCacheResponse = 16,
  // From a reader's node to a replica. It needs kNodeRenewalFeatureLevel. See wire/node_renewal.h.
  kForwardedRenewal = 17,

  // Between a client and a replica.
  kClientRequest = 20,
  kClientResponse = 21,

  // The control plane. The body is a protobuf message, and the connection needs no kHello.
  kControl = 30,
};

}  // namespace ramvol
