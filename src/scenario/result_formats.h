// Works on the JSON results of scenarios. Each function throws nlohmann::json::exception if a field
// is missing or has the wrong type.
#pragma once

#include "scenario/scenario.h"

namespace ramvol::scenario {

// Adds `part`, the result of another client in the same run, to `total`. The quantiles of a phase
// stay exact. Those of the series become the highest of any client, which is an upper bound.
// Fails if `total` already includes a client of `part`, or started at another time.
Result<void> merge_result(Json& total, const Json& part);

// Returns a self-contained SVG image of the latency over time.
std::string draw_latency_plot(const Json& result);

}  // namespace ramvol::scenario
