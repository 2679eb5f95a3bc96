// Lets only connections with a currently valid credential reach the rest of the daemon. It ends a
// connection as soon as its token expires or is revoked, or its secret is replaced. Not
// thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "auth/audit_log.h"
#include "auth/credential_frames.h"
#include "base/timer_queue.h"
#include "node_agent/local_access_table.h"

namespace ramvol {

class ConnectionGuard final : public ConnectionHandler {
 public:
  // Gives the runtime the key ring of `table`, now and after each change. `handler` gets the events
  // of valid connections, and a second handle_accept() when a proxy names its caller.
  ConnectionGuard(Runtime& runtime, LocalAccessTable& table, ConnectionHandler& handler);

  void handle_accept(ConnectionId connection_id, const Principal& principal) override;
  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;

  // Returns the holder of `ticket`, or null unless it could connect now. The result is valid until
  // the next call. It is for a node that forwards the requests of many callers on one connection.
  const Principal* find_valid_caller(std::string_view ticket);

 private:
  struct Refusal {
    std::optional<DenialCause> cause;  // Without one, the initiator sees only a broken connection.
    std::string message;
    Claims claims;
  };

  [[nodiscard]] std::optional<Refusal> find_refusal(const Principal& principal) const;
  void adopt_caller(ConnectionId connection_id, Bytes ticket);
  void apply_table();
  void check_connections();
  void send_interim_credential(ConnectionId connection_id, const Principal& principal);
  void watch_expiry(WallTime expiry_time);
  void deny_connection(ConnectionId connection_id, const Refusal& refusal, bool has_handled_frames);

  Runtime& runtime_;
  LocalAccessTable& table_;
  ConnectionHandler& handler_;
  TimerQueue timers_;
  AuditLog audit_log_{runtime_};
  std::optional<KeyId> secret_id_;  // These two follow the key ring.
  std::optional<KeyId> next_secret_id_;
  // The connections with the cluster secret that have sent no frame, and so may name a caller.
  absl::flat_hash_set<ConnectionId> unused_node_ids_;
  absl::flat_hash_set<ConnectionId> denied_ids_;  // Open until their initiators have read why.
  WallTime next_expiry_time_ = kNoExpiry;         // No open connection expires earlier.
  TimerId expiry_timer_;
  absl::flat_hash_map<std::string, Principal> callers_by_ticket_;  // Saves their decryption.
};

}  // namespace ramvol
