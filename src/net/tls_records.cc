#include "net/tls_records.h"

#include <absl/container/inlined_vector.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "base/check.h"
#include "base/error.h"

namespace ramvol::net {
namespace {

constexpr std::array kApplicationDataType{std::byte{23}};
constexpr std::array kHandshakeType{std::byte{22}};
// A record's header, without the two bytes of its length.
constexpr std::array kRecordPrefix{kApplicationDataType[0], std::byte{3}, std::byte{3}};
// The handshake message KeyUpdate. Its last byte is 1 if the peer must update its own key too.
constexpr std::array kKeyUpdate{std::byte{24}, std::byte{0}, std::byte{0}, std::byte{1},
                                std::byte{0}};

// HKDF-Expand-Label with an empty context (RFC 8446, section 7.1). No output exceeds one block, so
// it is one HMAC.
template <typename Output>
Wiped<Output> expand_label(const Key& secret, std::string_view label) {
  static_assert(sizeof(Output) <= sizeof(Key));
  const std::string full_label = fmt::format("tls13 {}", label);
  const std::string message = std::string{0, sizeof(Output), static_cast<char>(full_label.size())} +
                              full_label + std::string{0, 1};
  Wiped<Key> digest;
  RAMVOL_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                    reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                    reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  Wiped<Output> output;
  std::copy_n(digest.begin(), output.size(), output.begin());
  return output;
}

tl::unexpected<Error> make_read_error(std::string_view cause) {
  return make_error(ErrorCode::kInvalidArgument, "TLS read failed: {}", cause);
}

}  // namespace

TlsRecordLayer::TrafficKey::TrafficKey(const Wiped<Key>& traffic_secret)
    : secret(traffic_secret),
      initialization_vector(expand_label<AesGcm::Nonce>(secret, "iv")),
      cipher(create_aes_gcm(expand_label<AesGcm::CipherKey>(secret, "key"))) {}

TlsRecordLayer::TrafficKey TlsRecordLayer::TrafficKey::derive_next_key() const {
  return TrafficKey(expand_label<Key>(secret, "traffic upd"));
}

AesGcm::Nonce TlsRecordLayer::TrafficKey::take_nonce() {
  AesGcm::Nonce nonce = initialization_vector;
  auto position = nonce.rbegin();
  for (std::uint64_t sequence = record_count++; sequence != 0; sequence >>= 8) {
    *position++ ^= static_cast<std::byte>(sequence);
  }
  return nonce;
}

void TlsRecordLayer::write_record(std::span<const Bytes> parts, std::size_t part_bytes,
                                  ByteQueue& output) {
  const std::size_t length = part_bytes + AesGcm::kTagBytes;
  const auto encrypt_to = [&](std::byte* record) {
    std::byte* length_field = std::ranges::copy(kRecordPrefix, record).out;
    length_field[0] = static_cast<std::byte>(length >> 8);
    length_field[1] = static_cast<std::byte>(length);
    outgoing_key_.cipher->encrypt_parts(outgoing_key_.take_nonce(), {record, kHeaderBytes}, parts,
                                        record + kHeaderBytes);
  };
  if (std::byte* record = output.append_contiguous(kHeaderBytes + length)) {
    encrypt_to(record);
  } else {  // Once for each of the queue's buffers.
    std::vector<std::byte> split_record(kHeaderBytes + length);
    encrypt_to(split_record.data());
    output.append_bytes(split_record);
  }
}

void TlsRecordLayer::update_outgoing_key(ByteQueue& output) {
  is_key_update_requested_ = false;
  write_record(std::array<Bytes, 2>{kKeyUpdate, kHandshakeType}, kKeyUpdate.size() + 1, output);
  outgoing_key_ = outgoing_key_.derive_next_key();
}

std::size_t TlsRecordLayer::encrypt_parts(std::span<const iovec> parts, std::size_t max_bytes,
                                          ByteQueue& output) {
  absl::InlinedVector<Bytes, 16> record_parts;
  std::size_t content_bytes = 0;
  const auto finish_record = [&] {
    if (is_key_update_requested_ || outgoing_key_.record_count >= kMaxRecordsPerKey) {
      update_outgoing_key(output);
    }
    record_parts.emplace_back(kApplicationDataType);
    write_record(record_parts, std::exchange(content_bytes, 0) + 1, output);
    record_parts.resize(0);
  };
  std::size_t total_bytes = 0;
  for (auto part = parts.begin(); part != parts.end() && total_bytes < max_bytes; ++part) {
    Bytes bytes = get_part_bytes(*part).first(std::min(part->iov_len, max_bytes - total_bytes));
    total_bytes += bytes.size();
    while (!bytes.empty()) {
      const std::size_t byte_count = std::min(bytes.size(), kMaxContentBytes - content_bytes);
      record_parts.push_back(bytes.first(byte_count));
      bytes = bytes.subspan(byte_count);
      content_bytes += byte_count;
      if (content_bytes == kMaxContentBytes) {
        finish_record();
      }
    }
  }
  if (content_bytes > 0) {
    finish_record();
  }
  return total_bytes;
}

TlsRecordLayer::RecordBuffer& TlsRecordLayer::get_buffer() {
  if (!buffer_) {
    buffer_ = std::make_unique_for_overwrite<RecordBuffer>();
  }
  return *buffer_;
}

Result<Bytes> TlsRecordLayer::take_record(Bytes& input) {
  // Returns the first `byte_count` bytes of the record, or as many as have arrived.
  const auto gather_prefix = [&](std::size_t byte_count) -> Bytes {
    if (partial_record_bytes_ == 0 && input.size() >= byte_count) {
      return input.first(byte_count);
    }
    const std::size_t added_bytes =
        std::min(input.size(), byte_count - std::min(byte_count, partial_record_bytes_));
    std::copy_n(input.begin(), added_bytes, get_buffer().begin() + partial_record_bytes_);
    input = input.subspan(added_bytes);
    partial_record_bytes_ += added_bytes;
    return Bytes(*buffer_).first(std::min(byte_count, partial_record_bytes_));
  };
  const Bytes header = gather_prefix(kHeaderBytes);
  if (header.size() < kHeaderBytes) {
    return Bytes();
  }
  const std::size_t length =
      std::to_integer<std::size_t>(header[3]) << 8 | std::to_integer<std::size_t>(header[4]);
  if (!std::ranges::equal(header.first(kRecordPrefix.size()), kRecordPrefix) ||
      length <= AesGcm::kTagBytes || kHeaderBytes + length > kMaxRecordBytes) {
    return make_read_error(
        fmt::format("a record has type={} and length={}", std::to_integer<int>(header[0]), length));
  }
  const Bytes record = gather_prefix(kHeaderBytes + length);
  if (record.size() < kHeaderBytes + length) {
    return Bytes();
  }
  if (std::exchange(partial_record_bytes_, 0) == 0) {
    input = input.subspan(record.size());
  }
  return record;
}

Result<Bytes> TlsRecordLayer::open_record(Bytes record, std::byte* output) {
  if (!incoming_key_.cipher->decrypt_bytes(incoming_key_.take_nonce(), record.first(kHeaderBytes),
                                           record.subspan(kHeaderBytes), output)) {
    return make_read_error("a record has a wrong authentication tag");
  }
  // The content is followed by its type, and then by any number of zeros.
  Bytes content(output, record.size() - kHeaderBytes - AesGcm::kTagBytes);
  std::byte type{};
  while (!content.empty() && type == std::byte{}) {
    type = content.back();
    content = content.first(content.size() - 1);
  }
  if (type == kApplicationDataType[0]) {
    return content;
  }
  if (type != kHandshakeType[0]) {
    return make_read_error(fmt::format(
        "the peer sent a record of content_type={}, such as an alert", std::to_integer<int>(type)));
  }
  return handle_key_update(content).map([] { return Bytes(); });
}

Result<void> TlsRecordLayer::handle_key_update(Bytes message) {
  const Bytes prefix = Bytes(kKeyUpdate).first(kKeyUpdate.size() - 1);
  if (message.size() != kKeyUpdate.size() ||
      !std::ranges::equal(message.first(prefix.size()), prefix)) {
    return make_read_error("the peer sent a handshake message other than KeyUpdate");
  }
  const int request_update = std::to_integer<int>(message.back());
  if (request_update > 1) {
    return make_read_error(fmt::format("a KeyUpdate has request_update={}", request_update));
  }
  if (incoming_key_.record_count < kMinRecordsPerKey &&
      ++early_key_update_count_ > kMaxEarlyKeyUpdateCount) {
    return make_read_error(fmt::format("the peer has updated over {} keys within {} records each",
                                       kMaxEarlyKeyUpdateCount, kMinRecordsPerKey));
  }
  if (request_update == 1) {
    is_key_update_requested_ = true;
  }
  incoming_key_ = incoming_key_.derive_next_key();
  return {};
}

Result<std::size_t> TlsRecordLayer::decrypt_input(Bytes& input, MutableBytes plaintext) {
  while (undelivered_plaintext_.empty() && !input.empty()) {
    const Result<Bytes> record = take_record(input);
    RAMVOL_RETURN_IF_ERROR(record);
    if (record->empty()) {
      break;
    }
    const bool has_space = plaintext.size() >= record->size() - kHeaderBytes - AesGcm::kTagBytes;
    const Result<Bytes> content =
        open_record(*record, has_space ? plaintext.data() : &get_buffer()[kHeaderBytes]);
    RAMVOL_RETURN_IF_ERROR(content);
    if (!has_space) {
      undelivered_plaintext_ = *content;
    } else if (!content->empty()) {
      return content->size();
    }
  }
  const std::size_t byte_count = std::min(undelivered_plaintext_.size(), plaintext.size());
  std::copy_n(undelivered_plaintext_.begin(), byte_count, plaintext.begin());
  undelivered_plaintext_ = undelivered_plaintext_.subspan(byte_count);
  if (undelivered_plaintext_.empty() && partial_record_bytes_ == 0) {
    buffer_.reset();
  }
  return byte_count;
}

}  // namespace ramvol::net
