// One whole run of `ramvol bench`: set-up, prefill, warm-up, measurement, read-back and clean-up.
#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <vector>

#include "api/client_config.h"
#include "bench/report.h"
#include "bench/worker.h"
#include "bench/workload.h"

namespace ramvol::bench {

// Starts the name of each volume that a benchmark creates.
inline constexpr std::string_view kVolumeNamePrefix = "bench-";
inline constexpr Duration kVolumeTtl =
    15min;  // Reclaims the volumes of a benchmark that was killed.

// Steers a benchmark, from the thread that called run_benchmark().
class LoadSupervisor {
 public:
  virtual ~LoadSupervisor() = default;

  // Runs once the volumes exist, and before they are attached.
  virtual Result<void> prepare_load(const std::vector<std::string>& volume_names) = 0;

  // Runs beside the load, which began at `start_time` and ends when this returns.
  virtual void supervise_load(LoadControl& control, Time start_time) = 0;
};

struct BenchOptions {
  Workload workload;
  // Existing block volumes to overwrite. If empty, volume_count volumes are created and deleted.
  std::vector<std::string> volume_names;
  std::uint32_t volume_count = 1;
  std::uint64_t volume_size = 64 * kMiB;
  std::vector<std::string> near_nodes;  // They get the first leaders of the new volumes, in turn.
  std::uint64_t working_set = 0;  // The bytes in use at the start of each volume. 0: all of it.
  bool skips_prefill = false;
  bool skips_read_back = false;
  LoadSupervisor* supervisor = nullptr;
};

using ProgressHandler = std::function<void(const std::string& message)>;

// Fails if the load could not start. Later errors are in the result. Setting `is_interrupted`, from
// any thread or a signal handler, skips to the clean-up and makes the run fail.
Result<BenchResult> run_benchmark(const ClientConfig& config, const BenchOptions& options,
                                  const ProgressHandler& report_progress,
                                  const std::atomic<bool>& is_interrupted);

}  // namespace ramvol::bench
