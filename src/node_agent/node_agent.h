// The control plane of one daemon. It keeps the node's session with the root leader, answers or
// forwards the control frames of accepted connections, and runs the controller while this node
// leads the root group. Sans-IO and not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "auth/audit_log.h"
#include "control/encoding.h"
#include "node_agent/gateway.h"
#include "node_agent/root_session.h"
#include "node_agent/session_relay.h"

namespace ramvol {

class Controller;

class NodeAgent final : public ConnectionHandler, private Poller {
 public:
  // Registers pollers, which must run after that of `host`.
  NodeAgent(Runtime& runtime, ReplicaHost& host, NodeAgentOptions options);
  ~NodeAgent() override;

  void handle_accept(ConnectionId connection_id, const Principal& principal) override;
  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;

  RootSession& get_session() { return session_; }
  LocalAccessTable& get_access_table() { return session_.get_access_table(); }

  [[nodiscard]] bool has_connection(ConnectionId connection_id) const {
    return principals_.contains(connection_id) || connection_id == session_.get_connection_id();
  }

 private:
  Time poll() override;
  // Starts or stops the controller, as the leadership of the root group changes.
  void update_controller();
  // Returns null unless this node leads the root group and has loaded its records.
  Controller* find_controller();
  void handle_session_envelope(ConnectionId connection_id, control::Envelope& envelope,
                               const Frame& frame);
  void handle_request(const RequestOrigin& origin, const Principal& principal,
                      const control::Request& request);
  // Returns when the next one is due.
  Time answer_delayed_probes();
  void handle_probe(const RequestOrigin& origin, const Principal& principal,
                    const control::ProbeRequest& request);
  void answer_held_probe(const RequestOrigin& origin, control::Response response);
  // `response` has the leader's clock if this node answers as a ready gateway.
  void answer_probe(const RequestOrigin& origin, const Principal& principal,
                    const control::ProbeRequest& request, control::Response response = {});

  Runtime& runtime_;
  ReplicaHost& host_;
  NodeAgentOptions options_;
  LocalState local_state_;
  RootSession session_;
  Gateway gateway_;
  SessionRelay relay_{runtime_, session_};
  AuditLog audit_log_{runtime_};
  absl::flat_hash_map<ConnectionId, Principal> principals_;
  std::unique_ptr<Controller> controller_;
  Time next_load_time_{};
  std::deque<std::pair<Time, RequestOrigin>> delayed_probes_;  // With their deadlines.
};

}  // namespace ramvol
