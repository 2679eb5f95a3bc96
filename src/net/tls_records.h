// The record layer of TLS 1.3 after its handshake (RFC 8446, section 5), for
// TLS_AES_128_GCM_SHA256. It encrypts from the caller's pages into the output queue, and decrypts
// into the caller's buffer, where SSL_write() and SSL_read() would add five copies. Sans-IO.
// One thread may encrypt while another decrypts.
#pragma once

#include <atomic>
#include <memory>

#include "base/byte_queue.h"
#include "base/error.h"
#include "base/key_ring.h"
#include "net/aes_gcm.h"
#include "net/wiped_value.h"

namespace ramvol::net {

class TlsRecordLayer {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key. A connection between two
  // nodes can exceed that within minutes.
  static constexpr std::size_t kMaxRecordsPerKey = 1 << 16;
  static constexpr std::size_t kMaxContentBytes = 16 * kKiB;
  // A sender encrypts this much at a time. The peer decrypts one slice while it encrypts the next,
  // and both stay in the cache.
  static constexpr std::size_t kSliceBytes = 128 * kKiB;
  // A key update costs as much as 100 short records, so a peer could stall the event loop with
  // them. It may update this many keys early, and any number after kMinRecordsPerKey records each.
  static constexpr int kMaxEarlyKeyUpdateCount = 256;
  static constexpr std::size_t kMinRecordsPerKey = 1024;

  // The application traffic secrets of the handshake. No record may have used them yet.
  struct Secrets {
    Wiped<Key> outgoing;
    Wiped<Key> incoming;
  };

  explicit TlsRecordLayer(const Secrets& secrets)
      : outgoing_key_(secrets.outgoing), incoming_key_(secrets.incoming) {}

  // Appends records with up to `max_bytes` from the start of `parts` to `output`, and returns how
  // many bytes it took.
  std::size_t encrypt_parts(std::span<const iovec> parts, std::size_t max_bytes, ByteQueue& output);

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
    explicit TrafficKey(const Wiped<Key>& traffic_secret);
    [[nodiscard]] TrafficKey derive_next_key() const;
    AesGcm::Nonce take_nonce();

    Wiped<Key> secret;
    Wiped<AesGcm::Nonce> initialization_vector;
    std::unique_ptr<AesGcm> cipher;
    std::uint64_t record_count = 0;
  };

  // `parts` end with the content type.
  void write_record(std::span<const Bytes> parts, std::size_t part_bytes, ByteQueue& output);
  void update_outgoing_key(ByteQueue& output);
  // `message` is the content of a handshake record.
  Result<void> handle_key_update(Bytes message);

  // Returns the next whole record, or no bytes once it has stored the rest of `input`.
  Result<Bytes> take_record(Bytes& input);
  // Decrypts `record` to `output`, and returns its application data, if it has any.
  Result<Bytes> open_record(Bytes record, std::byte* output);
  RecordBuffer& get_buffer();

  TrafficKey outgoing_key_;
  TrafficKey incoming_key_;
  std::atomic<bool> is_key_update_requested_ = false;
  int early_key_update_count_ = 0;
  // Exists only while it holds the start of a record, or plaintext that the caller had no space
  // for.
  std::unique_ptr<RecordBuffer> buffer_;
  std::size_t partial_record_bytes_ = 0;
  Bytes undelivered_plaintext_;
};

}  // namespace ramvol::net
