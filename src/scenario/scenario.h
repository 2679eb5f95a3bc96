// The fault and load scenarios of `ramvol scenario`. docs/scenarios.md describes them.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "bench/benchmark.h"
#include "control/control.pb.h"

namespace ramvol::scenario {

using Json = nlohmann::ordered_json;
using Nodes = std::vector<control::NodeSummary>;

enum class FaultAction : std::uint8_t { kPauseDaemon, kResumeDaemon, kKillAnchor };

// Returns once the action has taken effect on all of the nodes.
using FaultInjector = std::function<Result<void>(FaultAction, const Nodes&)>;

// The union of these is affected. If all are empty: the leader of the busiest volume.
struct NodeSelection {
  std::vector<std::string> names;
  std::optional<std::string> failure_domain;
  bool has_root_leader = false;
  double percent = 0;  // Of the nodes that are up, drawn at random and rounded up.
};

// Each scenario reads the common options, and its own.
struct ScenarioOptions {
  // The rate, read ratio and durations of the workload are ignored.
  bench::BenchOptions benchmark{
      .workload = {.hot_reader_count = 256}, .volume_count = 100, .working_set = kMiB};
  bool lists_volumes = false;
  double write_rate = 1000;
  double reads_per_write = 0;
  double job_rate = 0;
  double fill_percent = 0;        // If not 0, replaces the volume count and the working set.
  double start_unix_seconds = 0;  // Of the first phase. 0: after the warm-up.
  Duration warm_up = 2s;
  Duration baseline = 10s;   // The load before a fault.
  Duration recovery = 5s;    // The load after it.
  Duration timeout = 30min;  // Of each wait for the cluster.

  Duration peak_duration = 1min;
  std::vector<double> ramp_write_rates;
  Duration ramp_step = 10s;

  std::string daemon_path;  // Absolute. Empty: another command starts the upgrade.
  Duration upgrade_duration = 1min;

  FaultInjector inject_fault;  // Null: the fault comes from outside.
  NodeSelection selection;
  Duration pause_duration = 12s;
  std::uint32_t paused_writer_count = 8;
  Duration renewal_period{};  // Of each phase that measures the cost of renewals. 0: none.
};

struct ScenarioEnvironment {
  ClientConfig config;
  bench::ProgressHandler print_message;
  // Receives the progress of the current phase. An empty label marks the end of the phase.
  std::function<void(std::uint64_t completed, std::uint64_t total, const std::string& label)>
      show_progress;
  const std::atomic<bool>& is_interrupted;  // Leads to the clean-up, and to an error.
};

// Each fails if the load could not start. Later errors are among the failures of the result.
Result<Json> run_peak(const ScenarioEnvironment& environment, const ScenarioOptions& options);
Result<Json> run_upgrade(const ScenarioEnvironment& environment, const ScenarioOptions& options);
Result<Json> run_pause(const ScenarioEnvironment& environment, const ScenarioOptions& options);
Result<Json> run_anchor_loss(const ScenarioEnvironment& environment,
                             const ScenarioOptions& options);

}  // namespace ramvol::scenario
