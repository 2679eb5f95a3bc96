#include "job/mount_report.h"

#include <fmt/format.h>

#include "base/units.h"

namespace ramvol {
namespace {

template <typename T>
Json convert_optional_to_json(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

double round_to_seconds(Duration time) {
  return static_cast<double>(std::chrono::round<std::chrono::microseconds>(time).count()) / 1e6;
}

Json convert_statistics_to_json(const MountStatistics& statistics) {
  return {{"mount_seconds", round_to_seconds(statistics.mount_time)},
          {"stall_seconds", round_to_seconds(statistics.stall_time)},
          {"publish_seconds", round_to_seconds(statistics.publish_time)},
          {"read_bytes", statistics.read_bytes},
          {"written_bytes", statistics.written_bytes}};
}

Json convert_volume_to_json(const MountReport& report) {
  if (report.cache) {
    Json cache = {{"key", report.cache->key},
                  {"restored_key", convert_optional_to_json(report.cache->restored_key)},
                  {"published", report.cache->is_published}};
    return cache;
  }
  if (report.output) {
    return {{"name", report.output->name},
            {"published", convert_optional_to_json(report.output->is_published)}};
  }
  return {{"name", report.route.name},
          {"read_only", report.is_read_only},
          {"created", report.route.is_created}};
}

}  // namespace

std::optional<std::string> describe_stall(const MountReport& report) {
  if (!is_significant_stall(report.statistics.stall_time, report.job_time)) {
    return std::nullopt;
  }
  const std::string subject = report.cache    ? "cache key=" + report.cache->key
                              : report.output ? "output=" + report.output->name
                                              : "volume=" + report.route.name;
  return fmt::format(
      "{} has stalled for {} of the job's {}, because the cluster did not answer; a node was "
      "silent, unreachable or overloaded",
      subject, format_duration(report.statistics.stall_time), format_duration(report.job_time));
}

Json convert_to_json(const MountReport& report) {
  Json json = convert_volume_to_json(report);
  json["directory"] = report.directory;
  json["statistics"] = convert_statistics_to_json(report.statistics);
  json["stall_warning"] = convert_optional_to_json(describe_stall(report));
  return json;
}

}  // namespace ramvol
