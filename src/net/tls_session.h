// TLS 1.3 with an external pre-shared key and X25519, without certificates. The PSK identity is a
// Hello with its ticket, and the PSK is the Hello's HMAC under the initiator's key, so the TLS
// handshake replaces the plaintext one. Sans-IO.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "auth/handshake.h"

namespace ramvol::net {

// The first byte that a TLS client sends. A Hello starts with another one.
inline constexpr std::byte kTlsHandshakeRecordType{0x16};

class TlsSession final : public Handshake {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key, and OpenSSL does not count
  // them. A connection between two nodes can exceed that within minutes.
  static constexpr std::size_t kMaxRecordsPerKey = 1 << 16;

  // Gathers small parts, because each record has a fixed cost.
  struct RecordBuffer {
    std::array<std::byte, 16 * kKiB> data;
    std::size_t size = 0;
  };

  // Must have succeeded before a session is constructed. Its first call takes milliseconds.
  static Result<void> check_availability();

  // Records are appended to `output`, which must outlive the session.
  TlsSession(const Hello& hello, const Credential& credential, ByteQueue& output);
  TlsSession(const AcceptPolicy& policy, ByteQueue& output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession() override;

  Result<std::optional<Principal>> advance_handshake(Bytes& input) override;
  [[nodiscard]] std::optional<Key> get_proof_binding() const override;

  // Writes full records, and leaves the rest in `record` for the next call or finish_record().
  Result<void> encrypt_bytes(Bytes plaintext, RecordBuffer& record);
  Result<void> finish_record(RecordBuffer& record);

  // Consumes records from `input`, and returns the number of bytes written to `plaintext`. Returns
  // 0 only once `input` is exhausted and no plaintext is left.
  Result<std::size_t> decrypt_input(Bytes& input, MutableBytes plaintext);

 private:
  struct Callbacks;

  explicit TlsSession(ByteQueue& output);

  Result<void> write_records(Bytes plaintext);

  ByteQueue& output_;
  Bytes* input_ = nullptr;  // Only during a call that takes input.
  SSL* ssl_;
  std::size_t key_record_count_ = 0;  // Written under the current key.
  Hello hello_;
  std::string psk_identity_;  // Only on the initiator.
  Credential credential_;
  std::optional<AcceptPolicy> policy_;  // Empty on the initiator.
  HelloVerdict verdict_ = HelloVerdict::kAccepted;
};

}  // namespace ramvol::net
