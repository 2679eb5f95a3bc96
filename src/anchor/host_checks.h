// The anchor's start-up checks of the settings of the host that risk its memory or slow it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "os/host_settings.h"
#include "ramvol/error.h"

namespace ramvol {

// Fails if the segment could not be filled without the OOM killer ending the node.
Result<void> check_memory_limit(const HostSettings& settings, std::uint64_t segment_bytes);

// Returns one line for each problem, with its consequence and its remedy.
std::vector<std::string> check_host(const HostSettings& settings, std::uint64_t segment_bytes);

}  // namespace ramvol
