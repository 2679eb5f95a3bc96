// Mutual authentication of one connection, in one round trip before the initiator's first frame.
// Sans-IO. The plaintext handshake, with HMAC-SHA256 under the initiator's key:
//
//   initiator -> acceptor   Hello, with a nonce
//   acceptor -> initiator   verdict, nonce, HMAC("acceptor", Hello, nonce)
//   initiator -> acceptor   HMAC("initiator", Hello, nonce), followed by frames
#pragma once

#include <memory>

#include "net/byte_queue.h"
#include "net/hello.h"

namespace ramvol::net {

class Handshake {
 public:
  virtual ~Handshake() = default;

  // Consumes the handshake bytes at the front of `input`, and appends what must be sent to the
  // output queue, also after an error. Returns the initiator's principal once the peer is
  // authenticated, and nothing while more input is needed. An initiator starts with empty input.
  virtual Result<std::optional<Principal>> advance_handshake(Bytes& input) = 0;

  // Returns whether the Hello is known, and asks for TransportKind::kSharedMemory.
  [[nodiscard]] virtual bool uses_shared_memory() const { return false; }
};

// `output` must outlive the result.
std::unique_ptr<Handshake> make_initiator_handshake(const Hello& hello,
                                                    const Credential& credential,
                                                    ByteQueue& output);
std::unique_ptr<Handshake> make_acceptor_handshake(const AcceptPolicy& policy, ByteQueue& output);

// The cause of every failed proof, with the next step.
inline constexpr std::string_view kKeyMismatchMessage =
    "authentication failed: the secret or token does not belong to the node's cluster; check "
    "secret_file or token";

}  // namespace ramvol::net
