// The keys with which a node authenticates connections. See docs/design/credentials.md.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "base/ids.h"

namespace ramvol {

using Key = std::array<std::byte, 32>;

// The root generates it, so tokens neither follow from the cluster secret nor end with it.
struct TokenKey {
  KeyId key_id{};
  Key key{};

  bool operator==(const TokenKey&) const = default;
};

struct KeyRing {
  // Empty until the first rotation has ended. The node then uses the secret of its anchor.
  std::optional<Key> secret;
  std::optional<Key> next_secret;  // Accepted beside `secret` during a rotation.
  bool uses_next_secret = false;   // For the connections that the node opens.
  std::optional<TokenKey> token_key;

  bool operator==(const KeyRing&) const = default;
};

}  // namespace ramvol
