// A log-linear histogram of durations, with a relative error below 0.8%. Not thread-safe.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace ramvol::bench {

class LatencyHistogram {
 public:
  void record_latency(Duration latency);
  void merge_histogram(const LatencyHistogram& other);

  // Returns an upper bound of the nearest-rank quantile, for `fraction` in (0, 1]. The maximum is
  // exact. Returns zero if the histogram is empty.
  [[nodiscard]] Duration get_quantile(double fraction) const;
  [[nodiscard]] std::uint64_t get_count() const { return count_; }

 private:
  std::vector<std::uint64_t> buckets_;  // Grows up to the bucket of the maximum.
  std::uint64_t count_ = 0;
  Duration maximum_{};
};

}  // namespace ramvol::bench
