#include "auth/hello.h"

#include <cstdlib>

#include "base/error.h"

namespace ramvol::net {

static_assert(Record<Hello> && sizeof(Hello) == 64);

Hello make_hello(const Principal& principal, TransportKind transport_kind,
                 const Address& node_address) {
  Hello hello{
      .transport_kind = transport_kind, .access = Access::kCluster, .node_address = node_address};
  if (!principal.has_cluster_secret()) {
    hello.access = principal.claims.is_read_only ? Access::kReadOnlyToken : Access::kReadWriteToken;
    hello.token_volume_id = principal.claims.volume_id;
  }
  arc4random_buf(hello.nonce.data(), hello.nonce.size());
  return hello;
}

HelloVerdict check_hello(const Hello& hello, TransportKind transport_kind,
                         const AcceptPolicy& policy) {
  if (hello.magic != kHandshakeMagic ||
      (hello.version != kHandshakeVersion && hello.version != kNodeProofVersion) ||
      hello.access < Access::kCluster || hello.access > Access::kReadOnlyToken) {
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

Credential derive_claimed_credential(const Hello& hello, const Key& secret) {
  Principal principal = Principal::make_node();
  if (hello.access != Access::kCluster) {
    principal = Principal::make_volume_holder(hello.token_volume_id,
                                              hello.access == Access::kReadOnlyToken);
    principal.derive_volume_key = [secret, clone_id = hello.token_volume_id](
                                      VolumeId layer_id, VolumeAccess /*access*/) {
      return derive_layer_key(secret, clone_id, layer_id);
    };
  }
  return derive_credential(secret, principal);
}

Error make_verdict_error(HelloVerdict verdict, const Hello& hello) {
  std::string cause = fmt::format("the node does not support handshake version={}", hello.version);
  if (verdict == HelloVerdict::kUnsupported && hello.version == kNodeProofVersion) {
    cause += "; after a rollback below release 0.3.0, create the token again";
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
