#include "auth/handshake.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "base/error.h"

namespace ramvol::net {
namespace {

struct Challenge {
  std::array<char, 4> magic = kHandshakeMagic;
  HelloVerdict verdict = HelloVerdict::kAccepted;
  Key nonce{};
  Key acceptor_proof{};
};

// Collects one record from input that arrives in pieces.
template <Record T>
class RecordAssembler {
 public:
  // Returns null until the record is complete.
  const T* consume_input(Bytes& input) {
    const std::size_t byte_count = std::min(input.size(), sizeof(T) - received_bytes_);
    std::copy_n(input.begin(), byte_count,
                reinterpret_cast<std::byte*>(&record_) + received_bytes_);
    input = input.subspan(byte_count);
    received_bytes_ += byte_count;
    return received_bytes_ == sizeof(T) ? &record_ : nullptr;
  }

 private:
  T record_{};
  std::size_t received_bytes_ = 0;
};

struct Proofs {
  Key acceptor;
  Key initiator;
  Key ring_initiator;
};

Proofs compute_proofs(const Key& key, const Hello& hello, const Key& nonce) {
  return {compute_hmac(key, "acceptor", {get_record_bytes(hello), nonce}),
          compute_hmac(key, "initiator", {get_record_bytes(hello), nonce}),
          compute_hmac(key, "initiator of rings", {get_record_bytes(hello), nonce})};
}

// A relay cannot use the Hello for another session, since that names an address and a transport.
std::optional<Key> select_proof_binding(const Hello& hello, const Proofs& proofs) {
  return hello.version == kNodeProofVersion ? std::optional(proofs.acceptor) : std::nullopt;
}

Result<void> verify_proof(const Key& proof, const Key& expected_proof) {
  if (CRYPTO_memcmp(proof.data(), expected_proof.data(), proof.size()) != 0) {
    return make_error(ErrorCode::kPermissionDenied, "{}", kKeyMismatchMessage);
  }
  return {};
}

Result<void> check_magic(const std::array<char, 4>& magic) {
  if (magic != kHandshakeMagic) {
    return make_error(ErrorCode::kInvalidArgument, "the peer does not use the ramvol protocol");
  }
  return {};
}

class InitiatorHandshake final : public Handshake {
 public:
  InitiatorHandshake(const Hello& hello, const Credential& credential, ByteQueue& output)
      : hello_(hello), credential_(credential), output_(output) {
    output_.append_bytes(get_record_bytes(hello_));
    output_.append_bytes(to_bytes(credential_.principal.ticket));
  }

  Result<std::optional<Principal>> advance_handshake(Bytes& input) override {
    if (!has_sent_proof_) {
      const Challenge* challenge = challenge_.consume_input(input);
      if (challenge == nullptr) {
        return std::nullopt;
      }
      RAMVOL_RETURN_IF_ERROR(answer_challenge(*challenge));
    }
    if (uses_shared_memory() && !consume_record<std::uint8_t>(input)) {
      return std::nullopt;
    }
    return credential_.principal;
  }

  [[nodiscard]] bool uses_shared_memory() const override {
    return hello_.transport_kind == TransportKind::kSharedMemory && !has_early_rings_;
  }

  void record_rings() override { has_early_rings_ = !has_sent_proof_; }

  [[nodiscard]] std::optional<Key> get_proof_binding() const override { return binding_; }

 private:
  Result<void> answer_challenge(const Challenge& challenge) {
    RAMVOL_RETURN_IF_ERROR(check_magic(challenge.magic));
    if (challenge.verdict != HelloVerdict::kAccepted) {
      return tl::unexpected(make_verdict_error(challenge.verdict, hello_));
    }
    const Proofs proofs = compute_proofs(credential_.key, hello_, challenge.nonce);
    RAMVOL_RETURN_IF_ERROR(verify_proof(challenge.acceptor_proof, proofs.acceptor));
    binding_ = select_proof_binding(hello_, proofs);
    output_.append_bytes(uses_shared_memory() ? proofs.ring_initiator : proofs.initiator);
    has_sent_proof_ = true;
    return {};
  }

