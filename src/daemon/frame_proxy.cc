#include "daemon/frame_proxy.h"

#include "base/coverage.h"
#include "wire/frame_type.h"

namespace ramvol {
namespace {

// Of the output of all forwarded connections. Beyond it, the pair with the longest queue is closed.
constexpr std::size_t kMaxProxyQueueBytes = 48 * kMiB;
constexpr std::size_t kMinCheckedQueueBytes = 16 * kKiB;
constexpr Duration kMinFailedConnectTime = 1500ms;  // TCP repeats a SYN after 1 s.

}  // namespace

FrameProxy::~FrameProxy() {
  for (const auto& [connection_id, partner_id] : partner_ids_) {
    runtime_.close(connection_id);
  }
}

void FrameProxy::start_forwarding(ConnectionId accepted_id, const Address& node_address,
                                  const std::string& ticket) {
  const ConnectionId outbound_id = runtime_.connect(node_address, *this);
  if (!ticket.empty()) {
    runtime_.send(outbound_id, FrameType::kCallerIdentity, {to_bytes(ticket)}, {});
  }
  outbound_connections_[outbound_id] = {node_address, runtime_.get_time()};
  partner_ids_[accepted_id] = outbound_id;
  partner_ids_[outbound_id] = accepted_id;
}

void FrameProxy::handle_frame(ConnectionId connection_id, const Frame& frame) {
  const ConnectionId partner_id = partner_ids_.at(connection_id);
  runtime_.send(partner_id, frame.type, {frame.body}, {&frame.payload, 1});
  if (!frame.payload.empty()) {
    runtime_.flush();  // The payload is valid only during this call.
  }
  if (runtime_.get_queued_bytes(partner_id) >= kMinCheckedQueueBytes) {
    limit_queues();
  }
}

void FrameProxy::limit_queues() {
  std::size_t total_bytes = 0;
  std::pair<std::size_t, ConnectionId> longest_queue;
  for (const auto& [connection_id, partner_id] : partner_ids_) {
    const std::size_t queued_bytes = runtime_.get_queued_bytes(connection_id);
    total_bytes += queued_bytes;
    longest_queue = std::max(longest_queue, {queued_bytes, connection_id});
  }
  if (total_bytes > kMaxProxyQueueBytes) {
    mark_rare_branch("daemon.proxy_overflow");
    handle_close(longest_queue.second, CloseReason::kBroken);
  }
}

void FrameProxy::check_outbound_connection(ConnectionId connection_id, bool is_refused) {
  const auto entry = outbound_connections_.extract(connection_id);
  if (entry &&
      (is_refused || (runtime_.is_connecting(connection_id) &&
                      runtime_.get_time() - entry.mapped().start_time >= kMinFailedConnectTime))) {
    handle_connect_failure_(entry.mapped().address);
  }
}

void FrameProxy::handle_close(ConnectionId connection_id, CloseReason reason) {
  if (const auto entry = partner_ids_.extract(connection_id)) {
    check_outbound_connection(connection_id, reason == CloseReason::kRefused);
    check_outbound_connection(entry.mapped(), /*is_refused=*/false);
    partner_ids_.erase(entry.mapped());
    runtime_.close(connection_id);
    runtime_.close(entry.mapped());
    handle_abort_(connection_id);
    handle_abort_(entry.mapped());
  }
}

}  // namespace ramvol
