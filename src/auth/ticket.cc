#include "auth/ticket.h"

#include <absl/container/flat_hash_map.h>
#include <openssl/evp.h>

#include <memory>

#include "auth/node_proof.h"
#include "base/check.h"

namespace ramvol {
namespace {

// Followed by the encoded claims, encrypted with AES-256-GCM.
struct TicketHeader {
  KeyId key_id{};
  // An HMAC of the claims, so only equal claims share a nonce. The cipher uses its first 12 bytes,
  // and authenticates all of them and key_id.
  std::array<unsigned char, 16> nonce{};
  std::array<unsigned char, 16> tag{};
};

// Followed by the encoded claims and the ticket.
struct CredentialHeader {
  Key key{};
  NodeKeyDigest node_key_digest;
  std::uint64_t claims_bytes = 0;
};

static_assert(sizeof(TicketHeader) + kMaxClaimsBytes <= kMaxTicketBytes);

enum class Direction : std::uint8_t { kDecrypt = 0, kEncrypt = 1 };

// Transforms `text` in place. Encryption sets header.tag, and decryption fails unless it matches.
bool apply_cipher(Direction direction, const TokenKey& token_key, TicketHeader& header,
                  std::string& text) {
  const Key key = compute_hmac(token_key.key, "ticket cipher", {});
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  auto* data = reinterpret_cast<unsigned char*>(text.data());
  const auto transfer_tag = [&](int command) {
    return EVP_CIPHER_CTX_ctrl(context.get(), command, sizeof(header.tag), header.tag.data()) == 1;
  };
  int length = 0;
  return context != nullptr &&
         EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr,
                           reinterpret_cast<const unsigned char*>(key.data()), header.nonce.data(),
                           get_value(direction)) == 1 &&
         EVP_CipherUpdate(context.get(), nullptr, &length,
                          reinterpret_cast<const unsigned char*>(&header),
                          offsetof(TicketHeader, tag)) == 1 &&
         EVP_CipherUpdate(context.get(), data, &length, data, static_cast<int>(text.size())) == 1 &&
         (direction == Direction::kEncrypt || transfer_tag(EVP_CTRL_AEAD_SET_TAG)) &&
         EVP_CipherFinal_ex(context.get(), data, &length) == 1 &&
         (direction == Direction::kDecrypt || transfer_tag(EVP_CTRL_AEAD_GET_TAG));
}

// Every request of a tenant's token has a key to check, so the results are cached.
auto make_volume_key_function(const TokenKey& token_key, TokenId token_id) {
  constexpr std::size_t kMaxCachedKeyCount = 128;
  using KeyCache = absl::flat_hash_map<std::pair<VolumeId, VolumeAccess>, VolumeKey>;
  return [key = token_key.key, token_id, cache = std::make_shared<KeyCache>()](
             VolumeId volume_id, VolumeAccess access) {
    if (cache->size() > kMaxCachedKeyCount) {
      cache->clear();
    }
    const auto [entry, is_new] = cache->try_emplace({volume_id, access});
    if (is_new) {
      entry->second = load_record<VolumeKey>(compute_hmac(
          key, "volume key",
          {get_record_bytes(token_id), get_record_bytes(volume_id), get_record_bytes(access)}));
    }
    return entry->second;
  };
}

Credential make_credential(const TokenKey& token_key, Claims claims, std::string_view ticket) {
  const TokenId token_id = claims.token_id;
  return {{std::move(claims), std::string(ticket), make_volume_key_function(token_key, token_id)},
          compute_hmac(token_key.key, "ticket holder", {to_bytes(ticket)})};
}

}  // namespace

Credential issue_credential(const TokenKey& token_key, const Claims& claims) {
  RAMVOL_CHECK(claims.key_id == token_key.key_id, "key_id={}", claims.key_id);
  std::string text = encode_claims(claims);
  TicketHeader header{token_key.key_id, load_record<decltype(header.nonce)>(compute_hmac(
                                            token_key.key, "ticket nonce", {to_bytes(text)}))};
  RAMVOL_CHECK(apply_cipher(Direction::kEncrypt, token_key, header, text));
  text.insert(0, to_string_view(get_record_bytes(header)));
  Credential credential = make_credential(token_key, claims, text);
  credential.node_key_digest = net::derive_node_key_digest(token_key.key);
  return credential;
}

std::optional<Credential> open_ticket(const TokenKey& token_key, std::string_view ticket) {
  Bytes input = to_bytes(ticket);
  auto header = consume_record<TicketHeader>(input);
  if (!header || header->key_id != token_key.key_id || ticket.size() > kMaxTicketBytes) {
    return std::nullopt;
  }
  std::string text(to_string_view(input));
  std::optional<Claims> claims = apply_cipher(Direction::kDecrypt, token_key, *header, text)
                                     ? decode_claims(to_bytes(text))
                                     : std::nullopt;
  if (!claims) {
    return std::nullopt;
  }
  return make_credential(token_key, std::move(*claims), ticket);
}

std::string encode_credential(const Credential& credential) {
  const std::string claims = encode_claims(credential.principal.claims);
  const CredentialHeader header{
      credential.key, credential.node_key_digest.value_or(NodeKeyDigest{}), claims.size()};
  return std::string(to_string_view(get_record_bytes(header))) + claims +
         credential.principal.ticket;
}

std::optional<Credential> decode_credential(Bytes input) {
  const auto header = consume_record<CredentialHeader>(input);
  if (!header || header->claims_bytes >= input.size() ||
      input.size() - header->claims_bytes > kMaxTicketBytes) {
    return std::nullopt;
  }
  std::optional<Claims> claims = decode_claims(input.first(header->claims_bytes));
  if (!claims) {
    return std::nullopt;
  }
  return Credential{
      {std::move(*claims), std::string(to_string_view(input.subspan(header->claims_bytes)))},
      header->key,
      header->node_key_digest};
}

}  // namespace ramvol
