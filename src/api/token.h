// A token grants access to one volume. It carries the volume's route, so its holder can attach
// without the root group.
#pragma once

#include <string>
#include <string_view>

#include "auth/credential.h"
#include "wire/volume_route.h"

namespace ramvol {

struct Token {
  Credential credential;
  VolumeRoute route;
};

// Returns one line of URL-safe text. With `verifies_nodes`, a client refuses daemons before 0.3.0.
std::string encode_token(const Key& secret, const VolumeRoute& route, bool is_read_only,
                         bool verifies_nodes = true);

// Detects a truncated or mistyped token. Only a node can tell whether the key is valid.
Result<Token> decode_token(std::string_view text);

}  // namespace ramvol
