#include "auth/client_credential.h"

#include <utility>

#include "auth/credential_frames.h"
#include "auth/ticket.h"

namespace ramvol {
namespace {

// A node whose clock is further ahead than this does not end the token for the other nodes.
constexpr auto kMaxClockSkew = 5min;

}  // namespace

void ClientCredential::store_interim_credential(const Key& replaced_secret, Bytes body) {
  if (std::optional<Credential> credential = decode_credential(body)) {
    sources_.interim->store_credential(replaced_secret, std::move(*credential));
  }
}

bool ClientCredential::replace_credential(const Key& refused_key) {
  if (refused_key != credential_.key) {
    return true;
  }
  if (const std::optional<Key> secret =
          sources_.load_secret ? sources_.load_secret() : std::nullopt;
      secret && *secret != loaded_secret_) {
    loaded_secret_ = *secret;
    credential_ = {.key = *secret};
    return true;
  }
  if (std::optional<Credential> interim = sources_.interim->load_credential(refused_key)) {
    credential_ = std::move(*interim);
    return true;
  }
  return false;
}

CloseReason ClientCredential::handle_failed_handshake(const Key& refused_key) {
  return replace_credential(refused_key) ? CloseReason::kBroken : CloseReason::kUnauthenticated;
}

CloseReason ClientCredential::handle_denial(const Key& refused_key, Bytes body, WallTime now) {
  const auto denial = consume_record<Denial>(body);
  if (!denial || replace_credential(refused_key)) {
    return CloseReason::kBroken;
  }
  if (denial->cause == DenialCause::kRevoked ||
      (denial->cause == DenialCause::kExpired &&
       now + kMaxClockSkew >= credential_.principal.claims.expiry_time)) {
    error_ = {ErrorCode::kPermissionDenied, std::string(to_string_view(body))};
  }
  return denial->has_handled_frames != 0 ? CloseReason::kBroken : CloseReason::kUnauthenticated;
}

}  // namespace ramvol
