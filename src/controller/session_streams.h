// The root leader's ends of the nodes' SessionStreams. Everything that the controller sends passes
// through here. Each stream answers on the path that its node has last used. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "base/timer_queue.h"
#include "control/session_stream.h"

namespace ramvol {

class SessionStreams {
 public:
  SessionStreams(Runtime& runtime, TimerQueue& timers) : runtime_(runtime), timers_(timers) {}

  void set_leader_saturated(bool is_saturated) { is_leader_saturated_ = is_saturated; }

  // Takes an envelope that a holder of the cluster secret has sent on `connection_id`. Calls
  // `deliver` with each envelope that is now in order, and with the connection of its session.
  void receive_envelope(ConnectionId connection_id, control::Envelope& envelope,
                        absl::FunctionRef<void(ConnectionId, control::Envelope&)> deliver);

  // These also serve connections without a stream, such as those of clients.
  void send_envelope(ConnectionId connection_id, const control::Envelope& envelope) {
    send_encoded_envelope(connection_id, envelope.SerializeAsString());
  }
  void send_encoded_envelope(ConnectionId connection_id, std::string bytes);
  void send_command(ConnectionId connection_id, control::NodeCommand command);

  void handle_close(ConnectionId connection_id);
  // Puts all that has been sent, and all that follows, on the sessions' own connections.
  void abandon_relays();

 private:
  struct Session {
    SessionStream stream;
    bool has_deadline = false;  // It is in sessions_with_deadlines_.
  };

  Session* find_or_add_session(ConnectionId connection_id, const control::Envelope& envelope);
  void watch_deadline(Session& session);
  void handle_deadlines();

  Runtime& runtime_;
  TimerQueue& timers_;
  absl::flat_hash_map<ConnectionId, std::unique_ptr<Session>> sessions_;
  absl::flat_hash_map<std::uint64_t, Session*> sessions_by_stream_id_;
  // One timer serves all of them, so that their acknowledgements share a wake-up and a packet.
  std::vector<Session*> sessions_with_deadlines_;
  TimerId deadline_timer_;
  bool is_leader_saturated_ = false;
};

}  // namespace ramvol
