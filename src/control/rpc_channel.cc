#include "control/rpc_channel.h"

#include <utility>

#include "control/control_tuning.h"
#include "control/encoding.h"

namespace ramvol {

RpcFailure get_rpc_failure(CloseReason reason) {
  return reason == CloseReason::kRefused           ? RpcFailure::kRefused
         : reason == CloseReason::kUnauthenticated ? RpcFailure::kUnauthenticated
                                                   : RpcFailure::kUnanswered;
}

RpcChannel::~RpcChannel() {
  for (const auto& [connection_id, connection] : connections_) {
    runtime_.close(connection_id);
  }
}

void RpcChannel::send_request(const Path& path, control::Request request, Duration timeout,
                              std::function<void(RpcResult)> callback, bool awaits_handshake) {
  ConnectionId& stored_id = connection_ids_[path];
  if (stored_id == kNoConnection) {
    stored_id = open_path(runtime_, path, *this);
    connections_[stored_id].handshake_deadline =
        runtime_.get_time() + ControlTuning::kMaxHandshakeWait;
  }
  const ConnectionId connection_id = stored_id;
  Connection& connection = connections_[connection_id];
  connection.path = path;
  timers_.cancel(connection.idle_timer);
  if (connection.calls.empty()) {
    connection.silence_start_time = runtime_.get_time();
  }

  const std::uint64_t request_id = ++request_count_;
  connection.calls.emplace(request_id, Call{std::move(callback), timeout, awaits_handshake});
  schedule_timeout(connection_id, request_id, timeout);

  control::Envelope envelope;
  envelope.set_request_id(request_id);
  request.set_timeout_ns(timeout.count());
  *envelope.mutable_request() = std::move(request);
  send_envelope(runtime_, connection_id, envelope);
}

bool RpcChannel::is_established(const Path& path) const {
  const auto entry = connection_ids_.find(path);
  return entry != connection_ids_.end() && !runtime_.is_connecting(entry->second);
}

bool RpcChannel::is_awaiting_handshake(const Path& path) const {
  return is_established(path) &&
         runtime_.get_time() < connections_.at(connection_ids_.at(path)).handshake_deadline;
}

bool RpcChannel::check_handshake_progress(const Path& path) {
  return is_awaiting_handshake(path) && runtime_.check_transfer_progress(connection_ids_.at(path));
}

void RpcChannel::extend_timeouts(const Path& path) {
  if (!is_established(path)) {
    return;
  }
  Connection& connection = connections_.at(connection_ids_.at(path));
  if (const Time now = runtime_.get_time();
      now - connection.silence_start_time < ControlTuning::kMaxOverloadSilence) {
    connection.queue_notice_time = now;
  }
}

void RpcChannel::handle_frame(ConnectionId connection_id, const Frame& frame) {
  std::optional<control::Envelope> envelope = parse_envelope(frame);
  Connection& connection = connections_.at(connection_id);
  connection.silence_start_time = runtime_.get_time();
  connection.handshake_deadline = {};
  if (envelope && envelope->has_response()) {
    complete_call(connection_id, envelope->request_id(), std::move(*envelope->mutable_response()));
  } else if (envelope && envelope->has_queue_notice()) {
    queue_notice_time_ = connection.queue_notice_time = runtime_.get_time();
  }
}

void RpcChannel::handle_close(ConnectionId connection_id, CloseReason reason) {
  close_connection(connection_id, get_rpc_failure(reason));
}

void RpcChannel::schedule_timeout(ConnectionId connection_id, std::uint64_t request_id,
                                  Duration delay) {
  Connection& connection = connections_.at(connection_id);
  connection.calls.at(request_id).timeout_timer =
      timers_.schedule(delay, [=, this] { handle_timeout(connection_id, request_id); });
}

void RpcChannel::handle_timeout(ConnectionId connection_id, std::uint64_t request_id) {
  const Connection& connection = connections_.at(connection_id);
  const Time now = runtime_.get_time();
  const Duration timeout = connection.calls.at(request_id).timeout;
  const Duration time_left = connection.queue_notice_time + timeout - now;
  // Closing the connection makes its other calls start again, which adds to a slow leader's load.
  const Duration max_silence =
      connection.calls.size() > 1 ? ControlTuning::kMaxSharedSilence : timeout;
  if (time_left > 0s) {
    schedule_timeout(connection_id, request_id, time_left);
  } else if (connection.calls.at(request_id).awaits_handshake &&
             is_awaiting_handshake(connection.path)) {
    schedule_timeout(connection_id, request_id, connection.handshake_deadline - now);
  } else if (now - connection.silence_start_time >= max_silence) {
    // The peer may have failed without closing the connection.
    close_connection(connection_id, RpcFailure::kUnanswered);
  } else {
    complete_call(connection_id, request_id, tl::unexpected(RpcFailure::kUnanswered));
  }
}

void RpcChannel::complete_call(ConnectionId connection_id, std::uint64_t request_id,
                               RpcResult result) {
  Connection& connection = connections_.at(connection_id);
  const auto call = connection.calls.extract(request_id);
  if (call.empty()) {
    return;
  }
  timers_.cancel(call.mapped().timeout_timer);
  if (connection.calls.empty()) {
    const Duration delay = connections_.size() > ControlTuning::kMaxIdleConnectionCount
                               ? 0s
                               : ControlTuning::kIdleConnectionTimeout;
    start_idle_timer(connection_id, delay);
  }
  call.mapped().callback(std::move(result));
}

void RpcChannel::start_idle_timer(ConnectionId connection_id, Duration delay) {
  timers_.reschedule(connections_.at(connection_id).idle_timer, delay, [this, connection_id] {
    if (connection_id != kept_id_) {
      close_connection(connection_id, RpcFailure::kUnanswered);
    }
  });
}

void RpcChannel::keep_connection(const Path& path, std::function<void()> close_observer) {
  const auto entry = connection_ids_.find(path);
  if (entry == connection_ids_.end()) {
    return;
  }
  close_observer_ = std::move(close_observer);
  const ConnectionId previous_id = std::exchange(kept_id_, entry->second);
  if (previous_id != kNoConnection && connections_.at(previous_id).calls.empty()) {
    start_idle_timer(previous_id, 0s);
  }
}

void RpcChannel::close_connection(ConnectionId connection_id, RpcFailure failure) {
  const Connection connection = std::move(connections_.extract(connection_id).mapped());
  connection_ids_.erase(connection.path);
  runtime_.close(connection_id);
  timers_.cancel(connection.idle_timer);
  if (connection_id == kept_id_) {
    kept_id_ = kNoConnection;
    close_observer_();
  }
  for (const auto& [request_id, call] : connection.calls) {
    timers_.cancel(call.timeout_timer);
    call.callback(tl::unexpected(failure));
  }
}

}  // namespace ramvol
