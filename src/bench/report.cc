#include "bench/report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/units.h"

namespace ramvol::bench {
namespace {

using Json = nlohmann::ordered_json;

double to_microseconds(Duration duration) { return static_cast<double>(duration.count()) / 1e3; }
double to_milliseconds(Duration duration) { return static_cast<double>(duration.count()) / 1e6; }

Json build_cpu_usage(const BenchResult& result) {
  const auto divide_usage = [&](std::uint64_t count) {
    const double total_us = to_microseconds(result.cpu_usage.client + result.cpu_usage.nodes);
    return count == 0 ? Json() : Json(total_us / static_cast<double>(count));
  };
  const std::uint64_t write_count = result.measurements.writes.operation_count;
  const std::uint64_t read_count = result.measurements.reads.operation_count;
  return {{"client_seconds", to_seconds(result.cpu_usage.client)},
          {"node_seconds", to_seconds(result.cpu_usage.nodes)},
          {"local_node_count", result.local_node_count},
          {"us_per_write", divide_usage(write_count)},
          {"us_per_operation", divide_usage(write_count + read_count)}};
}

void add_counts(Json& report, const std::string& noun,
                const std::map<std::string_view, std::uint64_t>& counts) {
  std::uint64_t total = 0;
  Json by_name = Json::object();
  for (const auto& [name, count] : counts) {
    by_name[std::string(name)] = count;
    total += count;
  }
  report[noun + "_count"] = total;
  report[noun + "s"] = std::move(by_name);
}

void add_longest_stall(Json& report, const BenchResult& result) {
  Duration longest_stall{};
  Json volume_name;
  for (const auto& [volume_index, volume] : result.measurements.volumes) {
    if (volume.longest_stall > longest_stall) {
      longest_stall = volume.longest_stall;
      volume_name = result.volume_names[volume_index];
    }
  }
  report["longest_stall_ms"] = to_milliseconds(longest_stall);
  report["longest_stall_volume"] = std::move(volume_name);
}

Json build_volumes(const BenchResult& result) {
  Json volumes = Json::array();
  for (const auto& [volume_index, volume] : result.measurements.volumes) {
    volumes.push_back({{"name", result.volume_names[volume_index]},
                       {"write_count", volume.write_count},
                       {"read_count", volume.read_count},
                       {"error_count", volume.error_count},
                       {"longest_stall_ms", to_milliseconds(volume.longest_stall)}});
  }
  return volumes;
}

Json build_series(const BenchResult& result) {
  Json series = Json::array();
  Duration start_time{};
  for (const IntervalMeasurements& interval : result.measurements.series) {
    Json object{{"start_seconds", to_seconds(start_time)},
                {"count", interval.latencies.get_count()},
                {"error_count", interval.error_count}};
    add_quantiles(object, interval.latencies);
    series.push_back(std::move(object));
    start_time += result.series_interval;
  }
  return series;
}

std::string format_operations(std::string_view label, const Json& operations) {
  if (operations["count"] == 0) {
    return {};
  }
  return fmt::format("{:<15}{:.0f}/s, {}/s; p50 {}, p99 {}, p99.9 {}, max {}\n", label,
                     operations["per_second"].get<double>(),
                     format_size(operations["bytes_per_second"].get<std::uint64_t>()),
                     format_latency(operations["p50_us"]), format_latency(operations["p99_us"]),
                     format_latency(operations["p999_us"]), format_latency(operations["max_us"]));
}

std::string format_counts(const Json& counts) {
  std::vector<std::string> parts;
  for (const auto& item : counts.items()) {
    parts.push_back(fmt::format("{} {}", item.value().get<std::uint64_t>(), item.key()));
  }
  return parts.empty() ? "none" : fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace

void add_quantiles(Json& object, const LatencyHistogram& latencies) {
  object["p50_us"] = to_microseconds(latencies.get_quantile(0.5));
  object["p99_us"] = to_microseconds(latencies.get_quantile(0.99));
  object["p999_us"] = to_microseconds(latencies.get_quantile(0.999));
  object["max_us"] = to_microseconds(latencies.get_quantile(1));
}

Json build_operations(const OperationMeasurements& operations, Duration duration) {
  Json object{
      {"count", operations.operation_count},
      {"per_second", static_cast<double>(operations.operation_count) / to_seconds(duration)},
      {"bytes_per_second", static_cast<double>(operations.byte_count) / to_seconds(duration)}};
  add_quantiles(object, operations.latencies);
  return object;
}

std::string format_latency(double microseconds) {
  return microseconds < 1000 ? fmt::format("{:.1f} us", microseconds)
                             : fmt::format("{:.2f} ms", microseconds / 1000);
}

Json build_json_report(const BenchResult& result, bool lists_volumes) {
  const Measurements& measurements = result.measurements;
  Json report{{"start_unix_seconds", to_seconds(result.start_time.time_since_epoch())},
              {"duration_seconds", to_seconds(result.duration)},
              {"writes", build_operations(measurements.writes, result.duration)},
              {"reads", build_operations(measurements.reads, result.duration)},
              {"unsent_count", measurements.unsent_count},
              {"cpu", build_cpu_usage(result)},
              {"checked_bytes", measurements.checked_byte_count}};
  add_longest_stall(report, result);
  add_counts(report, "error", measurements.error_counts);
  add_counts(report, "violation", measurements.violation_counts);
  if (lists_volumes) {
    report["volumes"] = build_volumes(result);
  }
  if (result.series_interval > 0s) {
    report["series"] = build_series(result);
  }
  return report;
}

std::string format_text_report(const Json& report) {
  std::string text =
      format_operations("Writes", report["writes"]) + format_operations("Reads", report["reads"]);
  const auto add_line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:<15}{}\n", label, value);
  };
  if (report["unsent_count"] != 0) {
    add_line("Unsent", fmt::format("{} operations; the load fell behind --rate",
                                   report["unsent_count"].get<std::uint64_t>()));
  }
  add_line("Longest stall", format_latency(report["longest_stall_ms"].get<double>() * 1e3));
  if (const Json& cpu = report["cpu"]; !cpu["us_per_operation"].is_null()) {
    add_line("CPU", fmt::format("{} per operation, over the client and {} local nodes",
                                format_latency(cpu["us_per_operation"]),
                                cpu["local_node_count"].get<std::size_t>()));
  }
  add_line("Errors", format_counts(report["errors"]));
  add_line("Wrong reads", fmt::format("{}, in {} checked", format_counts(report["violations"]),
                                      format_size(report["checked_bytes"].get<std::uint64_t>())));
  return text;
}

}  // namespace ramvol::bench
