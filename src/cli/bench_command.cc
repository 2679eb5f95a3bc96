#include <csignal>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "bench/benchmark.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace ramvol {
namespace {

struct BenchCommandOptions {
  bench::BenchOptions benchmark;
  std::string size = "4KiB";
  bool lists_volumes = false;
};

std::atomic<bool> is_interrupted = false;

// The first signal leads to the clean-up, and a second one ends the process.
void handle_interrupt(int signal_number) {
  is_interrupted = true;
  std::signal(signal_number, SIG_DFL);
}

Result<void> run_bench(CommandContext& context, const BenchCommandOptions& command_options) {
  bench::BenchOptions options = command_options.benchmark;
  const auto sizes = bench::SizeDistribution::parse_sizes(command_options.size);
  RAMVOL_RETURN_IF_ERROR(sizes);
  options.workload.sizes = *sizes;
  const auto config = load_client_config(context.config_path);
  RAMVOL_RETURN_IF_ERROR(config);

  std::signal(SIGINT, handle_interrupt);
  std::signal(SIGTERM, handle_interrupt);
  const auto result = bench::run_benchmark(
      *config, options, [](const std::string& message) { fmt::print(stderr, "{}\n", message); },
      is_interrupted);
  RAMVOL_RETURN_IF_ERROR(result);

  const auto report = bench::build_json_report(*result, command_options.lists_volumes);
  if (context.is_json) {
    print_json(report);
  } else {
    fmt::print("{}", bench::format_text_report(report));
  }
  const bench::Measurements& measurements = result->measurements;
  if (const auto& violation = measurements.first_violation) {
    fmt::print(stderr, "{}: {}\n", violation->name, violation->message);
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
  add_number("--readers", workload.readers_per_volume,
             "Read attachments per volume; with 0 the writer reads");
  add_number("--zipf", workload.zipf_exponent, "The skew over volumes; 0 is uniform");
  add_number("--threads", workload.thread_count, "Client threads, each with its own connections");
  CLI::Option* rate = command.add_option(
      "--rate", workload.rate, "Open loop: operations per second in all, with Poisson arrivals");
  add_number("--depth", workload.depth, "Closed loop: operations in flight per thread")
      ->excludes(rate);
  add_number("--max-in-flight", workload.max_in_flight,
             "Open loop: the limit per thread, beyond which operations wait")
      ->needs(rate);
  add_duration_option(command, "--warm-up", workload.warm_up, "Load before the measured period");
  add_duration_option(command, "--duration", workload.duration, "The measured period");
  add_duration_option(command, "--series", workload.series_interval,
                      "Add a latency time series with this interval to the JSON");
}

void add_volume_options(CLI::App& command, bench::BenchOptions& options) {
  CLI::Option* overwrite =
      command.add_flag("--overwrite")->description("Confirm that --volume loses its data");
  CLI::Option* existing =
      command.add_option("--volume", options.volume_names, "Use this block volume; repeatable")
          ->needs(overwrite);
  command.add_option("--volumes", options.volume_count, "Volumes to create, and delete at the end")
      ->capture_default_str()
      ->excludes(existing);
  add_size_option(command, "--volume-size", options.volume_size, "The size of each new volume")
      ->excludes(existing);
  command.add_option("--near", options.near_node, "The node for one replica of each new volume")
      ->excludes(existing);
  add_size_option(command, "--working-set", options.working_set,
                  "Use only this much of each volume");
  command.add_flag("--no-prefill", options.skips_prefill, "Do not write the working set first");
  command.add_flag("--no-read-back", options.skips_read_back,
                   "Do not check the working set at the end");
}

}  // namespace

void add_bench_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "bench", "Measure the latency and throughput of block volumes, and check every read",
      run_bench);
  command
      .add_option("--size", options.size, "Bytes per operation, or mix: 4KiB to 1MiB, log-uniform")
      ->capture_default_str();
  add_workload_options(command, options.benchmark.workload);
  add_volume_options(command, options.benchmark);
  command.add_flag("--per-volume", options.lists_volumes,
                   "Add each volume's counts and longest stall to the JSON");
}

}  // namespace ramvol
