// The text form of a scenario's result.
#pragma once

#include "cli/output.h"

namespace ramvol {

// Throws nlohmann::json::exception if `result` lacks a field.
void print_scenario_report(const Json& result);

}  // namespace ramvol
