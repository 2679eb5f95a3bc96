// What an anchor tells each daemon that it starts.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"

namespace ramvol {

// The outcome of the latest request to run another daemon binary. Every request ends with a new
// generation, whose NodeInfo holds the outcome. A success turns into a failure if the new binary
// crashes within seconds of becoming ready.
struct UpgradeOutcome {
  std::uint64_t upgrade_id = 0;  // As given in the request. 0 if there was none yet.
  std::string failure;           // Why the anchor rolled back. Empty on success.
};

struct NodeInfo {
  // Constant for the life of the anchor.
  std::string name;
  std::string failure_domain;
  Address address;                      // The address at which other nodes reach this one.
  std::vector<Address> seed_addresses;  // Members of the cluster to join. May be empty.
  Incarnation incarnation;
  std::uint32_t anchor_pid = 0;

  std::uint64_t generation = 0;  // 1 for the first daemon. Increases with every start.
  std::uint32_t daemon_pid = 0;
  std::string daemon_path;  // The path at which the anchor opened the running binary.
  UpgradeOutcome last_upgrade;
};

}  // namespace ramvol
