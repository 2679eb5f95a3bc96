// AES-128-GCM under one key, from scattered input. Not thread-safe.
#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

namespace ramvol::net {

class AesGcm {
 public:
  using CipherKey = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  static constexpr std::size_t kTagBytes = 16;

  virtual ~AesGcm() = default;

  // Writes the ciphertext of the concatenated `parts` to `output`, followed by the tag.
  virtual void encrypt_parts(const Nonce& nonce, Bytes associated_data,
                             std::span<const Bytes> parts, std::byte* output) = 0;

  // `input` ends with the tag. `output` is its start, or does not overlap it. If the tag is wrong,
  // this returns false, and `output` holds unauthenticated bytes.
  [[nodiscard]] virtual bool decrypt_bytes(const Nonce& nonce, Bytes associated_data, Bytes input,
                                           std::byte* output) = 0;
};

// From the fastest to the slowest. See journal/design/tls-record-layer.md.
enum class AesGcmLibrary : std::uint8_t {
  kIpsecMb,  // Needs vector AES with AVX-512, and is then over four times as fast as OpenSSL 3.0.
  kGcrypt,   // Needs vector AES with AVX2, and is then a quarter faster than OpenSSL 3.0.
  kOpenSsl,  // Runs on every CPU.
};

// Returns the libraries that this machine can use, the fastest first.
std::span<const AesGcmLibrary> list_aes_gcm_libraries();

std::unique_ptr<AesGcm> create_aes_gcm(const AesGcm::CipherKey& key,
                                       AesGcmLibrary library = list_aes_gcm_libraries().front());

}  // namespace ramvol::net
