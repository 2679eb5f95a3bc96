// A log-linear histogram of durations, with a relative error below 0.8%. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace ramvol::bench {

class LatencyHistogram {
 public:
  // Returns nothing unless `text` has the format of format_buckets().
  static std::optional<LatencyHistogram> parse_buckets(std::string_view text);

  void record_latency(Duration latency, std::uint64_t count = 1);
  void merge_histogram(const LatencyHistogram& other);

  // Returns an upper bound of the nearest-rank quantile, for `fraction` in (0, 1]. The maximum is
  // exact. Returns zero if the histogram is empty.
  [[nodiscard]] Duration get_quantile(double fraction) const;
  [[nodiscard]] std::uint64_t get_count() const { return count_; }

  // Returns "<upper bound in nanoseconds>:<count>" for each bucket in use, separated by spaces.
  [[nodiscard]] std::string format_buckets() const;

 private:
  std::vector<std::uint64_t> buckets_;  // Grows up to the bucket of the maximum.
  std::uint64_t count_ = 0;
  Duration maximum_{};
};

}  // namespace ramvol::bench
