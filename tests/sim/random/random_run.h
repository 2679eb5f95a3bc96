// One simulation with a random workload and random faults.
#pragma once

#include <cstdint>

#include "sim/runtime/scheduler.h"

namespace ramvol::sim {

struct RunSummary {
  std::uint64_t fingerprint = 0;
  std::uint64_t operation_count = 0;  // Recorded writes and successful reads.
  Duration simulated_duration{};
};

// Throws Violation if a check fails.
RunSummary run_seed(std::uint64_t seed, TraceLevel trace_level);

}  // namespace ramvol::sim
