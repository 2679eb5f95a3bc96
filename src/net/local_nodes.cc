#include "net/local_nodes.h"

#include <algorithm>
#include <set>

#include "base/loopback.h"
#include "net/socket.h"

namespace ramvol::net {

std::vector<Address> list_local_nodes(std::span<const Address> seed_addresses) {
  // A configuration may list every node of a cluster whose machines run many nodes each.
  constexpr std::size_t kMaxPortCount = 8;
  const std::vector<Address> interfaces = list_interface_addresses();
  std::vector<Address> node_addresses;
  std::set<std::uint16_t> ports;
  for (const Address& seed : seed_addresses) {
    if (is_loopback(seed) ||
        std::ranges::find(interfaces, seed.ip, &Address::ip) != interfaces.end()) {
      node_addresses.push_back(seed);
    }
    if (ports.size() < kMaxPortCount) {
      ports.insert(seed.port);
    }
  }
  if (!node_addresses.empty()) {
    return node_addresses;
  }
  for (Address address : interfaces) {
    for (const std::uint16_t port : ports) {
      address.port = port;
      if (connect_socket(to_unix_socket_address(address), /*is_peer_local=*/true)) {
        node_addresses.push_back(address);
      }
    }
  }
  return node_addresses;
}

}  // namespace ramvol::net
