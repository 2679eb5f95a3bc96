// What `ramvol bench` and `ramvol scenario` share.
#pragma once

#include <atomic>

#include "bench/benchmark.h"
#include "cli/command_line.h"

namespace ramvol {

// Adds the options that describe the operations and the new volumes.
void add_load_options(CLI::App& command, bench::BenchOptions& options);

// Prints a line to stderr. Unlike fmt::print, it does not throw if stderr is closed, which would
// skip the clean-up.
void print_message(const std::string& message);

// Returns a flag that SIGINT, SIGTERM, SIGHUP or SIGPIPE sets. A second SIGINT ends the process.
const std::atomic<bool>& watch_interrupts();

}  // namespace ramvol
