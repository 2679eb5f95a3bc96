// Options and limits of the connections of an EventLoop.
#pragma once

#include <functional>
#include <string>

#include "auth/client_credential.h"
#include "net/offload_policy.h"
#include "net/ring_reclaimer.h"

namespace ramvol {

enum class TlsPolicy : std::uint8_t {
  kBetweenHosts,  // TLS unless the peer is on this host. Plaintext from another host is refused.
  kAlways,        // TLS on every TCP connection, and plaintext TCP is refused.
  // Connects in plaintext, and accepts both. Saves the cost of encryption
  // (journal/design/transport-security.md), but exposes data to the network: only for a trusted
  // one.
  kNever,
};

// The names are "between-hosts", "always" and "never". Parsing ignores the letter case.
Result<TlsPolicy> parse_tls_policy(std::string_view text);
std::string_view get_tls_policy_name(TlsPolicy policy);

struct TransportOptions {
  Credential credential;  // A loop with listeners needs the cluster secret.
  CredentialSources credential_sources;
  // Reach a node on this host through its Unix socket. Clients set it; daemons do not.
  bool prefers_unix_socket = false;
  // Pass the frames of a Unix socket through shared memory, which cuts the latency of small calls
  // by a quarter, for up to 4 MiB per connection (journal/design/shared-memory.md).
  bool uses_shared_memory = true;
  // Must outlive the loop. Without it, the rings of accepted connections are only unmapped.
  net::RingReclaimer* ring_reclaimer = nullptr;
  // Beyond this many unread descriptors of this user, accepted connections stay on the socket. The
  // kernel lets no process of the user send one beyond its RLIMIT_NOFILE, not even the anchor.
  std::size_t max_descriptors_in_flight = 512;
  TlsPolicy tls_policy = TlsPolicy::kBetweenHosts;
  net::OffloadOptions offload;

  // The loop polls for an event that it expects within this time, instead of sleeping. It must span
  // the wake-ups of all other processes on a write's path. Zero disables it
  // (journal/design/polling.md).
  Duration max_spin = 200us;

  std::size_t max_queued_bytes = 64 * kMiB;       // A connection whose output exceeds it is closed.
  std::size_t max_token_queued_bytes = 1 * kGiB;  // The output for all token holders together.
  // The buffers that hold incomplete frames of all token holders, each counted at its full size.
  std::size_t max_token_input_bytes = 768 * kMiB;
  // All clients together may take 15/16 of these, tokens 7/8, and read-only tokens 3/4.
  std::size_t max_accepted_connections = 16384;
  // These two are for the holders of one volume's tokens of one mode. A remote client has two
  // connections, and a local one that gets no rings stays on the socket.
  std::size_t max_connections_per_volume = 2048;
  std::size_t max_rings_per_volume = 64;
  // The tokens of one tenant may take half of max_accepted_connections, and this many rings.
  std::size_t max_rings_per_tenant = 256;
  // For accepted connections. Time during which this process was stalled does not count.
  Duration handshake_timeout = 5s;

  // Receives the cause of a failed handshake or of a violated limit, at most once per second.
  std::function<void(const std::string& message)> warning_handler;
};

}  // namespace ramvol
