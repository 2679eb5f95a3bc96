// Delivers a client's root requests again after their calls have ended, as a broken path can.
#pragma once

#include <deque>

#include "control/encoding.h"
#include "sim/cluster/simulated_cluster.h"

namespace ramvol::sim {

// Occupies the network's packet editor. Destroy it before the cluster.
class RequestReplayer final : private ConnectionHandler {
 public:
  // Records the requests of `client`, except probes.
  RequestReplayer(SimulatedCluster& cluster, const SimulatedClient& client)
      : network_(cluster.get_network()), sender_(cluster.add_client()) {
    network_.set_packet_editor([this, &client](const Host& source, const Host& destination,
                                               const Packet& packet) {
      const auto envelope = &source == &client ? parse_envelope(packet.get_frame()) : std::nullopt;
      if (envelope && envelope->has_request() && !envelope->request().has_probe()) {
        attempts_.push_back(
            {destination.get_address(), network_.get_scheduler().get_time(), *envelope});
      }
    });
  }

  ~RequestReplayer() override { network_.set_packet_editor({}); }

  // Sends each attempt that is at least `min_age` old to its first receiver.
  void replay_attempts(Duration min_age) {
    sender_.post_task([this, min_age] {
      Runtime& runtime = sender_.get_runtime();
      while (!attempts_.empty() &&
             network_.get_scheduler().get_time() - attempts_.front().send_time >= min_age) {
        send_envelope(runtime, runtime.connect(attempts_.front().address, *this),
                      attempts_.front().envelope);
        attempts_.pop_front();
      }
    });
  }

 private:
  struct Attempt {
    Address address;
    SimulatedTime send_time;
    control::Envelope envelope;
  };

  void handle_frame(ConnectionId connection_id, const Frame& /*frame*/) override {
    sender_.get_runtime().close(connection_id);
  }
  void handle_close(ConnectionId /*connection_id*/, CloseReason /*reason*/) override {}

  Network& network_;
  SimulatedClient& sender_;
  std::deque<Attempt> attempts_;
};

}  // namespace ramvol::sim
