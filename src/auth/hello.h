// What the initiator of a connection claims. It is the first message of a plaintext handshake, and
// the PSK identity of a TLS handshake. Every proof covers it, so a relay cannot present a proof to
// another node or over another kind of socket.
#pragma once

#include <array>
#include <optional>

#include "auth/credential.h"

namespace ramvol::net {

// With kSharedMemory, the handshake on the Unix socket may pass the descriptor of SharedRings, and
// everything after that passes through them.
enum class TransportKind : std::uint8_t { kUnix = 1, kTcp = 2, kTls = 3, kSharedMemory = 4 };
enum class Access : std::uint8_t { kCluster = 1, kReadWriteToken = 2, kReadOnlyToken = 3 };

inline constexpr std::array<char, 4> kHandshakeMagic = {'r', 'm', 'v', 'l'};
inline constexpr std::uint16_t kHandshakeVersion = 1;
inline constexpr std::uint16_t kNodeProofVersion = 2;  // The same, followed by a NodeProof.

struct Hello {
  std::array<char, 4> magic = kHandshakeMagic;
  std::uint16_t version = kHandshakeVersion;
  TransportKind transport_kind{};
  Access access{};
  VolumeId token_volume_id{};
  Address node_address;  // The address that the initiator connected to.
  std::array<std::byte, 30> nonce{};
};

// What the accepting side knows about one connection before it has read from it.
struct AcceptPolicy {
  Key secret{};
  bool is_unix_socket = false;
  bool requires_tls = false;
  Address node_address;   // By which the cluster knows this node.
  Address bound_address;  // Where the connection arrived: another name of the same node.
};

// The values are part of the wire format.
enum class HelloVerdict : std::uint32_t {
  kAccepted = 0,
  kUnsupported = 1,
  kWrongNode = 2,
  kWrongTransport = 3,
  kTlsRequired = 4,
};

Hello make_hello(const Principal& principal, TransportKind transport_kind,
                 const Address& node_address);

// `transport_kind` is the way by which `hello` arrived.
HelloVerdict check_hello(const Hello& hello, TransportKind transport_kind,
                         const AcceptPolicy& policy);

// Returns the credential that the sender of an accepted `hello` must prove.
Credential derive_claimed_credential(const Hello& hello, const Key& secret);

// Returns kPermissionDenied with the cause and the next step.
Error make_verdict_error(HelloVerdict verdict, const Hello& hello);

}  // namespace ramvol::net
