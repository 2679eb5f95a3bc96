#include "base/seed_addresses.h"

#include <algorithm>

#include "base/error.h"

namespace ramvol {

Result<Seed> resolve_seed(std::string_view text) {
  const Result<HostAndPort> parts = split_address(text);
  RAMVOL_RETURN_IF_ERROR(parts);
  if (parts->port == 0) {
    return make_error(ErrorCode::kInvalidArgument, "address=\"{}\" has port=0", text);
  }
  const Result<std::vector<Address>> addresses = resolve_addresses(text);
  return addresses ? Seed{std::string(text), *addresses}
                   : Seed{.text = std::string(text), .error = addresses.error()};
}

Result<std::vector<Address>> list_seed_addresses(const std::vector<Seed>& seeds) {
  std::vector<Address> addresses;
  for (std::size_t index = 0;
       std::ranges::any_of(seeds, [&](const Seed& seed) { return index < seed.addresses.size(); });
       ++index) {
    for (const Seed& seed : seeds) {
      if (index < seed.addresses.size()) {
        addresses.push_back(seed.addresses[index]);
      }
    }
  }
  if (addresses.empty() && !seeds.empty()) {
    // A later attempt can succeed if any of the failures is temporary.
    return tl::unexpected(*std::ranges::min(seeds, {}, [](const Seed& seed) {
                             return seed.error->code != ErrorCode::kSystem;
                           }).error);
  }
  return addresses;
}

}  // namespace ramvol
