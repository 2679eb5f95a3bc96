#include "auth/hello.h"

#include <algorithm>
#include <cstdlib>

#include "auth/ticket.h"
#include "base/error.h"

namespace ramvol::net {

static_assert(Record<Hello> && sizeof(Hello) == 64);

Hello make_hello(const Principal& principal, TransportKind transport_kind,
                 const Address& node_address) {
  Hello hello{
      .transport_kind = transport_kind, .access = Access::kCluster, .node_address = node_address};
  if (!principal.ticket.empty()) {
    hello.access = Access::kTicket;
    hello.subject = principal.ticket.size();
  } else if (!principal.has_cluster_secret()) {
    hello.access = principal.claims.is_read_only ? Access::kReadOnlyToken : Access::kReadWriteToken;
    hello.subject = get_value(principal.claims.volume_id);
  }
  arc4random_buf(hello.nonce.data(), hello.nonce.size());
  return hello;
}

// TLS sends the PSK identity unencrypted.
bool has_node_mark(Bytes first_bytes) {
  const std::size_t offset =
      to_string_view(first_bytes).find(kHandshakeMagic.data(), 0, kHandshakeMagic.size());
  Bytes rest = first_bytes.subspan(std::min(offset, first_bytes.size()));
  const std::optional<Hello> hello = consume_record<Hello>(rest);
  return hello && hello->mark == kNodeMark;
}

HelloVerdict check_hello(const Hello& hello, TransportKind transport_kind,
                         const AcceptPolicy& policy) {
  if (hello.magic != kHandshakeMagic ||
      (hello.version != kHandshakeVersion && hello.version != kNodeProofVersion) ||
      hello.access < Access::kCluster || hello.access > Access::kTicket ||
      get_ticket_bytes(hello) > kMaxTicketBytes) {
    return HelloVerdict::kUnsupported;
  }
  const bool is_shared_memory = hello.transport_kind == TransportKind::kSharedMemory;
  if ((is_shared_memory ? TransportKind::kUnix : hello.transport_kind) != transport_kind) {
    return HelloVerdict::kWrongTransport;
  }
  if (policy.requires_tls && transport_kind != TransportKind::kTls) {
    return HelloVerdict::kTlsRequired;
  }
  if (hello.node_address != policy.node_address && hello.node_address != policy.bound_address) {
    return HelloVerdict::kWrongNode;
  }
  return HelloVerdict::kAccepted;
}

std::optional<Credential> derive_claimed_credential(const Hello& hello, std::string_view ticket,
                                                    const AcceptPolicy& policy) {
  if (hello.access == Access::kTicket) {
    return policy.token_key ? open_ticket(*policy.token_key, ticket) : std::nullopt;
  }
  const bool names_next_secret = hello.access == Access::kCluster && policy.next_secret &&
                                 KeyId{hello.subject} == compute_key_id(*policy.next_secret);
  const Key& secret = names_next_secret ? *policy.next_secret : policy.secret;
  Principal principal = Principal::make_node();
  if (hello.access != Access::kCluster) {
    const VolumeId clone_id{hello.subject};
    principal = Principal::make_volume_holder(clone_id, hello.access == Access::kReadOnlyToken);
    principal.derive_volume_key = [secret, clone_id](VolumeId layer_id, VolumeAccess /*access*/) {
      return derive_layer_key(secret, clone_id, layer_id);
    };
  }
  principal.claims.key_id = compute_key_id(secret);
  return derive_credential(secret, principal);
}

Error make_verdict_error(HelloVerdict verdict, const Hello& hello) {
  std::string cause = fmt::format("the node does not support handshake version={}", hello.version);
  if (verdict == HelloVerdict::kUnsupported && hello.access == Access::kTicket) {
    cause = "the node runs a release before 0.4.0, which does not know this kind of token";
  } else if (verdict == HelloVerdict::kUnknownTicket) {
    cause =
        "the token was changed, belongs to another cluster, or was revoked by `cluster "
        "rotate-secret --revoke-tokens`";
  } else if (verdict == HelloVerdict::kWrongNode) {
    cause = fmt::format("address={} is not an address of the node; use the one that it advertises",
                        hello.node_address);
  } else if (verdict == HelloVerdict::kWrongTransport) {
    cause = "the handshake was relayed from another kind of socket";
  } else if (verdict == HelloVerdict::kTlsRequired) {
    cause = "the node requires TLS on this connection; use the same tls setting on both sides";
  }
  return {ErrorCode::kPermissionDenied, "handshake refused: " + cause};
}

}  // namespace ramvol::net
