// Control requests to any number of nodes, over one connection per path. An idle connection is
// closed, so that long-lived clients cost the root leader nothing. Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "base/runtime.h"
#include "base/timer_queue.h"
#include "control/control.pb.h"
#include "link/path.h"

namespace ramvol {

enum class RpcFailure : std::uint8_t {
  kRefused,          // The request was not delivered.
  kUnauthenticated,  // The request was not delivered.
  kUnanswered,       // A timeout or a broken connection. The request may have been delivered.
};

using RpcResult = tl::expected<control::Response, RpcFailure>;

RpcFailure get_rpc_failure(CloseReason reason);

// Destroying the channel drops the pending callbacks.
class RpcChannel final : private ConnectionHandler {
 public:
  explicit RpcChannel(Runtime& runtime) : runtime_(runtime), timers_(runtime) {}
  ~RpcChannel() override;

  // `callback` runs exactly once, and never inside this call. A queue notice on `path`
  // restarts `timeout`. With `awaits_handshake`, it does not end while is_awaiting_handshake().
  void send_request(const Path& path, control::Request request, Duration timeout,
                    std::function<void(RpcResult)> callback, bool awaits_handshake = false);

  // Returns whether the node's machine has accepted the connection on `path`.
  [[nodiscard]] bool is_established(const Path& path) const;
  // Returns whether it has yet to.
  [[nodiscard]] bool is_connecting(const Path& path) const {
    return connection_ids_.contains(path) && !is_established(path);
  }
  // Returns whether a new connection on `path` has reached the node's machine, less than
  // ControlTuning::kMaxHandshakeWait ago, and waits for its daemon. Another would only queue behind
  // it.
  [[nodiscard]] bool is_awaiting_handshake(const Path& path) const;

  // Returns whether the node's daemon has sent a part of its handshake since the previous call.
  bool check_handshake_progress(const Path& path);

  // Restarts the timeouts on `path`, unless its machine has not accepted the connection, or that
  // has been silent for ControlTuning::kMaxOverloadSilence.
  void extend_timeouts(const Path& path);

  // Keeps the present connection on `path` open while it is idle, instead of the one that was kept
  // before. `close_observer` runs if it closes nevertheless.
  void keep_connection(const Path& path, std::function<void()> close_observer);

  // Returns when a root leader last said that requests of this channel are waiting for their turn.
  [[nodiscard]] Time get_queue_notice_time() const { return queue_notice_time_; }

 private:
  struct Call {
    std::function<void(RpcResult)> callback;
    Duration timeout;
    bool awaits_handshake;
    TimerId timeout_timer;
  };

  struct Connection {
    Path path;
    std::map<std::uint64_t, Call> calls;  // By request id.
    Time silence_start_time{};  // Of the last frame, or of the first call after an idle period.
    Time handshake_deadline{};  // Until the first frame.
    Time queue_notice_time{};
    TimerId idle_timer;
  };

  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;
  void schedule_timeout(ConnectionId connection_id, std::uint64_t request_id, Duration delay);
  void handle_timeout(ConnectionId connection_id, std::uint64_t request_id);
  void complete_call(ConnectionId connection_id, std::uint64_t request_id, RpcResult result);
  void start_idle_timer(ConnectionId connection_id, Duration delay);
  void close_connection(ConnectionId connection_id, RpcFailure failure);

  Runtime& runtime_;
  TimerQueue timers_;
  std::map<Path, ConnectionId> connection_ids_;
  std::map<ConnectionId, Connection> connections_;
  ConnectionId kept_id_ = kNoConnection;
  std::function<void()> close_observer_;
  std::uint64_t request_count_ = 0;
  Time queue_notice_time_{};
};

}  // namespace ramvol
