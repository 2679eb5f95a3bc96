#include "net/admission.h"

#include "base/error.h"

namespace ramvol::net {

void Admission::start_handshake(ConnectionId connection_id, Time now) {
  clock_.advance(now);
  handshake_deadlines_[connection_id] = clock_.get_elapsed() + options_.handshake_timeout;
}

Result<void> Admission::finish_handshake(ConnectionId connection_id, const Principal& principal) {
  handshake_deadlines_.erase(connection_id);
  if (principal.token_volume_id) {
    std::size_t& connection_count = token_connection_counts_[*principal.token_volume_id];
    if (connection_count >= options_.max_connections_per_volume) {
      return make_error(ErrorCode::kBusy, "volume_id={} has reached max_connections_per_volume={}",
                        *principal.token_volume_id, options_.max_connections_per_volume);
    }
    ++connection_count;
  }
  principals_[connection_id] = principal;
  return {};
}

void Admission::remove_connection(ConnectionId connection_id) {
  handshake_deadlines_.erase(connection_id);
  const auto node = principals_.extract(connection_id);
  if (!node.empty() && node.mapped().token_volume_id) {
    const auto position = token_connection_counts_.find(*node.mapped().token_volume_id);
    if (--position->second == 0) {
      token_connection_counts_.erase(position);
    }
  }
}

std::optional<ConnectionId> Admission::take_oldest_handshake() {
  if (!has_pending_handshake()) {
    return std::nullopt;
  }
  return handshake_deadlines_.extract(handshake_deadlines_.begin()).key();
}

std::optional<ConnectionId> Admission::take_expired_handshake() {
  if (!has_pending_handshake() || handshake_deadlines_.begin()->second > clock_.get_elapsed()) {
    return std::nullopt;
  }
  return take_oldest_handshake();
}

}  // namespace ramvol::net