  Hello hello_;
  Credential credential_;
  ByteQueue& output_;
  RecordAssembler<Challenge> challenge_;
  std::optional<Key> binding_;
  bool has_sent_proof_ = false;
  bool has_early_rings_ = false;  // They came with the challenge.
};

class AcceptorHandshake final : public Handshake {
 public:
  AcceptorHandshake(const AcceptPolicy& policy, ByteQueue& output)
      : policy_(policy), output_(output) {}

  Result<std::optional<Principal>> advance_handshake(Bytes& input) override {
    if (!claimed_principal_) {
      const Hello* hello = hello_.consume_input(input);
      if (hello == nullptr) {
        return std::nullopt;
      }
      RAMVOL_RETURN_IF_ERROR(verify_hello(*hello));
      if (!consume_ticket(*hello, input)) {
        return std::nullopt;
      }
      RAMVOL_RETURN_IF_ERROR(answer_hello(*hello));
    }
    const Key* proof = proof_.consume_input(input);
    if (proof == nullptr) {
      return std::nullopt;
    }
    uses_shared_memory_ = requests_rings_ && verify_proof(*proof, proofs_.ring_initiator);
    if (uses_shared_memory_) {
      output_.append_bytes(get_record_bytes(std::uint8_t{}));
    } else {
      RAMVOL_RETURN_IF_ERROR(verify_proof(*proof, proofs_.initiator));
    }
    return claimed_principal_;
  }

  [[nodiscard]] bool uses_shared_memory() const override { return uses_shared_memory_; }
  [[nodiscard]] std::optional<Key> get_proof_binding() const override { return binding_; }

 private:
  Result<void> refuse_hello(const Hello& hello, HelloVerdict verdict) {
    output_.append_bytes(get_record_bytes(Challenge{.verdict = verdict}));
    return tl::unexpected(make_verdict_error(verdict, hello));
  }

  Result<void> verify_hello(const Hello& hello) {
    RAMVOL_RETURN_IF_ERROR(check_magic(hello.magic));
    const TransportKind kind = policy_.is_unix_socket ? TransportKind::kUnix : TransportKind::kTcp;
    const HelloVerdict verdict = check_hello(hello, kind, policy_);
    return verdict == HelloVerdict::kAccepted ? Result<void>() : refuse_hello(hello, verdict);
  }

  // Returns whether the ticket is complete.
  bool consume_ticket(const Hello& hello, Bytes& input) {
    const std::size_t byte_count = std::min(input.size(), get_ticket_bytes(hello) - ticket_.size());
    ticket_ += to_string_view(input.first(byte_count));
    input = input.subspan(byte_count);
    return ticket_.size() == get_ticket_bytes(hello);
  }

  Result<void> answer_hello(const Hello& hello) {
    const std::optional<Credential> credential = derive_claimed_credential(hello, ticket_, policy_);
    if (!credential) {
      return refuse_hello(hello, HelloVerdict::kUnknownTicket);
    }
    Challenge challenge{.nonce = generate_key()};
    proofs_ = compute_proofs(credential->key, hello, challenge.nonce);
    challenge.acceptor_proof = proofs_.acceptor;
    binding_ = select_proof_binding(hello, proofs_);
    output_.append_bytes(get_record_bytes(challenge));
    claimed_principal_ = credential->principal;
    requests_rings_ = hello.transport_kind == TransportKind::kSharedMemory;
    return {};
  }

  AcceptPolicy policy_;
  ByteQueue& output_;
  RecordAssembler<Hello> hello_;
  std::string ticket_;
  RecordAssembler<Key> proof_;
  std::optional<Principal> claimed_principal_;
  Proofs proofs_{};
  std::optional<Key> binding_;
  bool requests_rings_ = false;
  bool uses_shared_memory_ = false;
};

}  // namespace

std::unique_ptr<Handshake> make_initiator_handshake(const Hello& hello,
                                                    const Credential& credential,
                                                    ByteQueue& output) {
  return std::make_unique<InitiatorHandshake>(hello, credential, output);
}

std::unique_ptr<Handshake> make_acceptor_handshake(const AcceptPolicy& policy, ByteQueue& output) {
  return std::make_unique<AcceptorHandshake>(policy, output);
}

}  // namespace ramvol::net
