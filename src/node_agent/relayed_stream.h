// A node's end of its SessionStream. While the root leader of a large cluster is busy, it sends
// through one of a few relays (SessionRelay), so that the leader pays for batches instead of
// packets. It uses a relay only after a probe has come back through it. Not thread-safe.
#pragma once

#include <functional>
#include <optional>

#include "base/timer_queue.h"
#include "control/control_tuning.h"
#include "control/session_stream.h"

namespace ramvol {

class RelayedStream final : private ConnectionHandler {
 public:
  // `deliver` gets the leader's envelopes in order. It may reset the session.
  RelayedStream(Runtime& runtime, const ControlTuning& tuning,
                std::function<void(control::Envelope&)> deliver)
      : runtime_(runtime), tuning_(tuning), deliver_(std::move(deliver)), timers_(runtime) {}
  ~RelayedStream() override { runtime_.close(relay_id_); }

  // `session_id` is kNoConnection between two sessions.
  void reset_session(ConnectionId session_id);

  void send_envelope(const control::Envelope& envelope);
  void receive_envelope(control::Envelope& envelope);
  // Returns whether `envelope` is for a node that uses this one as its relay.
  [[nodiscard]] bool is_foreign(const control::Envelope& envelope) const {
    return envelope.stream_id() != 0 &&
           (!stream_ || envelope.stream_id() != stream_->get_stream_id());
  }

  // Returns whether no relay is in use or being probed, and the backoff after a failure has ended.
  [[nodiscard]] bool may_start_relay() const;
  // Takes the next step towards a relay. Does nothing on the leader and on the preferred relays.
  void start_relay(const control::ClusterView& view, const Address& node_address);
  // Keeps the connection, which saves the relay a handshake when the leader is next busy.
  void suspend_relay();

 private:
  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;
  void handle_relay_failure();
  void schedule_deadline();

  Runtime& runtime_;
  const ControlTuning& tuning_;
  std::function<void(control::Envelope&)> deliver_;
  TimerQueue timers_;
  ConnectionId session_id_ = kNoConnection;
  std::optional<SessionStream> stream_;  // From the session's first need of a relay.
  TimerId deadline_timer_;

  ConnectionId relay_id_ = kNoConnection;
  TimerId probe_timer_;
  std::size_t candidate_offset_ = 0;
  std::size_t failure_count_ = 0;  // Since a relay last worked for ControlTuning::kStableRelayTime.
  Time relay_start_time_ = kNever;
  Time backoff_end_time_{};
};

}  // namespace ramvol
