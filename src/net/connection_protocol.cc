#include "net/connection_protocol.h"

#include <algorithm>

#include "base/error.h"

namespace ramvol::net {

ConnectionProtocol::ConnectionProtocol(BufferPool& pool, Hello hello, const Credential& credential)
    : output_(pool), held_frames_(pool) {
  if (credential.node_key_digest) {
    hello.version = kNodeProofVersion;
    expected_proof_ = std::make_unique<ExpectedProof>(ExpectedProof{*credential.node_key_digest});
  }
  if (credential.principal.has_cluster_secret()) {
    hello.subject = get_value(compute_key_id(credential.key));
  }
  if (hello.transport_kind == TransportKind::kTls) {
    start_result_ = TlsHandshake::check_availability().map(
        [&] { tls_handshake_ = std::make_unique<TlsHandshake>(hello, credential, output_); });
  } else {
    plaintext_handshake_ = make_initiator_handshake(hello, credential, output_);
  }
  Bytes no_input;
  start_result_ = start_result_.and_then([&] { return advance_handshake(no_input); });
}

ConnectionProtocol::ConnectionProtocol(BufferPool& pool, const AcceptPolicy& policy)
    : output_(pool), held_frames_(pool), accept_policy_(policy) {}

Result<void> ConnectionProtocol::advance_handshake(Bytes& input) {
  if (!tls_handshake_ && !plaintext_handshake_) {  // The first byte selects it.
    if (input.empty()) {
      return {};
    }
    if (input.front() == kTlsHandshakeRecordType && !accept_policy_->is_unix_socket) {
      RAMVOL_RETURN_IF_ERROR(TlsHandshake::check_availability());
      tls_handshake_ = std::make_unique<TlsHandshake>(*accept_policy_, output_);
    } else {
      plaintext_handshake_ = make_acceptor_handshake(*accept_policy_, output_);
    }
  }
  Handshake& handshake = tls_handshake_ ? *tls_handshake_ : *plaintext_handshake_;
  const std::size_t input_bytes = input.size();
  const Result<std::optional<Principal>> principal = handshake.advance_handshake(input);
  RAMVOL_RETURN_IF_ERROR(principal);
  handshake_bytes_ += input_bytes - input.size();
  if (handshake_bytes_ > kMaxHandshakeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "handshake_bytes={} exceeds the limit of {}",
                      handshake_bytes_, kMaxHandshakeBytes);
  }
  principal_ = *principal;
  if (!principal_) {
    return {};
  }
  uses_shared_memory_ = handshake.uses_shared_memory();
  if (tls_handshake_) {
    tls_records_ = std::make_shared<TlsRecordLayer>(tls_handshake_->get_secrets());
  }
  if (const std::optional<Key> binding = handshake.get_proof_binding()) {
    start_node_proof(*binding);
  }
  plaintext_handshake_.reset();
  tls_handshake_.reset();
  accept_policy_.reset();
  release_held_frames();
  return {};
}

// The initiator does not wait for the proof before it sends. Only a holder of its own token, who
// has the same access, can read those frames.
void ConnectionProtocol::start_node_proof(const Key& binding) {
  if (expected_proof_) {
    expected_proof_->binding = binding;
    return;
  }
  const NodeProof proof = create_node_proof(
      principal_->ticket.empty() ? accept_policy_->secret : accept_policy_->token_key->key,
      binding);
  const iovec part = to_iovec(get_record_bytes(proof));
  encode_output({&part, 1});
}

void ConnectionProtocol::release_held_frames() {
  while (!held_frames_.is_empty()) {
    const iovec front = to_iovec(held_frames_.get_front());
    held_frames_.consume_front(encode_output({&front, 1}));
  }
}

Result<std::size_t> ConnectionProtocol::decode_input(Bytes& input, MutableBytes output) {
  while (expected_proof_) {
    auto& [digest, binding, proof, received_bytes] = *expected_proof_;
    Result<std::size_t> byte_count =
        decode_bytes(input, std::as_writable_bytes(std::span(&proof, 1)).subspan(received_bytes));
    if (byte_count.value_or(0) == 0) {
      return byte_count;
    }
    received_bytes += *byte_count;
    if (received_bytes == sizeof(NodeProof)) {
      RAMVOL_RETURN_IF_ERROR(verify_node_proof(proof, digest, binding));
      expected_proof_.reset();
    }
  }
  return decode_bytes(input, output);
}

Result<std::size_t> ConnectionProtocol::decode_bytes(Bytes& input, MutableBytes output) {
  if (tls_records_) {
    return tls_records_->decrypt_input(input, output);
  }
  const std::size_t byte_count = std::min(input.size(), output.size());
  std::copy_n(input.begin(), byte_count, output.begin());
  input = input.subspan(byte_count);
  return byte_count;
}

std::size_t ConnectionProtocol::encode_output(std::span<const iovec> parts, std::size_t max_bytes) {
  if (tls_records_) {
    return tls_records_->encrypt_parts(parts, max_bytes, output_);
  }
  std::size_t total_bytes = 0;
  for (auto part = parts.begin(); part != parts.end() && total_bytes < max_bytes; ++part) {
    const Bytes bytes =
        get_part_bytes(*part).first(std::min(part->iov_len, max_bytes - total_bytes));
    total_bytes += bytes.size();
    (principal_ ? output_ : held_frames_).append_bytes(bytes);
  }
  return total_bytes;
}

}  // namespace ramvol::net
