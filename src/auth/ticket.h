// A ticket is the claims of a token, encrypted and authenticated with the cluster's TokenKey. Any
// node can open it without the root, and nobody else can read or change it. A ticket alone opens
// no connection: the handshake also proves the holder's key, which derives from the ticket.
#pragma once

#include <optional>
#include <string>

#include "auth/claims_codec.h"
#include "auth/credential.h"

namespace ramvol {

inline constexpr std::size_t kMaxTicketBytes = kMaxClaimsBytes + 64;

// Returns what the holder of a token needs. Equal arguments give an equal result.
// claims.key_id must be that of `token_key`.
Credential issue_credential(const TokenKey& token_key, const Claims& claims);

// Returns the principal of the ticket, and the key that its holder must prove. Returns nothing
// unless the ticket was issued with `token_key`. Does not check its expiry or revocation.
std::optional<Credential> open_ticket(const TokenKey& token_key, std::string_view ticket);

// For a result of issue_credential(). The claims in the encoding are only a hint for the holder.
std::string encode_credential(const Credential& credential);
std::optional<Credential> decode_credential(Bytes input);

}  // namespace ramvol
