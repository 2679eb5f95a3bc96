#include <nlohmann/json.hpp>

#include "base/error.h"
#include "bench_cli/bench_options.h"
#include "bench_cli/commands.h"
#include "cli/output.h"

namespace ramvol {
namespace {

struct BenchCommandOptions {
  bench::BenchOptions benchmark;
  bool lists_volumes = false;
};

Result<void> run_bench(CommandContext& context, const BenchCommandOptions& command_options) {
  const auto config = load_client_config(context.config_path);
  RAMVOL_RETURN_IF_ERROR(config);

  const auto result =
      bench::run_benchmark(*config, command_options.benchmark, print_message, watch_interrupts());
  RAMVOL_RETURN_IF_ERROR(result);

  const auto report = bench::build_json_report(*result, command_options.lists_volumes);
  if (context.is_json) {
    print_json(report);
  } else {
    fmt::print("{}", bench::format_text_report(report));
  }
  const bench::Measurements& measurements = result->measurements;
  if (const auto& violation = measurements.first_violation) {
    print_message(fmt::format("{}: {}", violation->name, violation->message));
    context.exit_code = EXIT_FAILURE;
    return {};
  }
  return measurements.first_error ? tl::unexpected(*measurements.first_error) : Result<void>();
}

void add_workload_options(CLI::App& command, bench::Workload& workload) {
  const auto add_number = [&](const std::string& name, auto& target, const std::string& help) {
    return command.add_option(name, target, help)->capture_default_str();
  };
  add_number("--read-ratio", workload.read_ratio, "The fraction of operations that are reads");
  CLI::Option* rate = command.add_option(
      "--rate", workload.rate, "Open loop: operations per second in all, with Poisson arrivals");
  add_number("--depth", workload.depth, "Closed loop: operations in flight per thread")
      ->excludes(rate);
  command.get_option("--max-in-flight")->needs(rate);
  add_duration_option(command, "--warm-up", workload.warm_up, "Load before the measured period");
  add_duration_option(command, "--duration", workload.duration, "The measured period");
  add_duration_option(command, "--series", workload.series_interval,
                      "Add a latency time series with this interval to the JSON");
}

void add_volume_options(CLI::App& command, bench::BenchOptions& options) {
  CLI::Option* overwrite =
      command.add_flag("--overwrite")->description("Confirm that --volume loses its data");
  command.add_option("--volume", options.volume_names, "Use this block volume; repeatable")
      ->needs(overwrite)
      ->excludes("--volumes", "--volume-size", "--near");
}

}  // namespace

void add_bench_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "bench", "Measure the latency and throughput of block volumes, and check every read",
      run_bench);
  add_load_options(command, options.benchmark);
  add_workload_options(command, options.benchmark.workload);
  add_volume_options(command, options.benchmark);
  command.add_flag("--per-volume", options.lists_volumes,
                   "Add each volume's counts and longest stall to the JSON");
}

}  // namespace ramvol
