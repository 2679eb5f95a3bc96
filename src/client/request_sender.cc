#include "client/request_sender.h"

#include <algorithm>

namespace ramvol {

bool RequestSender::admit_call(const Member& member, Call& call) {
  auto transfer = dispatcher_.get_window(member.incarnation)
                      .start_transfer(window_sender_, get_transfer_bytes(call));
  if (transfer) {
    call.transfer = std::move(*transfer);
  }
  return transfer.has_value();
}

void RequestSender::send_call(ConnectionId connection_id, const Member& member,
                              std::uint64_t call_id, std::uint64_t attempt, const Call& call,
                              std::uint8_t flags) const {
  ClientRequest request = call.request;
  request.flags |= flags;
  request.tag = {channel_id_, call_id, attempt};
  request.volume_id = route_.volume_id;
  request.replica_id = member.replica_id;
  request.configuration_version = route_.configuration.version;
  absl::InlinedVector<Bytes, 8> payload;
  for (const auto& [extent, data] : call.batch.get_operations()) {
    if (data != nullptr) {
      payload.emplace_back(data, extent.length);
    }
  }
  dispatcher_.get_runtime().send(connection_id, FrameType::kClientRequest,
                                 {get_record_bytes(request), call.trailer}, payload);
}

void RequestSender::send_probe(ConnectionId connection_id, const Member& member,
                               std::uint64_t attempt) const {
  send_call(connection_id, member, kProbeCallId, attempt,
            {.request = {.type = RequestType::kProbe}});
}

bool RequestSender::is_path_congested() const {
  return std::ranges::any_of(route_.configuration.get_members(), [&](const Member& member) {
    return (window_sender_.is_waiting() &&
            dispatcher_.get_window(member.incarnation).is_congested()) ||
           dispatcher_.get_links().is_congested(member.incarnation);
  });
}

}  // namespace ramvol
