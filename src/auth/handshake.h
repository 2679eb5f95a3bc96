// Mutual authentication of one connection, in one round trip before the initiator's first frame.
// Sans-IO. The plaintext handshake, with HMAC-SHA256 under the initiator's key:
//
//   initiator -> acceptor   Hello, with a nonce, followed by the ticket of a token
//   acceptor -> initiator   verdict, nonce, HMAC("acceptor", Hello, nonce)
//   initiator -> acceptor   HMAC("initiator", Hello, nonce), followed by frames
//
// If the Hello asks for shared memory, the initiator instead requests the rings with its proof:
//
//   initiator -> acceptor   HMAC("initiator of rings", Hello, nonce)
//   acceptor -> initiator   one byte, with the descriptor of SharedRings unless it has none to give
//
// Release 0.1.0 knows only the first form of the initiator's proof, and its acceptor sends the
// rings with the challenge. That handshake must succeed, so that the refusal can name the upgrade
// step.
#pragma once

#include <memory>

#include "auth/hello.h"
#include "base/byte_queue.h"

namespace ramvol::net {

class Handshake {
 public:
  virtual ~Handshake() = default;

  // Consumes the handshake bytes at the front of `input`, and appends what must be sent to the
  // output queue, also after an error. Returns the initiator's principal once the peer is
  // authenticated, and nothing while more input is needed. An initiator starts with empty input.
  virtual Result<std::optional<Principal>> advance_handshake(Bytes& input) = 0;

  // Once the peer is authenticated, and if the Hello asks for a NodeProof: returns a value that
  // both sides share, and that no other session has, even one that a relay holds with the same key.
  [[nodiscard]] virtual std::optional<Key> get_proof_binding() const = 0;

  // On an initiator, returns whether input may come with the descriptor of the rings. On an
  // acceptor, returns whether its last output should.
  [[nodiscard]] virtual bool uses_shared_memory() const { return false; }
  // Tells an initiator that the next input came with that descriptor.
  virtual void record_rings() {}
};

// `output` must outlive the result.
std::unique_ptr<Handshake> make_initiator_handshake(const Hello& hello,
                                                    const Credential& credential,
                                                    ByteQueue& output);
std::unique_ptr<Handshake> make_acceptor_handshake(const AcceptPolicy& policy, ByteQueue& output);

// The cause of every failed proof, with the next step.
inline constexpr std::string_view kKeyMismatchMessage =
    "authentication failed: the secret or token does not belong to the node's cluster, or a "
    "rotation has replaced it; check secret_file or token";

}  // namespace ramvol::net
