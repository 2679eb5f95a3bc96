#include "bench_cli/bench_options.h"

#include <cstdio>

#include "base/signals.h"

namespace ramvol {
namespace {

std::atomic<bool> is_interrupted = false;

void handle_interrupt(int signal_number) {
  is_interrupted = true;
  if (signal_number == SIGINT) {  // `timeout` repeats SIGTERM, and a closing terminal SIGHUP.
    std::signal(SIGINT, SIG_DFL);
  }
}

}  // namespace

void add_load_options(CLI::App& command, bench::BenchOptions& options) {
  bench::Workload& workload = options.workload;
  const auto store_sizes = [&workload](const std::string& text) {
    const auto sizes = bench::SizeDistribution::parse_sizes(text);
    if (!sizes) {
      throw CLI::ValidationError(sizes.error().message);
    }
    workload.sizes = *sizes;
  };
  command
      .add_option_function<std::string>("--size", store_sizes,
                                        "Bytes per operation, or mix: 4KiB to 1MiB, log-uniform")
      ->default_str("4KiB");
  const auto add_number = [&](const std::string& name, auto& target, const std::string& help) {
    command.add_option(name, target, help)->capture_default_str();
  };
  add_number("--volumes", options.volume_count, "Volumes to create, and delete at the end");
  add_size_option(command, "--volume-size", options.volume_size, "The size of each new volume");
  add_size_option(command, "--working-set", options.working_set,
                  "Use only this much of each volume");
  command.add_option("--near", options.near_nodes, "Nodes that lead the new volumes, in turn")
      ->delimiter(',');
  add_number("--readers", workload.readers_per_volume,
             "Read attachments per volume; with 0 the writer reads");
  add_number("--hot-readers", workload.hot_reader_count,
             "Read attachments of the busiest volume; with 0 the same as --readers");
  add_number("--zipf", workload.zipf_exponent, "The skew over volumes; 0 is uniform");
  add_number("--threads", workload.thread_count, "Client threads, each with its own connections");
  add_number("--max-in-flight", workload.max_in_flight,
             "Open loop: the limit per thread, beyond which operations wait");
  command.add_flag("--no-prefill", options.skips_prefill, "Do not write the working set first");
  command.add_flag("--no-read-back", options.skips_read_back,
                   "Do not check the working set at the end");
}

void print_message(const std::string& message) { std::fputs((message + "\n").c_str(), stderr); }

const std::atomic<bool>& watch_interrupts() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    if (signal_number != SIGHUP || !is_signal_ignored(SIGHUP)) {
      std::signal(signal_number, handle_interrupt);
    }
  }
  return is_interrupted;
}

}  // namespace ramvol
