// The connections that the root leader opens to nodes. Each starts with an invitation, a probe that
// asks the node to register. The node then runs its session on that connection, so that a session
// costs the leader one handshake, at a time of its choice. Not thread-safe.
#pragma once

#include <functional>
#include <map>

#include "control/rpc_channel.h"
#include "controller/controller_context.h"
#include "controller/membership/input_clock.h"

namespace ramvol {

class Inviter final : private ConnectionHandler {
 public:
  // None is called inside a method of the Inviter.
  struct Handlers {
    std::function<void(Node&, const RpcResult&)> handle_result;  // Once for each invitation.
    std::function<void(ConnectionId, control::Envelope&)> handle_session_envelope;
    std::function<void(ConnectionId)> handle_close;
  };

  Inviter(ControllerContext& context, InputClock& clock, Handlers handlers)
      : context_(context), clock_(clock), handlers_(std::move(handlers)) {}
  ~Inviter() override;

  // `node` must exist until its result.
  void invite_node(Node& node, const control::ClusterView& view);

 private:
  struct Connection {
    Node* invited_node;  // Null after the result.
    TimerId timeout_timer;
  };

  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;
  void check_timeout(ConnectionId connection_id, Duration deadline);
  void finish_invitation(ConnectionId connection_id, const RpcResult& result);

  ControllerContext& context_;
  InputClock& clock_;
  Handlers handlers_;
  std::map<ConnectionId, Connection> connections_;
};

}  // namespace ramvol
