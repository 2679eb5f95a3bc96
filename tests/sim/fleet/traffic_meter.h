// Counts the frames that the nodes of a fleet send and receive.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "sim/cluster/simulated_cluster.h"

namespace ramvol::sim {

struct NodeTraffic {
  std::uint64_t sent_frame_count = 0;
  std::uint64_t sent_bytes = 0;
  // These three count the control frames that it has received.
  std::uint64_t control_frame_count = 0;
  std::uint64_t control_bytes = 0;
  std::uint64_t peak_control_frame_count = 0;  // Within one TrafficMeter::kPeakInterval.

  std::int64_t interval_index = 0;
  std::uint64_t interval_frame_count = 0;
};

// Is the network's frame filter while it exists.
class TrafficMeter {
 public:
  static constexpr Duration kPeakInterval = 100ms;

  explicit TrafficMeter(SimulatedCluster& cluster);
  ~TrafficMeter() { cluster_.get_network().set_frame_filter({}); }
  TrafficMeter(const TrafficMeter&) = delete;
  TrafficMeter& operator=(const TrafficMeter&) = delete;

  [[nodiscard]] NodeTraffic get_traffic(const Host& host) { return traffic_[&host]; }

  // Counts the reports of a node that could not create a replica which the root had placed on it.
  [[nodiscard]] std::uint64_t get_failed_creation_count() const { return failed_creation_count_; }

 private:
  void count_frame(const Host& source, const Host& destination, const Frame& frame);

  SimulatedCluster& cluster_;
  absl::flat_hash_map<const Host*, NodeTraffic> traffic_;  // Never iterated.
  std::uint64_t failed_creation_count_ = 0;
};

}  // namespace ramvol::sim
