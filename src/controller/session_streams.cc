#include "controller/session_streams.h"

#include <utility>

#include "control/control_tuning.h"
#include "wire/frame_type.h"

namespace ramvol {

// A stream starts only on its own connection. A relay may have envelopes for an earlier leader.
SessionStreams::Session* SessionStreams::find_or_add_session(ConnectionId connection_id,
                                                             const control::Envelope& envelope) {
  if (const auto entry = sessions_by_stream_id_.find(envelope.stream_id());
      entry != sessions_by_stream_id_.end()) {
    return entry->second;
  }
  if (envelope.sequence() != 1 || is_relayed(envelope) || sessions_.contains(connection_id)) {
    return nullptr;
  }
  auto& session = sessions_[connection_id] =
      std::make_unique<Session>(Session{{runtime_, connection_id, envelope.stream_id()}});
  return sessions_by_stream_id_[envelope.stream_id()] = session.get();
}

void SessionStreams::receive_envelope(
    ConnectionId connection_id, control::Envelope& envelope,
    absl::FunctionRef<void(ConnectionId, control::Envelope&)> deliver) {
  if (envelope.stream_id() == 0) {
    return deliver(connection_id, envelope);
  }
  Session* session = find_or_add_session(connection_id, envelope);
  if (session == nullptr) {
    return;
  }
  SessionStream& stream = session->stream;
  if (envelope.stream_path() == control::STREAM_RELAY_PROBE) {
    return stream.send_relay_probe(connection_id);
  }
  const bool is_repeated = envelope.stream_path() == control::STREAM_REPEATED;
  const bool is_next = stream.accept_envelope(envelope);
  if (is_repeated) {
    stream.abandon_relay();
  }
  if (is_next) {
    stream.set_relay(is_relayed(envelope) ? connection_id : kNoConnection);
    deliver(stream.get_session_id(), envelope);
    while (std::optional<control::Envelope> buffered = stream.take_buffered_envelope()) {
      deliver(stream.get_session_id(), *buffered);
    }
  }
  watch_deadline(*session);
}

void SessionStreams::send_encoded_envelope(ConnectionId connection_id, std::string bytes) {
  const auto entry = sessions_.find(connection_id);
  if (entry == sessions_.end()) {
    return runtime_.send(connection_id, FrameType::kControl, {to_bytes(bytes)}, {});
  }
  entry->second->stream.send_encoded_envelope(std::move(bytes));
  watch_deadline(*entry->second);
}

void SessionStreams::send_command(ConnectionId connection_id, control::NodeCommand command) {
  control::Envelope envelope;
  *envelope.mutable_command() = std::move(command);
  send_envelope(connection_id, envelope);
}

void SessionStreams::watch_deadline(Session& session) {
  if (session.has_deadline || session.stream.get_deadline() == kNever) {
    return;
  }
  session.has_deadline = true;
  sessions_with_deadlines_.push_back(&session);
  if (sessions_with_deadlines_.size() == 1) {
    timers_.reschedule(deadline_timer_, ControlTuning::kRelayDeadlineResolution,
                       [this] { handle_deadlines(); });
  }
}

void SessionStreams::handle_deadlines() {
  const Time now = runtime_.get_time();
  for (Session* session : std::exchange(sessions_with_deadlines_, {})) {
    session->has_deadline = false;
    session->stream.set_leader_saturated(is_leader_saturated_);
    session->stream.handle_deadline(now);
    watch_deadline(*session);
  }
}

// The streams that this connection has relayed reach their timeouts, unless their nodes are first.
void SessionStreams::handle_close(ConnectionId connection_id) {
  if (const auto entry = sessions_.extract(connection_id)) {
    sessions_by_stream_id_.erase(entry.mapped()->stream.get_stream_id());
    std::erase(sessions_with_deadlines_, entry.mapped().get());
  }
}

void SessionStreams::abandon_relays() {
  for (Session* session : sessions_with_deadlines_) {
    session->stream.abandon_relay();
  }
  // These send nothing, so the order of the hash table has no effect.
  for (const auto& [connection_id, session] : sessions_) {
    session->stream.set_relay(kNoConnection);
  }
}

}  // namespace ramvol
