// Divides the samples of a run by phase and by interval, for the fleet and the affected volumes.
// This happens after the run, because a fault from outside is located only after it has begun.
#pragma once

#include "scenario/run_record.h"

namespace ramvol::scenario {

inline constexpr Duration kSeriesInterval = 500ms;

// Returns the fields "phases" and "series".
Json summarize_latencies(const RunRecord& record);

}  // namespace ramvol::scenario
