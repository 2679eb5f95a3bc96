#include "sim/cluster/raw_connection.h"

#include "sim/runtime/frame_description.h"
#include "wire/flow_messages.h"

namespace ramvol::sim {

RawConnection::RawConnection(SimulatedClient& client, const SimulatedNode& node, const Host* proxy)
    : client_(client),
      connection_id_(
          client.get_runtime().connect((proxy != nullptr ? *proxy : node).get_address(), *this)) {
  if (proxy != nullptr) {
    send_frame(FrameType::kProxyRequest,
               std::string(to_string_view(get_record_bytes(node.get_address()))));
  }
  const Hello hello{.receiver = node.get_incarnation()};
  std::string body(to_string_view(get_record_bytes(hello)));
  body += to_string_view(get_record_bytes(FlowOptions{.is_local = 1}));
  send_frame(FrameType::kHello, std::move(body));
  grant_credit(/*received_bytes=*/0);
}

RawConnection::~RawConnection() { client_.get_runtime().close(connection_id_); }

void RawConnection::send_frame(FrameType type, std::string body, std::string payload) {
  client_.post_task([&runtime = client_.get_runtime(), connection_id = connection_id_, type,
                     body = std::move(body), payload = std::move(payload)] {
    const Bytes payload_bytes = to_bytes(payload);
    runtime.send(connection_id, type, {to_bytes(body)}, {&payload_bytes, 1});
    runtime.flush();
  });
}

void RawConnection::send_request(const ClientRequest& request, Bytes trailer, std::string payload) {
  std::string body(to_string_view(get_record_bytes(request)));
  body += to_string_view(trailer);
  send_frame(FrameType::kClientRequest, std::move(body), std::move(payload));
}

void RawConnection::grant_credit(std::uint64_t received_bytes) {
  const FlowStatus status{.received_bytes = received_bytes, .credit_limit = received_bytes + kGiB};
  send_frame(FrameType::kFlowStatus, std::string(to_string_view(get_record_bytes(status))));
}

void RawConnection::handle_frame(ConnectionId /*connection_id*/, const Frame& frame) {
  if (frame.type == FrameType::kFlowStatus) {
    grant_credit(load_record<FlowStatus>(frame.body).sent_bytes);
  }
  if (const auto response = parse_client_response(frame); response && response_observer) {
    response_observer(*response, frame.payload);
  }
}

}  // namespace ramvol::sim
