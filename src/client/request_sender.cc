#include "client/request_sender.h"

#include <algorithm>

namespace ramvol {

bool RequestSender::acquire_turn(ConnectionId connection_id, const Call& call) {
  return dispatcher_.get_flow().acquire_turn(connection_id, flow_, call.batch.get_payload_bytes());
}

void RequestSender::send_call(ConnectionId connection_id, const Member& member,
                              std::uint64_t call_id, std::uint64_t attempt, const Call& call,
                              std::uint8_t flags) const {
  ClientRequest request = call.request;
  request.flags |= flags | (call.is_bulk ? ClientRequest::kIsBulk : 0);
  request.tag = {channel_id_, call_id, attempt};
  request.volume_id = route_.volume_id;
  request.replica_id = member.replica_id;
  request.configuration_version = route_.configuration.version;
  if (route_.is_layer()) {
    request.flags |= ClientRequest::kIsLayerRead;
    request.writer_term = {};
    request.attachment_id = route_.layer_key;
  }
  // A probe or an attach causes no payload, and may be the only use of its link.
  if (request.type != RequestType::kProbe &&
      (request.flags & ClientRequest::kAsksForParameters) == 0) {
    dispatcher_.get_links().request_control_connection(member.incarnation);
  }
  absl::InlinedVector<Bytes, 8> payload;
  for (const auto& [extent, data] : call.batch.get_operations()) {
    if (data != nullptr) {
      payload.emplace_back(data, extent.length);
    }
  }
  const auto body = {get_record_bytes(request), Bytes(call.trailer),
                     get_key_bytes(route_.volume_key)};
  if (get_lane(call) == Lane::kWrite) {
    dispatcher_.get_flow().send_frame(connection_id, FrameType::kClientRequest, body, payload);
    return;
  }
  Runtime& runtime = dispatcher_.get_runtime();
  runtime.send(connection_id, FrameType::kClientRequest, body, {});
  // The late copy of a refused grant could be accepted, and keep other writers out.
  if (request.type == RequestType::kProbe || request.type == RequestType::kRenew ||
      request.type == RequestType::kRenewReader || request.type == RequestType::kRelease) {
    runtime.send(dispatcher_.get_links().find_bypass_connection(member.incarnation),
                 FrameType::kClientRequest, body, {});
  }
}

void RequestSender::send_probe(ConnectionId connection_id, const Member& member,
                               std::uint64_t attempt, CallWait wait) const {
  send_call(connection_id, member, kProbeCallId, attempt,
            {.request = {.argument = static_cast<std::uint64_t>(wait.duration.count()),
                         .type = RequestType::kProbe}},
            wait.is_read ? ClientRequest::kIsReadWaiting : 0);
}

bool RequestSender::is_receiving_large_frame() const {
  const LinkTable& links = dispatcher_.get_links();
  return std::ranges::any_of(route_.configuration.get_members(), [&](const Member& member) {
    return links.is_receiving_large_frame(member.incarnation);
  });
}

bool RequestSender::is_queue_moving(Duration max_age) const {
  return std::ranges::any_of(route_.configuration.get_members(), [&](const Member& member) {
    return dispatcher_.get_links().is_backlog_moving(member.incarnation, max_age);
  });
}

}  // namespace ramvol
