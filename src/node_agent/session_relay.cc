#include "node_agent/session_relay.h"

#include <utility>

#include "wire/frame_type.h"

namespace ramvol {

SessionRelay::SessionRelay(Runtime& runtime, RootSession& session)
    : runtime_(runtime), session_(session), timers_(runtime) {
  session.foreign_envelope_observer = std::bind_front(&SessionRelay::forward_to_node, this);
}

// A connection carries one stream. More arrive from a relay that takes this node for the leader.
void SessionRelay::forward_to_leader(ConnectionId connection_id, std::uint64_t stream_id,
                                     Bytes body) {
  if (!session_.is_accepted() ||
      stream_ids_.try_emplace(connection_id, stream_id).first->second != stream_id) {
    control::NodeCommand refusal;
    refusal.mutable_redirect();
    return send_node_command(runtime_, connection_id, std::move(refusal));
  }
  connection_ids_[stream_id] = connection_id;
  batch_.emplace_back(to_string_view(body));
  if (batch_.size() == 1) {
    timers_.schedule_at(next_batch_time_, [this] { send_batch(); });
  }
}

void SessionRelay::send_batch() {
  next_batch_time_ = runtime_.get_time() + session_.get_relay_batch_interval();
  for (const std::string& body : batch_) {
    runtime_.send(session_.get_connection_id(), FrameType::kControl, {to_bytes(body)}, {});
  }
  batch_.clear();
}

void SessionRelay::forward_to_node(std::uint64_t stream_id, Bytes body) {
  if (const auto entry = connection_ids_.find(stream_id); entry != connection_ids_.end()) {
    runtime_.send(entry->second, FrameType::kControl, {body}, {});
  }
}

void SessionRelay::handle_close(ConnectionId connection_id) {
  if (const auto entry = stream_ids_.extract(connection_id)) {
    // The node may have connected again.
    if (const auto route = connection_ids_.find(entry.mapped());
        route != connection_ids_.end() && route->second == connection_id) {
      connection_ids_.erase(route);
    }
  }
}

}  // namespace ramvol
