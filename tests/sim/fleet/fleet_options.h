// The size of a simulated fleet. The defaults are the design target.
#pragma once

#include <cstdint>

#include "control/control_tuning.h"

namespace ramvol::sim {

struct FleetOptions {
  std::uint64_t seed = 1;
  std::size_t node_count = 1000;
  std::size_t rack_count = 25;
  std::size_t volume_count = 40'000;
  std::uint64_t volume_bytes = 2'000'000'000;
  std::uint64_t hot_volume_bytes = 1'000'000'000;  // Of the scenario hot-volume.
  double fill_share = 0.85;            // Of each segment. It determines the segments' size.
  double link_bytes_per_second = 1e9;  // Of each node, in each direction.
  Duration link_fault_duration = 60s;  // Of a cap or a cut.
  Duration max_operation_duration = 10s;
  ControlTuning control_tuning;
  bool prints_progress = false;            // The simulated time, on standard error.
  std::size_t max_set_up_retry_count = 0;  // Of a batch of creations in which one gets no_space.
};

}  // namespace ramvol::sim
