// The frames with which a node ends, replaces or forwards a credential after the handshake.
//
//   kCredentialDenial    To the initiator: a Denial, and then its message. The node ignores all
//                        further frames of the connection, and closes it soon.
//   kInterimCredential   To an initiator whose cluster secret is being replaced: a result of
//                        encode_credential(), for use once that secret is refused.
//   kCallerIdentity      From a node, as its first frame: the ticket of the caller whose frames
//                        follow. The connection then has only that caller's rights.
#pragma once

#include <string>

#include "base/runtime.h"
#include "wire/frame_type.h"

namespace ramvol {

// The values are part of the wire format.
enum class DenialCause : std::uint8_t {
  kRevoked = 1,
  kExpired = 2,     // By the clock of that node.
  kUnknownKey = 3,  // The node does not accept the secret, or does not have the token key.
};

struct Denial {
  DenialCause cause{};
  std::uint8_t has_handled_frames = 0;  // Otherwise no request of the connection has had an effect.
};

inline void send_denial(Runtime& runtime, ConnectionId connection_id, const Denial& denial,
                        const std::string& message) {
  runtime.send(connection_id, FrameType::kCredentialDenial,
               {get_record_bytes(denial), to_bytes(message)}, {});
}

}  // namespace ramvol
