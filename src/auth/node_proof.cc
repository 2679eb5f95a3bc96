#include "auth/node_proof.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include <memory>

#include "base/check.h"
#include "base/error.h"

namespace ramvol::net {
namespace {

using SigningKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using SigningContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

const unsigned char* to_characters(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

SigningKey derive_node_key(const Key& secret) {
  const Key seed = compute_hmac(secret, "node key", {});
  SigningKey key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, to_characters(seed.data()),
                                              seed.size()),
                 EVP_PKEY_free);
  RAMVOL_CHECK(key != nullptr);
  return key;
}

Key get_public_key(const SigningKey& key) {
  Key public_key{};
  std::size_t length = public_key.size();
  RAMVOL_CHECK(EVP_PKEY_get_raw_public_key(
                   key.get(), reinterpret_cast<unsigned char*>(public_key.data()), &length) == 1);
  return public_key;
}

NodeKeyDigest compute_key_digest(const Key& public_key) {
  return load_record<NodeKeyDigest>(compute_hmac(public_key, "node key digest", {}));
}

}  // namespace

NodeKeyDigest derive_node_key_digest(const Key& secret) {
  return compute_key_digest(get_public_key(derive_node_key(secret)));
}

NodeProof create_node_proof(const Key& secret, const Key& binding) {
  const SigningKey key = derive_node_key(secret);
  const SigningContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  NodeProof proof{get_public_key(key)};
  std::size_t length = proof.signature.size();
  RAMVOL_CHECK(context != nullptr &&
               EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
               EVP_DigestSign(context.get(),
                              reinterpret_cast<unsigned char*>(proof.signature.data()), &length,
                              to_characters(binding.data()), binding.size()) == 1);
  return proof;
}

Result<void> verify_node_proof(const NodeProof& proof, const NodeKeyDigest& digest,
                               const Key& binding) {
  const SigningKey key(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, to_characters(proof.public_key.data()),
                                  proof.public_key.size()),
      EVP_PKEY_free);
  const SigningContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (compute_key_digest(proof.public_key) == digest && key != nullptr && context != nullptr &&
      EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
      EVP_DigestVerify(context.get(), to_characters(proof.signature.data()), proof.signature.size(),
                       to_characters(binding.data()), binding.size()) == 1) {
    return {};
  }
  ERR_clear_error();
  return make_error(ErrorCode::kPermissionDenied,
                    "the peer knows the token, but is no node of its cluster");
}

}  // namespace ramvol::net
