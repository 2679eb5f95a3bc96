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

// Each value names what Hello::subject holds.
enum class Access : std::uint8_t {
  kCluster = 1,         // The KeyId of the secret. Release 0.3.0 sends 0.
  kReadWriteToken = 2,  // For these two tokens without an id: the VolumeId.
  kReadOnlyToken = 3,
  kTicket = 4,  // The length of the ticket, which follows the Hello.
};

inline constexpr std::array<char, 4> kHandshakeMagic = {'r', 'm', 'v', 'l'};
inline constexpr std::uint16_t kHandshakeVersion = 1;
inline constexpr std::uint16_t kNodeProofVersion = 2;  // The same, followed by a NodeProof.
inline constexpr std::array<char, 4> kNodeMark = {'n', 'o', 'd', 'e'};

struct Hello {
  std::array<char, 4> magic = kHandshakeMagic;
  std::uint16_t version = kHandshakeVersion;
  TransportKind transport_kind{};
  Access access{};
  std::uint64_t subject = 0;
  Address node_address;  // The address that the initiator connected to.
  std::array<std::byte, 26> nonce{};
  // kNodeMark from a daemon. For releases before 0.5.0, these bytes are a part of the nonce.
  std::array<char, 4> mark{};
};

// What the accepting side knows about one connection before it has read from it.
struct AcceptPolicy {
  Key secret{};
  std::optional<Key> next_secret;  // See KeyRing.
  std::optional<TokenKey> token_key;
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
  kUnknownTicket = 5,
};

Hello make_hello(const Principal& principal, TransportKind transport_kind,
                 const Address& node_address);

// Returns whether the first bytes of a plaintext or TLS handshake contain a Hello with kNodeMark.
// That is unproven until the handshake ends, so it may only decide the order of handshakes.
bool has_node_mark(Bytes first_bytes);

// `transport_kind` is the way by which `hello` arrived.
HelloVerdict check_hello(const Hello& hello, TransportKind transport_kind,
                         const AcceptPolicy& policy);

// Returns the length of the ticket that follows an accepted `hello`.
inline std::size_t get_ticket_bytes(const Hello& hello) {
  return hello.access == Access::kTicket ? hello.subject : 0;
}

// Returns the credential that the sender of an accepted `hello` must prove, or nothing for a
// ticket that this cluster has not issued.
std::optional<Credential> derive_claimed_credential(const Hello& hello, std::string_view ticket,
                                                    const AcceptPolicy& policy);

// Returns kPermissionDenied with the cause and the next step.
Error make_verdict_error(HelloVerdict verdict, const Hello& hello);

}  // namespace ramvol::net
