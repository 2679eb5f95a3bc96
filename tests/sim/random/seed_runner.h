// Runs many seeds in worker processes, so that a failed RAMVOL_CHECK ends only one seed.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "sim/runtime/scheduler.h"

namespace ramvol::sim {

struct RunnerOptions {
  std::size_t job_count = 1;
  std::size_t max_failure_count = 20;  // No further seed starts after this many failures.
  TraceLevel trace_level = TraceLevel::kNone;
};

struct RunnerReport {
  std::uint64_t pass_count = 0;
  std::uint64_t failure_count = 0;
  std::uint64_t operation_count = 0;
  Duration simulated_duration{};
  std::uint64_t fingerprint = 0;  // Of the passed seeds, independent of their order.
  std::map<std::string, std::uint64_t> branch_seed_counts;  // The seeds that reached each branch.
};

// Prints one line "FAILED seed=N: ..." for each failure as it occurs.
RunnerReport run_seeds(std::span<const std::uint64_t> seeds, const RunnerOptions& options);

}  // namespace ramvol::sim
