// The results of one thread, or the merged results of all.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "bench/latency_histogram.h"
#include "bench/volume_checker.h"

namespace ramvol::bench {

// Successful operations of one type. The counts cover completions within the measured period. The
// latencies also cover the operations that were still in flight at its end.
struct OperationMeasurements {
  std::uint64_t operation_count = 0;
  std::uint64_t byte_count = 0;
  LatencyHistogram latencies;
};

struct VolumeMeasurements {
  std::uint64_t write_count = 0;
  std::uint64_t read_count = 0;
  std::uint64_t error_count = 0;
  // The longest time for which the writes, or one reader's reads, were due and none succeeded.
  Duration longest_stall{};
  bool has_lost_attachment = false;  // Only checked after a supervised load.
};

// Operations that completed within one interval of the time series.
struct IntervalMeasurements {
  LatencyHistogram latencies;
  std::uint64_t error_count = 0;
};

// One completed operation of the load.
struct Sample {
  using Ticks = std::chrono::duration<std::uint32_t, std::ratio<1, 10'000>>;

  Ticks completion_time;  // Since the start of the measured period.
  std::chrono::duration<float, std::nano> latency;
  std::uint32_t volume_index : 20;
  std::uint32_t block_count : 10;
  std::uint32_t is_write : 1;
  std::uint32_t is_success : 1;
};

// The samples of one thread, in the order of completion. Growth never copies them.
using SampleLog = std::deque<Sample>;

struct Measurements {
  void record_error(const Error& error);
  void merge_measurements(const Measurements& other);

  OperationMeasurements writes;
  OperationMeasurements reads;
  std::uint64_t unsent_count = 0;  // Open loop: operations that were overdue at the end.
  std::map<std::size_t, VolumeMeasurements> volumes;  // By volume index.
  std::vector<IntervalMeasurements> series;

  // These cover every phase, including prefill, warm-up and read-back.
  std::uint64_t checked_byte_count = 0;
  std::map<std::string_view, std::uint64_t> error_counts;
  std::map<std::string_view, std::uint64_t> violation_counts;
  std::optional<Error> first_error;
  std::optional<Violation> first_violation;
};

}  // namespace ramvol::bench
