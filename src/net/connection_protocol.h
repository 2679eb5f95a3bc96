// The protocol of one connection, without its socket: the handshake, then frames, in plaintext or
// in TLS records.
#pragma once

#include <memory>

#include "auth/handshake.h"
#include "auth/node_proof.h"
#include "net/tls_handshake.h"

namespace ramvol::net {

class ConnectionProtocol {
 public:
  // Limits what a peer may send before it is authenticated.
  static constexpr std::size_t kMaxHandshakeBytes = 4 * kKiB;

  // The initiator uses TLS if hello.transport_kind says so. The acceptor follows the initiator.
  ConnectionProtocol(BufferPool& pool, Hello hello, const Credential& credential);
  ConnectionProtocol(BufferPool& pool, const AcceptPolicy& policy);

  // If an initiator could not start its handshake, the connection must close without any I/O.
  [[nodiscard]] const Result<void>& get_start_result() const { return start_result_; }

  // The initiator's principal, once the peer is authenticated.
  [[nodiscard]] const std::optional<Principal>& get_principal() const { return principal_; }
  void replace_principal(const Principal& principal) { principal_ = principal; }
  // False only for an acceptor that has had no input yet.
  [[nodiscard]] bool has_started_handshake() const {
    return !accept_policy_ || handshake_bytes_ > 0;
  }
  // True if frames now pass unchanged, so that the socket can use the caller's memory directly.
  [[nodiscard]] bool is_transparent() const {
    return principal_ && !tls_records_ && !expected_proof_;
  }

  // See Handshake. An acceptor keeps its answer once get_principal() is set.
  [[nodiscard]] bool uses_shared_memory() const {
    return plaintext_handshake_ ? plaintext_handshake_->uses_shared_memory() : uses_shared_memory_;
  }
  void record_rings() { plaintext_handshake_->record_rings(); }

  // Consumes the handshake bytes at the front of `input`. Only while get_principal() is empty.
  Result<void> advance_handshake(Bytes& input);

  // Consumes `input` after the handshake, and returns the number of frame bytes written to
  // `output`. Returns 0 only when all of `input` has been delivered. If the credential asks for a
  // NodeProof, nothing is written before that is verified.
  Result<std::size_t> decode_input(Bytes& input, MutableBytes output);

  // Copies or encrypts up to `max_bytes` of frames into the output, and returns how many it took.
  // They are held back until the peer is authenticated.
  std::size_t encode_output(std::span<const iovec> parts, std::size_t max_bytes = SIZE_MAX);

  // Returns null unless frames now pass through TLS records.
  [[nodiscard]] const std::shared_ptr<TlsRecordLayer>& get_records() const { return tls_records_; }

  // The bytes that the socket must send next.
  ByteQueue& get_output() { return output_; }
  [[nodiscard]] std::size_t get_queued_bytes() const {
    return output_.get_size() + held_frames_.get_size();
  }

 private:
  struct ExpectedProof {
    NodeKeyDigest digest;
    Key binding{};
    NodeProof proof;
    std::size_t received_bytes = 0;
  };

  void start_node_proof(const Key& binding);
  void release_held_frames();
  Result<std::size_t> decode_bytes(Bytes& input, MutableBytes output);

  ByteQueue output_;
  ByteQueue held_frames_;
  std::optional<AcceptPolicy> accept_policy_;  // Until the end of the handshake.
  std::unique_ptr<ExpectedProof> expected_proof_;
  std::unique_ptr<Handshake> plaintext_handshake_;
  std::unique_ptr<TlsHandshake> tls_handshake_;
  std::shared_ptr<TlsRecordLayer> tls_records_;  // Replaces tls_handshake_ at its end.
  Result<void> start_result_;
  std::size_t handshake_bytes_ = 0;
  std::optional<Principal> principal_;
  bool uses_shared_memory_ = false;
};

}  // namespace ramvol::net
