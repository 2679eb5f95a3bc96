// What `ramvol bench` and `ramvol scenario` share.
#pragma once

#include <atomic>

#include "bench/benchmark.h"
#include "cli/command_line.h"

namespace ramvol {

// Adds the options that describe the operations and the new volumes.
void add_load_options(CLI::App& command, bench::BenchOptions& options);

// Returns a flag that the first SIGINT or SIGTERM sets. A second one ends the process.
const std::atomic<bool>& watch_interrupts();

}  // namespace ramvol
