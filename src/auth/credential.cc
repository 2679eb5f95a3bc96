#include "auth/credential.h"

#include <openssl/hmac.h>

#include <string>

#include "base/check.h"
#include "base/error.h"

namespace ramvol {

Result<void> check_hmac_support() {
  Key digest{};
  auto* bytes = reinterpret_cast<unsigned char*>(digest.data());
  if (HMAC(EVP_sha256(), bytes, static_cast<int>(digest.size()), bytes, 0, bytes, nullptr) ==
      nullptr) {
    return make_error(ErrorCode::kSystem,
                      "OpenSSL provides no HMAC with SHA-256; activate the default provider in "
                      "openssl.cnf, or in the file that OPENSSL_CONF names");
  }
  return {};
}

Key compute_hmac(const Key& key, std::string_view label, std::initializer_list<Bytes> parts) {
  std::string message(label);
  message.push_back('\0');
  for (const Bytes part : parts) {
    message.append(to_string_view(part));
  }
  Key digest;
  RAMVOL_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                    reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                    reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return digest;
}

KeyId compute_key_id(const Key& secret) {
  return load_record<KeyId>(compute_hmac(secret, "key id", {}));
}

Credential derive_credential(const Key& secret, const Principal& principal) {
  if (principal.has_cluster_secret()) {
    return {principal, secret};
  }
  return {
      principal,
      compute_hmac(secret, principal.claims.is_read_only ? "read-only token" : "read-write token",
                   {get_record_bytes(principal.claims.volume_id)})};
}

LayerKey derive_layer_key(const Key& secret, VolumeId clone_id, VolumeId layer_id) {
  return load_record<LayerKey>(
      compute_hmac(secret, "layer", {get_record_bytes(clone_id), get_record_bytes(layer_id)}));
}

}  // namespace ramvol
