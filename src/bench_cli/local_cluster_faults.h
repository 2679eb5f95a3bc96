// Pauses and kills the processes of a local cluster, for `ramvol scenario`.
#pragma once

#include <filesystem>

#include "scenario/scenario.h"

namespace ramvol {

// Fails unless `path` is the directory of a local cluster. The injector signals only an anchor that
// holds the pid file of its node there, or that anchor's daemon.
Result<scenario::FaultInjector> create_local_fault_injector(const std::filesystem::path& path);

}  // namespace ramvol
