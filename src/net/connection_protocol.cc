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
    start_result_ = TlsSession::check_availability().map(
        [&] { tls_session_ = std::make_unique<TlsSession>(hello, credential, output_); });
  } else {
    plaintext_handshake_ = make_initiator_handshake(hello, credential, output_);
  }
  Bytes no_input;
  start_result_ = start_result_.and_then([&] { return advance_handshake(no_input); });
}

ConnectionProtocol::ConnectionProtocol(BufferPool& pool, const AcceptPolicy& policy)
    : output_(pool), held_frames_(pool), accept_policy_(policy) {}

Result<void> ConnectionProtocol::advance_handshake(Bytes& input) {
  if (!tls_session_ && !plaintext_handshake_) {  // The first byte selects it.
    if (input.empty()) {
      return {};
    }
    if (input.front() == kTlsHandshakeRecordType && !accept_policy_->is_unix_socket) {
      RAMVOL_RETURN_IF_ERROR(TlsSession::check_availability());
      tls_session_ = std::make_unique<TlsSession>(*accept_policy_, output_);
    } else {
      plaintext_handshake_ = make_acceptor_handshake(*accept_policy_, output_);
    }
  }
  Handshake& handshake = tls_session_ ? *tls_session_ : *plaintext_handshake_;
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
  if (const std::optional<Key> binding = handshake.get_proof_binding()) {
    RAMVOL_RETURN_IF_ERROR(start_node_proof(*binding));
  }
  plaintext_handshake_.reset();
  accept_policy_.reset();
  return release_held_frames();
}

// The initiator does not wait for the proof before it sends. Only a holder of its own token, who
// has the same access, can read those frames.
Result<void> ConnectionProtocol::start_node_proof(const Key& binding) {
  if (expected_proof_) {
    expected_proof_->binding = binding;
    return {};
  }
  const NodeProof proof = create_node_proof(
      principal_->ticket.empty() ? accept_policy_->secret : accept_policy_->token_key->key,
      binding);
  const iovec part = to_iovec(get_record_bytes(proof));
  return encode_output({&part, 1}).map([](std::size_t) {});
}

Result<void> ConnectionProtocol::release_held_frames() {
  while (!held_frames_.is_empty()) {
    const iovec front = to_iovec(held_frames_.get_front());
    RAMVOL_RETURN_IF_ERROR(encode_output({&front, 1}));
    held_frames_.consume_front(front.iov_len);
  }
  return {};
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
  if (tls_session_) {
    return tls_session_->decrypt_input(input, output);
  }
  const std::size_t byte_count = std::min(input.size(), output.size());
  std::copy_n(input.begin(), byte_count, output.begin());
  input = input.subspan(byte_count);
  return byte_count;
}

Result<std::size_t> ConnectionProtocol::encode_output(std::span<const iovec> parts,
                                                      std::size_t max_bytes) {
  const bool is_encrypted = principal_ && tls_session_;
  TlsSession::RecordBuffer record;
  std::size_t total_bytes = 0;
  for (auto part = parts.begin(); part != parts.end() && total_bytes < max_bytes; ++part) {
    const Bytes bytes =
        get_part_bytes(*part).first(std::min(part->iov_len, max_bytes - total_bytes));
    total_bytes += bytes.size();
    if (is_encrypted) {
      RAMVOL_RETURN_IF_ERROR(tls_session_->encrypt_bytes(bytes, record));
    } else {
      (principal_ ? output_ : held_frames_).append_bytes(bytes);
    }
  }
  if (is_encrypted) {
    RAMVOL_RETURN_IF_ERROR(tls_session_->finish_record(record));
  }
  return total_bytes;
}

}  // namespace ramvol::net
