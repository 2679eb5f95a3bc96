// The record layer of TLS 1.3 after its handshake (RFC 8446, section 5), for
// TLS_AES_128_GCM_SHA256. It encrypts from the caller's pages into the output queue, and decrypts
// into the caller's buffer, where SSL_write() and SSL_read() would add five copies. Sans-IO.
#pragma once

#include <memory>

#include "base/byte_queue.h"
#include "base/error.h"
#include "base/key_ring.h"
#include "net/aes_gcm.h"

namespace ramvol::net {

class TlsRecordLayer {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key. A connection between two
  // nodes can exceed that within minutes.
  static constexpr std::size_t kMaxRecordsPerKey = 1 << 16;
  static constexpr std::size_t kMaxContentBytes = 16 * kKiB;

  // The application traffic secrets of the handshake. No record may have used them yet.
  struct Secrets {
    Key outgoing;
    Key incoming;
  };

  // Records are appended to `output`, which must outlive this object.
  TlsRecordLayer(const Secrets& secrets, ByteQueue& output)
      : output_(output), outgoing_key_(secrets.outgoing), incoming_key_(secrets.incoming) {}

  // Encrypts up to `max_bytes` from the start of `parts`, and returns how many it took.
  std::size_t encrypt_parts(std::span<const iovec> parts, std::size_t max_bytes);

  // Consumes records from `input`, and returns the number of authenticated bytes at the start of
  // `plaintext`, whose other bytes it may overwrite. Returns 0 only once `input` is exhausted and
  // no plaintext is left. After an error the stream cannot be used.
  Result<std::size_t> decrypt_input(Bytes& input, MutableBytes plaintext);

 private:
  static constexpr std::size_t kHeaderBytes = 5;
  static constexpr std::size_t kMaxRecordBytes =
      kHeaderBytes + kMaxContentBytes + 1 + AesGcm::kTagBytes;  // The 1 is for the content type.
  using RecordBuffer = std::array<std::byte, kMaxRecordBytes>;

  // The key of one direction.
  struct TrafficKey {
    explicit TrafficKey(const Key& traffic_secret);
    [[nodiscard]] TrafficKey derive_next_key() const;
    AesGcm::Nonce take_nonce();

    Key secret;
    AesGcm::Nonce initialization_vector;
    std::unique_ptr<AesGcm> cipher;
    std::uint64_t record_count = 0;
  };

  // `parts` end with the content type.
  void write_record(std::span<const Bytes> parts, std::size_t part_bytes);
  void update_outgoing_key();

  // Returns the next whole record, or no bytes once it has stored the rest of `input`.
  Result<Bytes> take_record(Bytes& input);
  // Decrypts `record` to `output`, and returns its application data, if it has any.
  Result<Bytes> open_record(Bytes record, std::byte* output);
  RecordBuffer& get_buffer();

  ByteQueue& output_;
  TrafficKey outgoing_key_;
  TrafficKey incoming_key_;
  bool is_key_update_requested_ = false;
  // Exists only while it holds the start of a record, or plaintext that the caller had no space
  // for.
  std::unique_ptr<RecordBuffer> buffer_;
  std::size_t partial_record_bytes_ = 0;
  Bytes undelivered_plaintext_;
};

}  // namespace ramvol::net
