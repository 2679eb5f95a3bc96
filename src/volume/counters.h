// What the data plane counts.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace ramvol {

// Inclusive upper bounds. Nodes report counts by position, so a change breaks a mixed cluster.
inline constexpr std::array<Duration, 9> kLatencyBucketBounds = {30us, 100us, 300us, 1ms, 3ms,
                                                                 10ms, 30ms,  100ms, 1s};

struct LatencyBuckets {
  void add_sample(Duration latency) {
    const auto* bound = std::ranges::find_if(kLatencyBucketBounds,
                                             [&](Duration value) { return latency <= value; });
    ++counts[bound - kLatencyBucketBounds.begin()];
    sum += latency;
  }

  // Not cumulative. The last one counts the samples above every bound.
  std::array<std::uint64_t, kLatencyBucketBounds.size() + 1> counts{};
  std::chrono::duration<double> sum{};  // Nanoseconds in 64 bits could overflow within a year.
};

// Totals since the daemon started.
struct DataPlaneCounters {
  std::uint64_t write_count = 0;  // Applied batches that this node acknowledged.
  std::uint64_t write_bytes = 0;
  LatencyBuckets write_latency;  // Of those batches, from their arrival to their response.
  std::uint64_t read_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t expired_count = 0;   // Requests refused as expired.
  std::uint64_t election_count = 0;  // Terms that a replica of this node started.
  std::uint64_t copied_bytes = 0;    // Received in copy passes.
  std::uint64_t corrupt_page_count = 0;
  std::uint64_t repaired_page_count = 0;
};

}  // namespace ramvol
