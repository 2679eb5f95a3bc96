// The faults of a simulated fleet's network: a capped link (R7) and a cut pair of machines (R9).
// A machine is a node with its client.
#pragma once

#include <functional>

#include "sim/fleet/fleet.h"

namespace ramvol::sim {

// Caps the machine's link to a quarter of its load for FleetOptions::link_fault_duration, and calls
// `run_scenario`, which must last at least that long and finish the scenario.
void run_with_capped_link(Fleet& fleet, SimulatedNode& node,
                          const std::function<void()>& run_scenario);

// The same without another fault. Requires no election and no rebuild.
void run_link_cap(Fleet& fleet, SimulatedNode& node);

// Cuts `node` off from a machine with which it shares a volume, for good.
void run_pair_cut(Fleet& fleet, SimulatedNode& node, bool is_one_way);

}  // namespace ramvol::sim
