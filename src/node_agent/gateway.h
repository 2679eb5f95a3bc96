// Forwards the root requests of this node's clients on the node's session, so that a job costs the
// root leader no connection. Requests beyond the leader's credit wait here. The gateway never
// repeats a request and stores nothing: the client retries, and its attempts carry their own fence.
// docs/design/gateway.md describes the protocol. Not thread-safe.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>

#include "control/fair_request_queue.h"
#include "control/request_class.h"
#include "node_agent/root_session.h"

namespace ramvol {

class Gateway {
 public:
  // Completes and sends the answer to a held probe. It has the leader's clock if the gateway is
  // ready, and otherwise a GatewaySearch.
  using ProbeHandler = std::function<void(const RequestOrigin&, control::Response)>;

  Gateway(Runtime& runtime, const ReplicaHost& host, RootSession& session, LocalState& local_state,
          const NodeAgentOptions& options, ProbeHandler probe_handler);

  [[nodiscard]] control::GatewayState get_state() const;

  // Returns whether this node should forward requests for the sender of `probe`.
  [[nodiscard]] bool accepts_client(const control::ProbeRequest& probe) const;

  // Passes the probe to the handler once the root leader is confirmed, or after a short delay.
  void hold_probe(const RequestOrigin& origin, const control::ProbeRequest& probe);

  // Returns false, and does nothing, if the node has no session that can carry requests.
  bool forward_request(const RequestOrigin& origin, const Principal& principal,
                       const control::Request& request);

  // Drops the waiting requests of a client.
  void handle_close(ConnectionId connection_id);

 private:
  struct WaitingRequest {
    RequestOrigin origin;
    TenantId tenant_id;
    Time arrival_time;
    control::Envelope envelope;
  };

  struct ForwardedRequest {
    RequestOrigin origin;
    TenantId tenant_id;
    RequestClass request_class;
  };

  struct TenantState {
    std::size_t credit = 0;  // From the leader's latest answer for this tenant. 0 before the first.
  };

  using Queue = FairRequestQueue<WaitingRequest, TenantState>;

  Queue& get_queue(RequestClass request_class) { return queues_[get_value(request_class)]; }
  [[nodiscard]] std::size_t get_standing_credit(RequestClass request_class) const;
  void send_requests(RequestClass request_class);
  void send_leader_probe();

  void handle_leader_envelope(control::Envelope& envelope);
  void handle_answer(control::Envelope& envelope);
  void relay_queue_notice();
  void schedule_own_notices();
  void handle_session_change();
  // Answers the waiting requests that have arrived before `end_time`.
  void return_waiting_requests(Time end_time, const control::Response& response);
  void answer_expired_probes();
  void answer_with_leader_clock(const RequestOrigin& origin);
  void answer_with_search(const RequestOrigin& origin);
  void select_peer_addresses();

  [[nodiscard]] bool is_awaiting_leader() const {
    return !held_probes_.empty() || !forwarded_requests_.empty() ||
           runtime_.get_time() < next_probe_deadline_;
  }
  // Call it before a probe is held or a request is forwarded.
  void start_silence_timer();
  void check_silence();

  Runtime& runtime_;
  const ReplicaHost& host_;
  RootSession& session_;
  LocalState& local_state_;
  const NodeAgentOptions& options_;
  ProbeHandler probe_handler_;
  TimerQueue timers_;

  std::array<Queue, kRequestClassCount> queues_;
  std::map<std::uint64_t, ForwardedRequest> forwarded_requests_;  // By their ids on the session.
  std::uint64_t request_count_ = 0;
  std::multimap<Time, RequestOrigin> held_probes_;  // By deadline.
  std::uint64_t leader_probe_id_ = 0;               // Of the gateway's own unanswered probe.
  TimerId probe_timer_;
  Time next_probe_deadline_{};  // By which the client of an expired probe repeats it.
  std::set<Address> peer_addresses_;
  Time peer_selection_time_{};  // Of the next select_peer_addresses().

  // The latest reading, until the leader is silent or refuses an attempt. It is never extrapolated,
  // so no error of this node's clock can move an attempt's deadline beyond that of its call.
  std::optional<control::LeaderClock> leader_clock_;
  Time leader_clock_time_{};        // Of its arrival.
  bool sends_own_notices_ = false;  // That status was of a saturated leader.
  TimerId notice_timer_;
  Time silence_start_time_{};
  TimerId silence_timer_;
};

}  // namespace ramvol
