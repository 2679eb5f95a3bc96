// The scenarios that a simulated fleet runs.
#pragma once

#include <string>
#include <vector>

#include "sim/fleet/fleet.h"

namespace ramvol::sim {

std::vector<std::string> list_fleet_scenarios();

// Runs one of list_fleet_scenarios() on a new fleet. A Violation becomes a failure in the report.
FleetReport run_fleet_scenario(const std::string& name, FleetOptions options);

}  // namespace ramvol::sim
