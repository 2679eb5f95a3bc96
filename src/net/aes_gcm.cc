#include "net/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#if defined(__x86_64__)
#define NO_COMPAT_IMB_API_053  // Those names collide with OpenSSL's.
#include <gcrypt.h>
#include <intel-ipsec-mb.h>
#endif

#include "base/check.h"

namespace ramvol::net {
namespace {

const unsigned char* to_octets(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

unsigned char* to_octets(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const CipherKey& key) {
    RAMVOL_CHECK(context_ != nullptr &&
                 EVP_EncryptInit_ex2(context_.get(), EVP_aes_128_gcm(), to_octets(key.data()),
                                     nullptr, nullptr) == 1);
  }

  void encrypt_parts(const Nonce& nonce, Bytes associated_data, std::span<const Bytes> parts,
                     std::byte* output) override {
    start_message(nonce, associated_data, /*is_encrypting=*/true);
    for (const Bytes part : parts) {
      process_bytes(part, output);
      output += part.size();
    }
    RAMVOL_CHECK(finish_message() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG,
                                                         kTagBytes, output) == 1);
  }

  bool decrypt_bytes(const Nonce& nonce, Bytes associated_data, Bytes input,
                     std::byte* output) override {
    start_message(nonce, associated_data, /*is_encrypting=*/false);
    process_bytes(input.first(input.size() - kTagBytes), output);
    RAMVOL_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes,
                                     const_cast<std::byte*>(input.last(kTagBytes).data())) == 1);
    return finish_message();
  }

 private:
  void start_message(const Nonce& nonce, Bytes associated_data, bool is_encrypting) {
    RAMVOL_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, to_octets(nonce.data()),
                                    is_encrypting ? 1 : 0, nullptr) == 1);
    process_bytes(associated_data, nullptr);
  }

  void process_bytes(Bytes input, std::byte* output) {
    int output_bytes = 0;
    RAMVOL_CHECK(input.empty() ||
                 EVP_CipherUpdate(context_.get(), to_octets(output), &output_bytes,
                                  to_octets(input.data()), static_cast<int>(input.size())) == 1);
  }

  bool finish_message() {
    int output_bytes = 0;  // GCM has no final block.
    return EVP_CipherFinal_ex(context_.get(), nullptr, &output_bytes) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

#if defined(__x86_64__)
// Returns null without vector AES for AVX-512. The manager serves only as a table of functions, so
// all threads share it.
IMB_MGR* find_vector_aes_manager() {
  static IMB_MGR* const manager = []() -> IMB_MGR* {
    if ((imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) != IMB_CPUFLAGS_AVX512_T2) {
      return nullptr;
    }
    IMB_MGR* new_manager = alloc_mb_mgr(0);
    RAMVOL_CHECK(new_manager != nullptr);
    init_mb_mgr_avx512(new_manager);
    RAMVOL_CHECK(imb_get_errno(new_manager) == 0);
    return new_manager;
  }();
  return manager;
}

class IpsecMbAesGcm final : public AesGcm {
 public:
  IpsecMbAesGcm(IMB_MGR& manager, const CipherKey& key) : manager_(&manager) {
    IMB_AES128_GCM_PRE(manager_, key.data(), &key_data_);
  }
  IpsecMbAesGcm(const IpsecMbAesGcm&) = delete;
  IpsecMbAesGcm& operator=(const IpsecMbAesGcm&) = delete;
  ~IpsecMbAesGcm() override { OPENSSL_cleanse(&key_data_, sizeof(key_data_)); }

  void encrypt_parts(const Nonce& nonce, Bytes associated_data, std::span<const Bytes> parts,
                     std::byte* output) override {
    gcm_context_data context;
    IMB_AES128_GCM_INIT(manager_, &key_data_, &context, to_octets(nonce.data()),
                        to_octets(associated_data.data()), associated_data.size());
    for (const Bytes part : parts) {
      IMB_AES128_GCM_ENC_UPDATE(manager_, &key_data_, &context, to_octets(output),
                                to_octets(part.data()), part.size());
      output += part.size();
    }
    IMB_AES128_GCM_ENC_FINALIZE(manager_, &key_data_, &context, to_octets(output), kTagBytes);
  }

  bool decrypt_bytes(const Nonce& nonce, Bytes associated_data, Bytes input,
                     std::byte* output) override {
    gcm_context_data context;
    // If the library refused a parameter, it would leave this tag, which differs from the input's.
    std::array<unsigned char, kTagBytes> tag{
        std::to_integer<unsigned char>(~input.last(kTagBytes)[0])};
    IMB_AES128_GCM_DEC(manager_, &key_data_, &context, to_octets(output), to_octets(input.data()),
                       input.size() - kTagBytes, to_octets(nonce.data()),
                       to_octets(associated_data.data()), associated_data.size(), tag.data(),
                       kTagBytes);
    return CRYPTO_memcmp(tag.data(), input.last(kTagBytes).data(), kTagBytes) == 0;
  }

 private:
  IMB_MGR* manager_;
  alignas(64) gcm_key_data key_data_{};
};

// In FIPS mode, libgcrypt refuses to encrypt under a nonce that it has not generated.
bool can_use_gcrypt() {
  constexpr std::uint64_t kFeatures = IMB_FEATURE_AVX2 | IMB_FEATURE_VAES;
  return (imb_get_feature_flags() & kFeatures) == kFeatures &&
         gcry_check_version(nullptr) != nullptr && !gcry_fips_mode_active();
}

class GcryptAesGcm final : public AesGcm {
 public:
  explicit GcryptAesGcm(const CipherKey& key) {
    RAMVOL_CHECK(gcry_cipher_open(&handle_, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_GCM, 0) == 0 &&
                 gcry_cipher_setkey(handle_, key.data(), key.size()) == 0);
  }
  GcryptAesGcm(const GcryptAesGcm&) = delete;
  GcryptAesGcm& operator=(const GcryptAesGcm&) = delete;
  ~GcryptAesGcm() override { gcry_cipher_close(handle_); }  // That wipes the key.

  void encrypt_parts(const Nonce& nonce, Bytes associated_data, std::span<const Bytes> parts,
                     std::byte* output) override {
    start_message(nonce, associated_data);
    for (const Bytes part : parts) {
      // A null input would mean encryption in place.
      RAMVOL_CHECK(part.empty() || gcry_cipher_encrypt(handle_, output, part.size(), part.data(),
                                                       part.size()) == 0);
      output += part.size();
    }
    RAMVOL_CHECK(gcry_cipher_gettag(handle_, output, kTagBytes) == 0);
  }

  bool decrypt_bytes(const Nonce& nonce, Bytes associated_data, Bytes input,
                     std::byte* output) override {
    start_message(nonce, associated_data);
    const std::size_t size = input.size() - kTagBytes;
    return gcry_cipher_decrypt(handle_, output, size, input.data(), size) == 0 &&
           gcry_cipher_checktag(handle_, &input[size], kTagBytes) == 0;
  }

 private:
  void start_message(const Nonce& nonce, Bytes associated_data) {
    RAMVOL_CHECK(
        gcry_cipher_setiv(handle_, nonce.data(), nonce.size()) == 0 &&
        gcry_cipher_authenticate(handle_, associated_data.data(), associated_data.size()) == 0);
  }

  gcry_cipher_hd_t handle_ = nullptr;
};
#endif

}  // namespace

std::span<const AesGcmLibrary> list_aes_gcm_libraries() {
  // Exit handlers may still connect, so neither variable has a destructor.
  static std::array<AesGcmLibrary, 3> libraries;
  static const std::size_t library_count = [] {
    std::size_t count = 0;
#if defined(__x86_64__)
    if (find_vector_aes_manager() != nullptr) {
      libraries[count++] = AesGcmLibrary::kIpsecMb;
    }
    if (can_use_gcrypt()) {
      libraries[count++] = AesGcmLibrary::kGcrypt;
    }
#endif
    libraries[count++] = AesGcmLibrary::kOpenSsl;
    return count;
  }();
  return std::span(libraries).first(library_count);
}

std::unique_ptr<AesGcm> create_aes_gcm(const AesGcm::CipherKey& key,
                                       [[maybe_unused]] AesGcmLibrary library) {
#if defined(__x86_64__)
  if (library == AesGcmLibrary::kIpsecMb) {
    return std::make_unique<IpsecMbAesGcm>(*find_vector_aes_manager(), key);
  }
  if (library == AesGcmLibrary::kGcrypt) {
    return std::make_unique<GcryptAesGcm>(key);
  }
#endif
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace ramvol::net
