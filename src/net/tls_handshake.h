// The handshake of TLS 1.3 with an external pre-shared key and X25519, without certificates. The
// PSK identity is a Hello with its ticket, and the PSK is the Hello's HMAC under the initiator's
// key, so the TLS handshake replaces the plaintext one. Sans-IO.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "auth/handshake.h"
#include "net/tls_records.h"

namespace ramvol::net {

// The first byte that a TLS client sends. A Hello starts with another one.
inline constexpr std::byte kTlsHandshakeRecordType{0x16};

class TlsHandshake final : public Handshake {
 public:
  // Must have succeeded before a handshake is constructed. Its first call takes milliseconds.
  static Result<void> check_availability();

  // Records are appended to `output`, which must outlive the handshake.
  TlsHandshake(const Hello& hello, const Credential& credential, ByteQueue& output);
  TlsHandshake(const AcceptPolicy& policy, ByteQueue& output);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;
  ~TlsHandshake() override;

  Result<std::optional<Principal>> advance_handshake(Bytes& input) override;
  [[nodiscard]] std::optional<Key> get_proof_binding() const override;

  // After the handshake, a TlsRecordLayer takes over with these.
  [[nodiscard]] const TlsRecordLayer::Secrets& get_secrets() const { return secrets_; }

 private:
  struct Callbacks;

  explicit TlsHandshake(ByteQueue& output);

  ByteQueue& output_;
  Bytes* input_ = nullptr;  // Only during a call that takes input.
  SSL* ssl_;
  TlsRecordLayer::Secrets secrets_{};
  int secret_count_ = 0;
  Hello hello_;
  std::string psk_identity_;  // Only on the initiator.
  Credential credential_;
  std::optional<AcceptPolicy> policy_;  // Empty on the initiator.
  HelloVerdict verdict_ = HelloVerdict::kAccepted;
};

}  // namespace ramvol::net
