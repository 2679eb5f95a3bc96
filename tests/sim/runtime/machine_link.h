// The link of one machine, which all its hosts share, and the state of TCP on such links.
#pragma once

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "sim/runtime/scheduler.h"

namespace ramvol::sim {

// One direction of a link: a finite rate behind a drop-tail buffer.
class LinkQueue {
 public:
  // Returns when the packet has left the link, or nothing if the buffer was full at `now`.
  std::optional<SimulatedTime> add_packet(SimulatedTime now, std::size_t packet_bytes) {
    if (get_delay(now) > buffer_time) {
      ++dropped_count;
      return std::nullopt;
    }
    carried_bytes += packet_bytes;
    const std::chrono::duration<double> transfer_time(static_cast<double>(packet_bytes) /
                                                      bytes_per_second);
    return idle_time_ = now + get_delay(now) + std::chrono::duration_cast<Duration>(transfer_time);
  }

  [[nodiscard]] Duration get_delay(SimulatedTime now) const {
    return std::max(idle_time_, now) - now;
  }

  double bytes_per_second = 1e9;
  Duration buffer_time = 50ms;
  std::uint64_t carried_bytes = 0;
  std::uint64_t dropped_count = 0;

 private:
  SimulatedTime idle_time_{};
};

struct MachineLink {
  void set_rate(double bytes_per_second) {
    uplink.bytes_per_second = downlink.bytes_per_second = bytes_per_second;
  }

  LinkQueue uplink;
  LinkQueue downlink;
};

// The sending side of a connection between two machines, like TCP Reno. A lost segment is noticed
// at once, and repeated after a round trip if three others are in flight, or else after a timeout.
struct CongestionState {
  // As with jumbo frames or segmentation offload, so few segments fill a buffer.
  static constexpr std::size_t kSegmentBytes = 60'000;
  static constexpr std::size_t kHeaderBytes = 66;
  static constexpr int kLinearTimeoutCount = 6;  // These do not double: TCP_THIN_LINEAR_TIMEOUTS.

  void record_acknowledgement() {
    if (in_flight_count-- + 1 > window) {
      window += window < slow_start_threshold ? 1 : 1 / window;
    }
  }

  // Returns whether the segment waits for a timeout.
  bool record_loss() {
    slow_start_threshold = std::max(in_flight_count / 2.0, 2.0);
    window = in_flight_count >= 3 ? slow_start_threshold : 1;
    return in_flight_count < 3;
  }

  double window = 10;  // In segments.
  double slow_start_threshold = 1e9;
  int in_flight_count = 0;
  int timeout_count = 0;  // Since the last segment that was not dropped.
  bool is_retransmission_pending = false;
  std::size_t front_offset = 0;                       // The sent bytes of the first unsent packet.
  SimulatedTime arrival_time = SimulatedTime::min();  // Of the latest segment.
};

}  // namespace ramvol::sim
