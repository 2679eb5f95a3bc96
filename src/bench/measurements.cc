#include "bench/measurements.h"

namespace ramvol::bench {
namespace {

void merge_operations(OperationMeasurements& total, const OperationMeasurements& part) {
  total.operation_count += part.operation_count;
  total.byte_count += part.byte_count;
  total.latencies.merge_histogram(part.latencies);
}

}  // namespace

void Measurements::record_error(const Error& error) {
  ++error_counts[get_error_name(error.code)];
  if (!first_error) {
    first_error = error;
  }
}

void Measurements::merge_measurements(const Measurements& other) {
  merge_operations(writes, other.writes);
  merge_operations(reads, other.reads);
  unsent_count += other.unsent_count;
  for (const auto& [volume_index, part] : other.volumes) {
    VolumeMeasurements& total = volumes[volume_index];
    total.write_count += part.write_count;
    total.read_count += part.read_count;
    total.error_count += part.error_count;
    total.longest_stall = std::max(total.longest_stall, part.longest_stall);
    total.has_lost_attachment |= part.has_lost_attachment;
  }
  series.resize(std::max(series.size(), other.series.size()));
  for (std::size_t index = 0; index < other.series.size(); ++index) {
    series[index].latencies.merge_histogram(other.series[index].latencies);
    series[index].error_count += other.series[index].error_count;
  }
  checked_byte_count += other.checked_byte_count;
  for (const auto& [name, count] : other.error_counts) {
    error_counts[name] += count;
  }
  for (const auto& [name, count] : other.violation_counts) {
    violation_counts[name] += count;
  }
  if (!first_error) {
    first_error = other.first_error;
  }
  if (!first_violation) {
    first_violation = other.first_violation;
  }
}

}  // namespace ramvol::bench
