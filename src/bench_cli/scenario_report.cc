#include "bench_cli/scenario_report.h"

#include <fmt/format.h>

#include "base/units.h"
#include "bench/report.h"

namespace ramvol {
namespace {

std::string format_rate(const Json& rate) { return fmt::format("{:.0f}", rate.get<double>()); }

std::string format_quantile(const Json& operations, const char* field) {
  return operations.at("count") == 0 ? "" : bench::format_latency(operations.at(field));
}

TableRow describe_phase(const Json& phase, const std::string& volume_set) {
  const Json& totals = phase.at(volume_set);
  const Json& writes = totals.at("writes");
  TableRow row = {phase.at("name"),
                  fmt::format("{:.1f}", phase.at("duration_seconds").get<double>()),
                  volume_set,
                  format_rate(writes.at("per_second")),
                  format_quantile(writes, "p50_us"),
                  format_quantile(writes, "p99_us"),
                  format_rate(totals.at("reads").at("per_second")),
                  format_quantile(totals.at("reads"), "p99_us"),
                  bench::format_latency(totals.at("longest_stall_ms").get<double>() * 1e3),
                  totals.at("error_count").dump()};
  if (volume_set == "fleet") {
    row.push_back(format_rate(phase.at("offered_writes_per_second")));
    row.push_back(format_rate(phase.at("jobs").at("per_second")));
    row.push_back(format_quantile(phase.at("jobs"), "p99_us"));
  }
  return row;
}

void print_phases(const Json& result) {
  std::vector<TableRow> rows = {{"PHASE", "SECONDS", "VOLUMES", "WRITES/S", "P50", "P99", "READS/S",
                                 "P99", "STALL", "ERRORS", "OFFERED", "JOBS/S", "START P99"}};
  for (const Json& phase : result.at("phases")) {
    rows.push_back(describe_phase(phase, "fleet"));
    if (!result.at("fault_nodes").empty()) {
      rows.push_back(describe_phase(phase, "affected"));
    }
  }
  print_table(rows);
}

void print_volume_sets(const Json& volumes) {
  std::vector<TableRow> rows = {
      {"VOLUMES", "COUNT", "ERRORS", "EXPIRIES", "ELECTIONS", "REBUILDS"}};
  for (const auto& item : volumes.items()) {
    rows.push_back({item.key()});
    for (const char* field :
         {"volume_count", "error_count", "expiry_count", "election_count", "rebuild_count"}) {
      rows.back().push_back(item.value().at(field).dump());
    }
  }
  print_table(rows);
}

void print_figures(const Json& result) {
  std::vector<TableRow> rows;
  for (const char* section : {"counts", "details"}) {
    for (const auto& item : result.at(section).items()) {
      const double value = item.value();
      rows.push_back({item.key(), item.key().find("bytes") != std::string::npos
                                      ? format_size(static_cast<std::uint64_t>(value))
                                  : item.value().is_number_float() ? fmt::format("{:.2f}", value)
                                                                   : item.value().dump()});
    }
  }
  print_table(rows);
}

}  // namespace

void print_scenario_report(const Json& result) {
  print_phases(result);
  print_line("");
  print_volume_sets(result.at("volumes"));
  print_line("");
  print_figures(result);
  print_line("");
  for (const std::string message : result.at("first_errors")) {
    print_line("First error: " + message);
  }
  print_line(result.at("passed").get<bool>() ? "Passed" : "Failed");
}

}  // namespace ramvol
