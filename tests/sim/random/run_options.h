// Everything that a seed decides before its run starts.
#pragma once

#include <cstdint>
#include <string>

#include "sim/cluster/simulated_cluster.h"

namespace ramvol::sim {

enum class FaultProfile : std::uint8_t {
  // Only daemon crashes with a prompt restart. No operation may fail and no term may change.
  kWarmRestart,
  // Every fault, but never the loss of a majority of any group.
  kMinorityLoss,
  // Also the loss of a majority. Such a volume need not make progress, but must stay correct. A
  // lost root group is recovered.
  kMajorityLoss,
  // Only a lasting partition of one pair of hosts at a time. No operation may fail or take over 3
  // s,
  // no term may change, and every follower must catch up during the partition.
  kBrokenPath,
};

struct RunOptions {
  ClusterOptions cluster;
  FaultProfile fault_profile = FaultProfile::kMinorityLoss;
  std::size_t round_count = 1;  // A round is a period of faults, then a check of progress.
  Duration fault_period{};
  Duration mean_fault_interval{};
  // Scales think times and the usual duration of faults. A small value makes them overlap with
  // writes, copy passes and elections far more often.
  double time_scale = 1;
  std::size_t client_count = 1;
  std::size_t volume_count = 1;
  // Full volumes take the whole capacity of the segments, and large batches fill their log pools.
  bool is_heavy = false;
  // Bits flip in the segment of node 0. No other node loses its anchor, as that would be a second
  // loss in the same group.
  bool has_faulty_memory = false;
  // A cluster below kMaxFeatureLevel is finalized at random times within this period. Zero: never.
  Duration finalization_period{};
  bool has_caches = false;  // See CacheWorkload.

  // Returns whether every operation must succeed, and every group stay in its first term.
  [[nodiscard]] bool forbids_errors() const {
    return fault_profile == FaultProfile::kWarmRestart ||
           fault_profile == FaultProfile::kBrokenPath;
  }

  [[nodiscard]] Duration scale_duration(Duration duration) const {
    return std::chrono::duration_cast<Duration>(duration * time_scale);
  }
};

RunOptions draw_run_options(std::uint64_t seed);

std::string format_run_options(const RunOptions& options);

}  // namespace ramvol::sim
