// The seeds of a client or an anchor. One that answers is enough, so a name that no longer resolves
// must not fail the others, and a name with several addresses stands for all of them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"

namespace ramvol {

struct Seed {
  std::string text;
  std::vector<Address> addresses;
  std::optional<Error> error;  // Why it has none.
};

// Fails only if `text` is not HOST:PORT with a port above 0. May block.
Result<Seed> resolve_seed(std::string_view text);

// Returns the first address of each seed, then the second of each, and so on. Fails if there are
// seeds, but none has an address.
Result<std::vector<Address>> list_seed_addresses(const std::vector<Seed>& seeds);

}  // namespace ramvol
