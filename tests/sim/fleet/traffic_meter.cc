#include "sim/fleet/traffic_meter.h"

#include "control/encoding.h"

namespace ramvol::sim {

TrafficMeter::TrafficMeter(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.get_network().set_frame_filter(
      [this](const Host& source, const Host& destination, const Frame& frame) {
        count_frame(source, destination, frame);
        return FrameAction::kDeliver;
      });
}

void TrafficMeter::count_frame(const Host& source, const Host& destination, const Frame& frame) {
  NodeTraffic& sender = traffic_[&source];
  ++sender.sent_frame_count;
  sender.sent_bytes += frame.body.size() + frame.payload.size();
  const std::optional<control::Envelope> envelope = parse_envelope(frame);
  if (!envelope) {
    return;
  }
  failed_creation_count_ += envelope->report().has_failed_creation() ? 1 : 0;
  NodeTraffic& receiver = traffic_[&destination];
  ++receiver.control_frame_count;
  receiver.control_bytes += frame.body.size();
  const std::int64_t interval_index = cluster_.get_time() / kPeakInterval;
  if (std::exchange(receiver.interval_index, interval_index) != interval_index) {
    receiver.interval_frame_count = 0;
  }
  receiver.peak_control_frame_count =
      std::max(receiver.peak_control_frame_count, ++receiver.interval_frame_count);
}

}  // namespace ramvol::sim
