// One end of a node's session with the root leader. It delivers each envelope once and in order,
// whether that has taken the session's own connection or a relay. The session still ends with its
// connection, and a relay that fails only delays it. docs/design/gateway.md describes the protocol.
// Not thread-safe.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "control/encoding.h"

namespace ramvol {

[[nodiscard]] inline bool is_relayed(const control::Envelope& envelope) {
  return envelope.stream_path() == control::STREAM_RELAYED ||
         envelope.stream_path() == control::STREAM_RELAY_PROBE;
}

class SessionStream {
 public:
  // Sends an empty envelope on `session_id`. No later one can thus overtake those that the session
  // has sent before it had a stream.
  SessionStream(Runtime& runtime, ConnectionId session_id, std::uint64_t stream_id)
      : runtime_(runtime), session_id_(session_id), stream_id_(stream_id) {
    send_envelope({});
  }

  [[nodiscard]] ConnectionId get_session_id() const { return session_id_; }
  [[nodiscard]] std::uint64_t get_stream_id() const { return stream_id_; }
  [[nodiscard]] bool has_peer() const { return received_sequence_ != 0; }
  [[nodiscard]] ConnectionId get_relay_id() const { return relay_id_; }

  // Later envelopes take the connection `relay_id`, or the session's own if it is kNoConnection.
  void set_relay(ConnectionId relay_id) { relay_id_ = relay_id; }
  // Also repeats the unacknowledged envelopes on the session's connection.
  void abandon_relay();

  void send_envelope(const control::Envelope& envelope) {
    send_encoded_envelope(envelope.SerializeAsString());
  }
  void send_encoded_envelope(std::string bytes);
  void send_relay_probe(ConnectionId relay_id);

  // Returns whether `envelope` is the next one in order. A later one is moved into a buffer.
  [[nodiscard]] bool accept_envelope(control::Envelope& envelope);
  // Returns the next envelope in order, if it is in that buffer.
  [[nodiscard]] std::optional<control::Envelope> take_buffered_envelope();

  // Selects kSaturatedRelayTimeout, also for the envelopes that are already sent.
  void set_leader_saturated(bool is_saturated) { is_leader_saturated_ = is_saturated; }
  // Returns when handle_deadline() has work to do, or kNever.
  [[nodiscard]] Time get_deadline() const;
  // Sends a due acknowledgement. Returns false if it has had to abandon the relay.
  bool handle_deadline(Time now);

 private:
  struct RelayedEnvelope {
    std::uint64_t sequence;
    Time send_time;
    std::string bytes;  // Without the fields of the stream.
  };

  [[nodiscard]] Time get_relay_deadline() const;
  void send_frame(ConnectionId connection_id, control::StreamPath path, std::uint64_t sequence,
                  std::string_view bytes);

  Runtime& runtime_;
  ConnectionId session_id_;
  std::uint64_t stream_id_;
  ConnectionId relay_id_ = kNoConnection;
  std::uint64_t sent_sequence_ = 0;
  std::uint64_t received_sequence_ = 0;  // Of the last envelope that was delivered.
  bool is_leader_saturated_ = false;
  Time acknowledgement_time_ = kNever;
  std::deque<RelayedEnvelope> unacknowledged_envelopes_;
  std::map<std::uint64_t, control::Envelope> buffered_envelopes_;  // By sequence.
};

}  // namespace ramvol
