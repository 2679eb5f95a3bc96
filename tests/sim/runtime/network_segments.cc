// How a Network carries the packets between two machines that have a MachineLink.
#include "sim/runtime/network.h"

namespace ramvol::sim {
namespace {

constexpr Duration kMinSegmentTimeout = 200ms;

}  // namespace

void Network::send_segments(const std::shared_ptr<Socket>& socket) {
  CongestionState& state = socket->congestion;
  MachineLink& source = *socket->host->machine_link;
  MachineLink& destination = *socket->peer->host->machine_link;
  const SimulatedTime now = scheduler_.get_time();
  std::deque<Packet>& packets = socket->unsent_packets;
  while (!packets.empty() && !state.is_retransmission_pending &&
         state.in_flight_count < state.window) {
    std::size_t end_offset = state.front_offset + CongestionState::kSegmentBytes;
    std::size_t packet_count = 0;  // That end in this segment.
    for (; packet_count < packets.size() && packets[packet_count].get_wire_bytes() <= end_offset;
         ++packet_count) {
      end_offset -= packets[packet_count].get_wire_bytes();
    }
    const std::size_t segment_bytes = CongestionState::kHeaderBytes +
                                      CongestionState::kSegmentBytes -
                                      (packet_count == packets.size() ? end_offset : 0);
    const auto departure_time = source.uplink.add_packet(now, segment_bytes);
    const auto arrival_time =
        departure_time ? destination.downlink.add_packet(now, segment_bytes) : std::nullopt;
    const Duration return_time =
        draw_latency() + destination.uplink.get_delay(now) + source.downlink.get_delay(now);
    if (!arrival_time) {
      const Duration round_trip_time =
          return_time + source.uplink.get_delay(now) + destination.downlink.get_delay(now);
      const Duration timeout =
          state.record_loss()
              ? (kMinSegmentTimeout + round_trip_time) *
                    (1 << std::clamp(state.timeout_count++ - CongestionState::kLinearTimeoutCount,
                                     0, 8))
              : round_trip_time;
      state.is_retransmission_pending = true;
      scheduler_.schedule_after(random_.draw_duration(timeout, timeout * 9 / 8), [this, socket] {
        socket->congestion.is_retransmission_pending = false;
        send_segments(socket);
      });
      return;
    }
    state.timeout_count = 0;
    ++state.in_flight_count;
    state.front_offset = packet_count == packets.size() ? 0 : end_offset;
    state.arrival_time = std::max(*departure_time, *arrival_time) + draw_latency();
    for (; packet_count > 0; --packet_count, packets.pop_front()) {
      schedule_delivery(socket, std::move(packets.front()), state.arrival_time);
    }
    scheduler_.schedule_at(state.arrival_time + return_time, [this, socket] {
      socket->congestion.record_acknowledgement();
      send_segments(socket);
    });
  }
}

}  // namespace ramvol::sim
