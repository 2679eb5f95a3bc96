// The cluster's throughput, latency and hit rates during the last minute, for the status page. They
// are the increases of the counters between the monitor's polls. Not thread-safe.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <valarray>

#include "base/json.h"
#include "base/time.h"
#include "monitor/metrics.h"

namespace ramvol {

class ActivityWindow {
 public:
  static constexpr Duration kLength = 1min;

  void add_sample(Time time, const ClusterSample& sample);

  // Returns null before the second sample. docs/monitoring.md lists the fields.
  [[nodiscard]] Json summarize_activity() const;

 private:
  using Counters = std::valarray<std::uint64_t>;  // By ActivityCounter.

  struct Entry {
    Time time;
    Counters totals;  // The sum of all increases since the first sample.
  };

  // By node name. The empty name has the counters of the root leader.
  std::map<std::string, Counters> previous_counters_;
  std::deque<Entry> entries_;  // Only the first can be older than kLength.
};

}  // namespace ramvol
