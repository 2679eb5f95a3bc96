// The result of a benchmark, as JSON and as text. docs/benchmarks.md describes the fields.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "bench/cpu_usage.h"
#include "bench/measurements.h"

namespace ramvol::bench {

struct BenchResult {
  Measurements measurements;
  Duration duration{};  // Of the measured period.
  Duration series_interval{};
  std::chrono::system_clock::time_point start_time;  // Of the measured period.
  CpuUsage cpu_usage;                                // Within the measured period.
  std::size_t local_node_count = 0;
  std::vector<std::string> volume_names;  // By volume index.
  std::vector<SampleLog> sample_logs;     // By thread. Empty without Workload::keeps_samples.
};

// Sets p50_us, p99_us, p999_us and max_us.
void add_quantiles(nlohmann::ordered_json& object, const LatencyHistogram& latencies);

// Returns the count, the rates over `duration`, and the quantiles.
nlohmann::ordered_json build_operations(const OperationMeasurements& operations, Duration duration);

// Returns "85.0 us" or "1.25 ms".
std::string format_latency(double microseconds);

nlohmann::ordered_json build_json_report(const BenchResult& result, bool lists_volumes);

// `report` is the result of build_json_report().
std::string format_text_report(const nlohmann::ordered_json& report);

}  // namespace ramvol::bench
