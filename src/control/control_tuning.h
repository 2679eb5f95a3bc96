// Timeouts and limits of the control plane. The defaults are the product; tests shorten them. No
// promise about safety depends on any of them.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace ramvol {

struct ControlTuning {
  Duration scan_interval = 200ms;    // A node compares its replicas with its last report.
  Duration heartbeat_interval = 1s;  // From a node to the root leader.
  Duration suspect_timeout = 3s;     // Of silence in either direction of a session.
  Duration dead_timeout = 20s;       // Of silence, before a node's replicas are rebuilt.
  // A new volume is placed elsewhere if one of its nodes reports its replica this much later than
  // another.
  Duration create_timeout = 500ms;

  std::uint32_t cell_size = 33;            // Unless `cluster init` has set one.
  std::uint32_t max_copies_per_node = 16;  // Rebuilds that have one node as their target.
  // Applies while more than 2 nodes, and more than a tenth of all nodes, are silent.
  double mass_silence_rebuilds_per_second = 10;
};

}  // namespace ramvol
