// Forwards the frames of accepted connections whose initiators cannot reach another node.
//
// Each such connection gets one of its own to that node, and the two close together. So both ends
// see one ordered stream, as on a direct path. The node gets the initiator's ticket, and
// authorizes it by that. A token of release 0.3.0 has none,
// so the caller must also authorize each frame itself.
#pragma once

#include <functional>
#include <map>

#include "base/runtime.h"

namespace ramvol {

class FrameProxy final : public ConnectionHandler {
 public:
  // `handle_abort` gets each connection that this class has closed. `handle_connect_failure` gets
  // each address whose kernel has refused a connection, or has not answered it despite a
  // retransmission.
  FrameProxy(Runtime& runtime, std::function<void(ConnectionId)> handle_abort,
             std::function<void(const Address&)> handle_connect_failure)
      : runtime_(runtime),
        handle_abort_(std::move(handle_abort)),
        handle_connect_failure_(std::move(handle_connect_failure)) {}
  ~FrameProxy() override;

  void start_forwarding(ConnectionId accepted_id, const Address& node_address,
                        const std::string& ticket);
  [[nodiscard]] bool is_forwarding(ConnectionId connection_id) const {
    return partner_ids_.contains(connection_id);
  }

  // For both connections of a pair. handle_close() ignores any other.
  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;

 private:
  struct OutboundConnection {
    Address address;
    Time start_time;
  };

  void limit_queues();
  void check_outbound_connection(ConnectionId connection_id, bool is_refused);

  Runtime& runtime_;
  std::function<void(ConnectionId)> handle_abort_;
  std::function<void(const Address&)> handle_connect_failure_;
  std::map<ConnectionId, OutboundConnection> outbound_connections_;
  std::map<ConnectionId, ConnectionId> partner_ids_;  // Has both directions of each pair.
};

}  // namespace ramvol
