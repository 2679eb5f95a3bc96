// ramvol-sim: runs random simulations, each determined by its seed.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <fstream>

#include "sim/random/seed_runner.h"

namespace ramvol::sim {
namespace {

constexpr std::uint64_t kMaxRangeLength = 100'000'000;

// Appends the seeds of "N" or of the inclusive range "A..B".
void append_seeds(const std::string& text, std::vector<std::uint64_t>& seeds) {
  const std::vector<std::string> bounds = absl::StrSplit(text, absl::MaxSplits("..", 1));
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  if (!absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
      last < first || last - first >= kMaxRangeLength) {
    throw CLI::ValidationError(
        fmt::format("\"{}\" is not a seed N or a range A..B of at most {}", text, kMaxRangeLength));
  }
  for (std::uint64_t offset = 0; offset <= last - first; ++offset) {
    seeds.push_back(first + offset);
  }
}

void append_file_seeds(const std::string& path, std::vector<std::uint64_t>& seeds) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    line = line.substr(0, line.find('#'));
    if (line.find_first_not_of(' ') != std::string::npos) {
      append_seeds(line, seeds);
    }
  }
}

void print_report(const RunnerReport& report, Duration real_duration, bool prints_branches) {
  if (prints_branches) {
    fmt::print("{:>8}  rare branch\n", "seeds");
    for (const auto& [name, seed_count] : report.branch_seed_counts) {
      fmt::print("{:>8}  {}\n", seed_count, name);
    }
  }
  fmt::print(
      "passed={} failed={} operations={} simulated_seconds={:.0f} real_seconds={:.1f} "
      "fingerprint={:016x}\n",
      report.pass_count, report.failure_count, report.operation_count,
      to_seconds(report.simulated_duration), to_seconds(real_duration), report.fingerprint);
}

int run_main(int argument_count, char** arguments) {
  CLI::App app("Runs ramvol's daemon and client in a deterministic simulation with faults.");
  std::vector<std::uint64_t> seeds;
  RunnerOptions options;
  int verbosity = 0;
  bool prints_branches = false;
  auto* sources = app.add_option_group("Seeds")->require_option(1, 2);
  sources->add_option("--seed,--seeds", "A seed N, or an inclusive range A..B")
      ->take_all()
      ->each([&](const std::string& text) { append_seeds(text, seeds); });
  sources->add_option("--seed-file", "A file with a seed or a range on each line, and # comments")
      ->check(CLI::ExistingFile)
      ->each([&](const std::string& path) { append_file_seeds(path, seeds); });
  app.add_option("-j,--jobs", options.job_count, "Worker processes")->check(CLI::Range(1, 256));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("-v,--verbose", verbosity, "Trace events; given twice, also every frame");
  app.add_flag("--branches", prints_branches, "Report the rare branches that the seeds reached");
  CLI11_PARSE(app, argument_count, arguments);
  options.trace_level = static_cast<TraceLevel>(std::min(verbosity, 2));

  const auto start_time = std::chrono::steady_clock::now();
  const RunnerReport report = run_seeds(seeds, options);
  print_report(report, std::chrono::steady_clock::now() - start_time, prints_branches);
  return report.pass_count > 0 && report.failure_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace ramvol::sim

int main(int argument_count, char** arguments) {
  return ramvol::sim::run_main(argument_count, arguments);
}
