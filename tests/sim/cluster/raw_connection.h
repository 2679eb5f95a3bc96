// A client's connection to one daemon that sends arbitrary frames, as a token holder could that
// does not use the client library. Nothing that it sends is recorded in a history.
#pragma once

#include <functional>
#include <string>

#include "sim/cluster/simulated_client.h"
#include "sim/cluster/simulated_node.h"
#include "wire/client_messages.h"
#include "wire/frame_type.h"

namespace ramvol::sim {

// Destroy it before the cluster.
class RawConnection final : private ConnectionHandler {
 public:
  // Connects with the principal of `client`, through `proxy` if that is given, and sends the Hello.
  RawConnection(SimulatedClient& client, const SimulatedNode& node, const Host* proxy = nullptr);
  ~RawConnection() override;

  // Both send in the client's next step.
  void send_frame(FrameType type, std::string body, std::string payload = {});
  void send_request(const ClientRequest& request, Bytes trailer = {}, std::string payload = {});

  std::function<void(const ClientResponse& response, Bytes payload)> response_observer;

 private:
  void grant_credit(std::uint64_t received_bytes);
  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId /*connection_id*/, CloseReason /*reason*/) override {}

  SimulatedClient& client_;
  ConnectionId connection_id_;
};

}  // namespace ramvol::sim
