#include "net/admission.h"

#include "base/error.h"

namespace ramvol::net {
namespace {

// A tenant can create tokens for its volumes, so those count too. A cluster with one team has only
// volume tokens that the secret has created, and they may take the whole share of the tokens.
bool counts_for_tenant(const Claims& claims) {
  return claims.role == Role::kTenant ||
         (claims.role == Role::kVolume && !claims.parent_ids.empty());
}

}  // namespace

void Admission::start_handshake(ConnectionId connection_id, Time now) {
  clock_.advance(now);
  handshake_deadlines_[connection_id] = clock_.get_elapsed() + options_.handshake_timeout;
}

bool Admission::is_handshake_late(ConnectionId connection_id) const {
  const auto deadline = handshake_deadlines_.find(connection_id);
  return deadline != handshake_deadlines_.end() &&
         deadline->second - clock_.get_elapsed() < options_.handshake_timeout / 5;
}

// Readers must not keep out a writer, nor tokens the node's peers.
Result<void> Admission::check_token_limits(const Claims& claims) const {
  const bool is_read_only = claims.is_read_only;
  const auto counts = token_counts_.find({get_account_id(claims), is_read_only});
  const std::size_t connection_count =
      counts != token_counts_.end() ? counts->second.connection_count : 0;
  if (claims.role == Role::kVolume && connection_count >= options_.max_connections_per_volume) {
    return make_error(ErrorCode::kBusy,
                      "the {} tokens of volume_id={} have reached max_connections_per_volume={}",
                      is_read_only ? "read-only" : "read-write", claims.volume_id,
                      options_.max_connections_per_volume);
  }
  if (const auto tenant = tenant_counts_.find(claims.tenant_id);
      counts_for_tenant(claims) && tenant != tenant_counts_.end() &&
      tenant->second >= options_.max_accepted_connections / 2) {
    return make_error(ErrorCode::kBusy,
                      "the tokens of tenant_id={} have half of max_accepted_connections={}",
                      claims.tenant_id, options_.max_accepted_connections);
  }
  if (token_connection_count_ >= options_.max_accepted_connections * 7 / 8 ||
      (is_read_only && read_only_connection_count_ >= options_.max_accepted_connections * 3 / 4)) {
    return make_error(ErrorCode::kBusy,
                      "tokens have reached their share of max_accepted_connections={}",
                      options_.max_accepted_connections);
  }
  return {};
}

Result<void> Admission::finish_handshake(ConnectionId connection_id, const Principal& principal,
                                         bool is_marked_as_node) {
  handshake_deadlines_.erase(connection_id);
  const std::size_t max_count = options_.max_accepted_connections;
  if (!(is_marked_as_node && principal.has_cluster_secret()) &&
      connections_.size() >= max_count - max_count / 16) {
    return make_error(ErrorCode::kBusy,
                      "clients have reached their share of max_accepted_connections={}", max_count);
  }
  const Claims& claims = principal.claims;
  std::optional<Account> account;
  if (has_resource_limits(claims)) {
    RAMVOL_RETURN_IF_ERROR(check_token_limits(claims));
    account = {get_account_id(claims), claims.is_read_only};
    ++token_counts_[*account].connection_count;
    ++token_connection_count_;
    read_only_connection_count_ += claims.is_read_only ? 1 : 0;
  }
  connections_[connection_id] = {account, claims.role == Role::kTenant
                                              ? options_.max_rings_per_tenant
                                              : options_.max_rings_per_volume};
  if (counts_for_tenant(claims)) {
    connections_[connection_id].tenant_id = claims.tenant_id;
    ++tenant_counts_[claims.tenant_id];
  }
  return {};
}

bool Admission::admit_rings(ConnectionId connection_id) {
  AdmittedConnection& connection = connections_.at(connection_id);
  if (!connection.account) {
    return true;
  }
  std::size_t& ring_count = token_counts_[*connection.account].ring_count;
  connection.has_rings = ring_count < connection.max_ring_count;
  ring_count += connection.has_rings ? 1 : 0;
  return connection.has_rings;
}

void Admission::remove_connection(ConnectionId connection_id) {
  handshake_deadlines_.erase(connection_id);
  const auto node = connections_.extract(connection_id);
  if (node.empty() || !node.mapped().account) {
    return;
  }
  if (const std::optional<TenantId> tenant_id = node.mapped().tenant_id;
      tenant_id && --tenant_counts_[*tenant_id] == 0) {
    tenant_counts_.erase(*tenant_id);
  }
  const auto counts = token_counts_.find(*node.mapped().account);
  --token_connection_count_;
  read_only_connection_count_ -= counts->first.second ? 1 : 0;
  counts->second.ring_count -= node.mapped().has_rings ? 1 : 0;
  if (--counts->second.connection_count == 0) {
    token_counts_.erase(counts);
  }
}

std::optional<ConnectionId> Admission::take_oldest_handshake() {
  if (!has_pending_handshake()) {
    return std::nullopt;
  }
  return handshake_deadlines_.extract(handshake_deadlines_.begin()).key();
}

std::optional<ConnectionId> Admission::take_expired_handshake() {
  if (!has_pending_handshake() || handshake_deadlines_.begin()->second > clock_.get_elapsed()) {
    return std::nullopt;
  }
  return take_oldest_handshake();
}

}  // namespace ramvol::net
