// Counts accepted connections against their limits, and times their handshakes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "auth/resource_account.h"
#include "net/transport_options.h"

namespace ramvol::net {

class Admission {
 public:
  // advance_clock() must be called this often while a handshake is pending.
  static constexpr Duration kClockInterval = 250ms;

  explicit Admission(const TransportOptions& options) : options_(options) {}

  [[nodiscard]] bool is_full() const {
    return handshake_deadlines_.size() + connections_.size() >= options_.max_accepted_connections;
  }

  void start_handshake(ConnectionId connection_id, Time now);
  // Returns whether so little of the handshake's time is left that its key exchange is likely to be
  // wasted. In a lasting backlog, each one would otherwise start just before its timeout.
  [[nodiscard]] bool is_handshake_late(ConnectionId connection_id) const;
  // Fails if the initiator is no node, and its kind has too many connections.
  Result<void> finish_handshake(ConnectionId connection_id, const Principal& principal,
                                bool is_marked_as_node = false);
  // Returns whether an admitted connection may have shared rings, and counts them if so.
  bool admit_rings(ConnectionId connection_id);
  // Does nothing for an unknown connection.
  void remove_connection(ConnectionId connection_id);

  void advance_clock(Time now) { clock_.advance(now); }
  [[nodiscard]] bool has_pending_handshake() const { return !handshake_deadlines_.empty(); }

  // Each removes and returns the connection whose handshake started first, if there is one.
  std::optional<ConnectionId> take_oldest_handshake();
  std::optional<ConnectionId> take_expired_handshake();

 private:
  using Account = std::pair<AccountId, bool>;  // With is_read_only.
  struct TokenCounts {
    std::size_t connection_count = 0;
    std::size_t ring_count = 0;
  };
  struct AdmittedConnection {
    std::optional<Account> account;
    std::size_t max_ring_count = 0;
    std::optional<TenantId> tenant_id;  // In whose count it is.
    bool has_rings = false;
  };

  [[nodiscard]] Result<void> check_token_limits(const Claims& claims) const;

  const TransportOptions& options_;
  RunningClock clock_{2 * kClockInterval};
  std::map<ConnectionId, Duration> handshake_deadlines_;  // Ids increase with the accept time.
  absl::flat_hash_map<ConnectionId, AdmittedConnection> connections_;
  absl::flat_hash_map<Account, TokenCounts> token_counts_;    // Has no zero connection_count.
  absl::flat_hash_map<TenantId, std::size_t> tenant_counts_;  // Has no zeros.
  std::size_t token_connection_count_ = 0;
  std::size_t read_only_connection_count_ = 0;
};

}  // namespace ramvol::net
