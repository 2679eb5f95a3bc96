// ramvol-fleet-sim: runs fault scenarios on a simulated fleet with full-size volumes.
#include <CLI/CLI.hpp>
#include <chrono>
#include <cstdio>

#include "control/limits.h"
#include "sim/fleet/fleet_scenarios.h"

namespace ramvol::sim {
namespace {

void add_fleet_options(CLI::App& app, FleetOptions& options) {
  const CLI::AsSizeValue size_parser(/*kb_is_1000=*/true);
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed, "Decides the placement, the load and the failed nodes");
  app.add_option("--nodes", options.node_count, "Nodes, each with one client")
      ->check(CLI::Range(std::size_t{10}, kMaxNodeCount));
  app.add_option("--racks", options.rack_count, "Failure domains")
      ->check(CLI::Range(kReplicaCount, kMaxNodeCount));
  app.add_option("--volumes", options.volume_count, "Attached volumes")
      ->check(CLI::Range(std::size_t{1}, kMaxVolumeCount));
  app.add_option("--volume-size", options.volume_bytes, "Bytes of each volume, all of them in use")
      ->transform(size_parser)
      ->check(CLI::Range(kMiB, 16 * kGiB));
  app.add_option("--fill", options.fill_share, "Share of each segment that the volumes take")
      ->check(CLI::Range(0.1, 0.89));
  app.add_option("--link-rate", options.link_bytes_per_second,
                 "Bytes per second of each node, in each direction")
      ->transform(size_parser)
      ->check(CLI::PositiveNumber);
  app.add_option("--cell-size", options.control_tuning.cell_size,
                 "Nodes in a cell; the node count or more gives random placement")
      ->check(CLI::Range(kReplicaCount, kMaxNodeCount));
}

// Returns whether the scenario has met its requirements.
bool print_scenario(const std::string& name, const FleetOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  const FleetReport report = run_fleet_scenario(name, options);
  fmt::print("{} {}: nodes={} volumes={} seed={} real_seconds={:.0f}\n",
             report.failures.empty() ? "passed" : "FAILED", name, options.node_count,
             options.volume_count, options.seed,
             to_seconds(std::chrono::steady_clock::now() - start_time));
  for (const auto& [figure_name, value] : report.figures) {
    fmt::print("  {}={:.7g}\n", figure_name, value);
  }
  for (const std::string& failure : report.failures) {
    fmt::print("  failure: {}\n", failure);
  }
  std::fflush(stdout);
  return report.failures.empty();
}

int run_main(int argument_count, char** arguments) {
  CLI::App app("Runs ramvol's root, daemons and clients as a whole fleet, in simulated time.");
  std::vector<std::string> names = list_fleet_scenarios();
  FleetOptions options;
  app.add_option("scenarios", names, "Each runs on a new fleet. Default: all")
      ->check(CLI::IsMember(list_fleet_scenarios()));
  add_fleet_options(app, options);
  app.add_flag("--progress", options.prints_progress, "Show the simulated time on standard error");
  CLI11_PARSE(app, argument_count, arguments);

  bool has_passed = true;
  for (const std::string& name : names) {
    has_passed &= print_scenario(name, options);
  }
  return has_passed ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace ramvol::sim

int main(int argument_count, char** arguments) {
  return ramvol::sim::run_main(argument_count, arguments);
}
