// Finds the nodes that run on this machine. A client's configuration names only a few seeds, and
// its own node is usually none of them.
#pragma once

#include <span>
#include <vector>

#include "base/address.h"

namespace ramvol::net {

// Returns the seeds that belong to this machine. Without any, returns each combination of an
// interface address and a seed's port on whose Unix socket a node listens. Such a node may belong
// to another cluster. Sends no packet, and does not block.
std::vector<Address> list_local_nodes(std::span<const Address> seed_addresses);

}  // namespace ramvol::net
