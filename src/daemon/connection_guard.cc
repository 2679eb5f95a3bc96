#include "daemon/connection_guard.h"

#include "auth/authorization.h"
#include "auth/ticket.h"
#include "base/coverage.h"

namespace ramvol {
namespace {

// An immediate close could reset the connection before its initiator has read the denial.
constexpr Duration kDenialLingerTime = 1s;
// The wall clock can jump, so no timer is set for the expiry itself.
constexpr Duration kExpiryCheckInterval = 500ms;

}  // namespace

ConnectionGuard::ConnectionGuard(Runtime& runtime, LocalAccessTable& table,
                                 ConnectionHandler& handler)
    : runtime_(runtime), table_(table), handler_(handler), timers_(runtime) {
  table.change_observer = [this] { apply_table(); };
  apply_table();
}

std::optional<ConnectionGuard::Refusal> ConnectionGuard::find_refusal(
    const Principal& principal) const {
  const Claims& claims = principal.claims;
  if (table_.is_outdated() && !principal.has_cluster_secret()) {
    return Refusal{std::nullopt, "this node was removed, so it serves no token", claims};
  }
  if (claims.token_id == kNoToken) {
    if (!secret_id_ || claims.key_id == secret_id_ || claims.key_id == next_secret_id_) {
      return std::nullopt;
    }
    return Refusal{DenialCause::kUnknownKey,
                   "`cluster rotate-secret` has replaced the secret of this credential", claims};
  }
  const std::string token = "token=" + format_token_id(claims.token_id);
  const std::optional<TokenKey>& token_key = table_.get_key_ring().token_key;
  if (!token_key || token_key->key_id != claims.key_id) {
    return Refusal{DenialCause::kRevoked,
                   token + " was revoked by `cluster rotate-secret --revoke-tokens`", claims};
  }
  if (const auto id =
          find_revoked_id(claims, std::bind_front(&LocalAccessTable::is_revoked, &table_))) {
    return Refusal{DenialCause::kRevoked,
                   TokenId{*id} == claims.token_id ? token + " was revoked"
                   : TenantId{*id} == claims.tenant_id
                       ? token + " was revoked, because its tenant was deleted"
                       : fmt::format("{} was revoked together with token={}, which had created it",
                                     token, format_token_id(TokenId{*id})),
                   claims};
  }
  if (runtime_.get_wall_time() >= claims.expiry_time) {
    return Refusal{DenialCause::kExpired,
                   fmt::format("{} expired at {}; {}", token, format_expiry(claims.expiry_time),
                               claims.role == Role::kOperator
                                   ? "it stood in for a replaced secret, so update secret_file"
                                   : "create another with `ramvol token create`"),
                   claims};
  }
  return std::nullopt;
}

void ConnectionGuard::handle_accept(ConnectionId connection_id, const Principal& principal) {
  if (const std::optional<Refusal> refusal = find_refusal(principal)) {
    return deny_connection(connection_id, *refusal, /*has_handled_frames=*/false);
  }
  if (principal.has_cluster_secret()) {
    unused_node_ids_.insert(connection_id);
  }
  send_interim_credential(connection_id, principal);
  watch_expiry(principal.claims.expiry_time);
  handler_.handle_accept(connection_id, principal);
}

void ConnectionGuard::handle_frame(ConnectionId connection_id, const Frame& frame) {
  if (!denied_ids_.empty() && denied_ids_.contains(connection_id)) {
    return;
  }
  const bool may_name_caller =
      !unused_node_ids_.empty() && unused_node_ids_.erase(connection_id) > 0;
  if (frame.type != FrameType::kCallerIdentity) {
    handler_.handle_frame(connection_id, frame);
  } else if (may_name_caller) {
    adopt_caller(connection_id, frame.body);
  } else {  // Its next frames must not get the rights of their forwarder.
    handler_.handle_close(connection_id, CloseReason::kBroken);
    runtime_.close(connection_id);
  }
}

void ConnectionGuard::handle_close(ConnectionId connection_id, CloseReason reason) {
  unused_node_ids_.erase(connection_id);
  handler_.handle_close(connection_id, reason);
}

void ConnectionGuard::adopt_caller(ConnectionId connection_id, Bytes ticket) {
  const std::optional<TokenKey>& token_key = table_.get_key_ring().token_key;
  const auto caller = token_key ? open_ticket(*token_key, to_string_view(ticket)) : std::nullopt;
  if (!caller) {
    return deny_connection(connection_id,
                           {DenialCause::kUnknownKey, "the node does not have the token's key"},
                           /*has_handled_frames=*/false);
  }
  runtime_.replace_principal(connection_id, caller->principal);
  handle_accept(connection_id, caller->principal);
}

const Principal* ConnectionGuard::find_valid_caller(std::string_view ticket) {
  constexpr std::size_t kMaxCallerCount = 4096;
  auto entry = callers_by_ticket_.find(absl::string_view(ticket.data(), ticket.size()));
  if (entry == callers_by_ticket_.end()) {
    const std::optional<TokenKey>& token_key = table_.get_key_ring().token_key;
    const auto caller = token_key ? open_ticket(*token_key, ticket) : std::nullopt;
    if (!caller) {
      return nullptr;
    }
    if (callers_by_ticket_.size() >= kMaxCallerCount) {
      callers_by_ticket_.clear();
    }
    entry = callers_by_ticket_.emplace(std::string(ticket), caller->principal).first;
  }
  return find_refusal(entry->second) ? nullptr : &entry->second;
}

void ConnectionGuard::apply_table() {
  const KeyRing& key_ring = table_.get_key_ring();
  const auto compute_id = [](const std::optional<Key>& secret) {
    return secret ? std::optional(compute_key_id(*secret)) : std::nullopt;
  };
  secret_id_ = compute_id(key_ring.secret);
  next_secret_id_ = compute_id(key_ring.next_secret);
  runtime_.set_key_ring(key_ring);
  check_connections();
}

void ConnectionGuard::check_connections() {
  next_expiry_time_ = kNoExpiry;
  std::map<ConnectionId, Refusal> refusals;
  const auto refused_ids = runtime_.find_accepted_connections(
      [&](ConnectionId connection_id, const Principal& principal) {
        if (denied_ids_.contains(connection_id)) {
          return false;
        }
        send_interim_credential(connection_id, principal);
        std::optional<Refusal> refusal = find_refusal(principal);
        if (!refusal) {
          watch_expiry(principal.claims.expiry_time);
          return false;
        }
        return refusals.emplace(connection_id, std::move(*refusal)).second;
      });
  for (const ConnectionId connection_id : refused_ids) {
    mark_rare_branch("daemon.end_credential");
    deny_connection(connection_id, refusals.at(connection_id), /*has_handled_frames=*/true);
  }
}

// Only a client that is connected during the rotation gets one, so the old secret opens nothing
// afterwards.
void ConnectionGuard::send_interim_credential(ConnectionId connection_id,
                                              const Principal& principal) {
  const std::optional<KeyId> new_secret_id = next_secret_id_ ? next_secret_id_ : secret_id_;
  if (principal.has_cluster_secret() && principal.claims.key_id != new_secret_id &&
      !table_.get_interim_credential().empty()) {
    runtime_.send(connection_id, FrameType::kInterimCredential,
                  {to_bytes(table_.get_interim_credential())}, {});
  }
}

void ConnectionGuard::watch_expiry(WallTime expiry_time) {
  next_expiry_time_ = std::min(next_expiry_time_, expiry_time);
  if (next_expiry_time_ != kNoExpiry && !timers_.is_pending(expiry_timer_)) {
    expiry_timer_ = timers_.schedule(kExpiryCheckInterval, [this] {
      if (runtime_.get_wall_time() >= next_expiry_time_) {
        check_connections();
      }
      watch_expiry(kNoExpiry);
    });
  }
}

void ConnectionGuard::deny_connection(ConnectionId connection_id, const Refusal& refusal,
                                      bool has_handled_frames) {
  if (!refusal.cause) {  // The token may be valid on the other nodes.
    handle_close(connection_id, CloseReason::kBroken);
    return runtime_.close(connection_id);
  }
  audit_log_.record_event(refusal.claims,
                          {.action = "connect",
                           .tenant_id = refusal.claims.tenant_id,
                           .error = Error{ErrorCode::kPermissionDenied, refusal.message}});
  send_denial(runtime_, connection_id, {*refusal.cause, has_handled_frames}, refusal.message);
  runtime_.flush();  // A proxy closes its connections at once.
  unused_node_ids_.erase(connection_id);
  denied_ids_.insert(connection_id);
  handler_.handle_close(connection_id, CloseReason::kBroken);
  timers_.schedule(kDenialLingerTime, [this, connection_id] {
    denied_ids_.erase(connection_id);
    runtime_.close(connection_id);
  });
}

}  // namespace ramvol
