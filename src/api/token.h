// The text of a token. It has the holder's credential and some addresses of nodes. The token of a
// volume also carries the volume's route, so its holder can attach without the root group.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "auth/credential.h"
#include "wire/volume_route.h"

namespace ramvol {

inline constexpr std::size_t kMaxTokenSeedCount = 8;

struct Token {
  Credential credential;
  VolumeRoute route;                    // Only with Role::kVolume.
  std::vector<Address> seed_addresses;  // Hints. Only the first kMaxTokenSeedCount are encoded.
};

// Returns one line of URL-safe text. `token` must have a credential that the root has issued.
std::string encode_token(const Token& token);

// Fails with kPermissionDenied for a truncated or mistyped token. Only a node can tell whether the
// credential is valid. A token of release 0.3.0 or earlier has no id or expiry.
Result<Token> decode_token(std::string_view text);

}  // namespace ramvol
