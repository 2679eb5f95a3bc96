#include "controller/membership/inviter.h"

#include <utility>

namespace ramvol {

Inviter::~Inviter() {
  for (const auto& [connection_id, connection] : connections_) {
    context_.runtime.close(connection_id);
  }
}

void Inviter::invite_node(Node& node, const control::ClusterView& view) {
  const ConnectionId connection_id = context_.runtime.connect(node.address, *this);
  connections_[connection_id] = {&node};
  clock_.advance();
  check_timeout(connection_id, clock_.get_elapsed() + ControlTuning::kProbeTimeout);
  control::Envelope envelope;
  control::ProbeRequest& probe = *envelope.mutable_request()->mutable_probe();
  *probe.mutable_view() = view;
  probe.set_is_invitation(true);
  probe.set_offers_connection(true);
  send_envelope(context_.runtime, connection_id, envelope);
}

// The node may already run its session on the connection.
void Inviter::check_timeout(ConnectionId connection_id, Duration deadline) {
  if (clock_.get_elapsed() >= deadline) {
    return finish_invitation(connection_id, tl::unexpected(RpcFailure::kUnanswered));
  }
  connections_.at(connection_id).timeout_timer =
      context_.timers.schedule(clock_.get_check_delay(deadline), [=, this] {
        clock_.advance();
        check_timeout(connection_id, deadline);
      });
}

void Inviter::handle_frame(ConnectionId connection_id, const Frame& frame) {
  std::optional<control::Envelope> envelope = parse_envelope(frame);
  const bool has_result = connections_.at(connection_id).invited_node == nullptr;
  if (envelope && envelope->has_response() && !has_result) {
    finish_invitation(connection_id, envelope->response());
  } else if (envelope && has_result) {
    handlers_.handle_session_envelope(connection_id, *envelope);
  }
}

void Inviter::handle_close(ConnectionId connection_id, CloseReason reason) {
  if (connections_.at(connection_id).invited_node != nullptr) {
    finish_invitation(connection_id, tl::unexpected(get_rpc_failure(reason)));
  } else {
    connections_.erase(connection_id);
    handlers_.handle_close(connection_id);
  }
}

void Inviter::finish_invitation(ConnectionId connection_id, const RpcResult& result) {
  Connection& connection = connections_.at(connection_id);
  Node& node = *std::exchange(connection.invited_node, nullptr);
  context_.timers.cancel(connection.timeout_timer);
  if (!result || !result->probe().takes_connection()) {
    context_.runtime.close(connection_id);
    connections_.erase(connection_id);
  }
  handlers_.handle_result(node, result);
}

}  // namespace ramvol
