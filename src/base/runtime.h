// Everything that the daemon and the client need from their environment: a clock, a random source
// and authenticated, framed connections. EventLoop implements it with sockets, and the simulator
// from a seed. Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <optional>
#include <span>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/key_ring.h"
#include "base/principal.h"
#include "base/time.h"
#include "ramvol/error.h"

namespace ramvol {

// Never reused within a Runtime. 0 means "none".
enum class ConnectionId : std::uint64_t {};
inline constexpr ConnectionId kNoConnection{};

// Defined in wire/frame_type.h.
enum class FrameType : std::uint16_t;

inline constexpr std::size_t kMaxFrameBodyBytes = 1 * kMiB;
inline constexpr std::size_t kMaxFramePayloadBytes = 2 * kMiB;

// The transport checksums the body. The payload is covered by checksums that the body carries.
// Both spans may be unaligned, and are valid only during handle_frame().
struct Frame {
  FrameType type;
  Bytes body;
  Bytes payload;
};

enum class CloseReason : std::uint8_t {
  kRefused,          // Nothing listens at the address: a hint that the anchor is dead.
  kUnauthenticated,  // One side rejected the other's credential.
  kBroken,           // End of stream, reset, malformed frame, handshake timeout or queue overflow.
};

// Handlers are called only from the event loop, never from inside a Runtime method.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  // Precedes the first frame of an accepted connection. Not called for an outbound connection.
  virtual void handle_accept(ConnectionId /*connection_id*/, const Principal& /*principal*/) {}
  virtual void handle_frame(ConnectionId connection_id, const Frame& frame) = 0;
  // The last call for the connection. Not called after Runtime::close().
  virtual void handle_close(ConnectionId connection_id, CloseReason reason) = 0;
};

// A frame whose body has arrived and is verified. The spans are valid only during the call.
struct PartialFrame {
  const Principal& principal;  // Of the connection's initiator, which may be this process.
  FrameType type;
  Bytes body;
  Bytes payload_prefix;
  std::size_t payload_bytes;
};

// Sees the large payloads of all connections while they arrive. The Runtime chooses which.
class PayloadObserver {
 public:
  virtual ~PayloadObserver() = default;

  // Each call for a frame extends the same bytes. Unless the connection closes, the last call gets
  // the span that handle_frame() gets next.
  virtual void handle_payload_prefix(ConnectionId connection_id, const PartialFrame& frame) = 0;
  // Follows that handle_frame() at once.
  virtual void handle_frame_end(ConnectionId connection_id) = 0;
};

class Poller {
 public:
  virtual ~Poller() = default;

  // Called after every batch of events, and at the time that it last returned or soon after.
  // Must be cheap when there is nothing to do. Returns kNever if it has no deadline.
  virtual Time poll() = 0;
};

class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual Time get_time() = 0;
  virtual WallTime get_wall_time() = 0;
  // Outside the simulator, the result is unpredictable enough for a key.
  virtual std::uint64_t generate_random() = 0;

  // Pollers run in the order of registration, and are followed by flush(). A poller may be added
  // or removed during any callback.
  virtual void add_poller(Poller& poller) = 0;
  virtual void remove_poller(Poller& poller) = 0;
  // Makes the loop run every poller once more before it sleeps.
  virtual void request_poll() = 0;

  // Sets the handler of accepted connections. Until then none is accepted.
  virtual void set_accept_handler(ConnectionHandler& handler) = 0;

  // Connections wait in the listener's backlog until set_accept_handler(). While accepted ones are
  // in their handshakes, returns a fixed time shortly after that call, and otherwise Time{}.
  virtual Time get_backlog_deadline() = 0;

  // Whether a handshake is pending, and this iteration had input from a listener, a handshake or
  // the control plane. A handshake that waits for its peer is no backlog by itself.
  virtual bool has_handshake_backlog() { return false; }

  // Whether the control plane's connections had more input than their last time slice could read.
  virtual bool has_unread_control_input() { return false; }

  // While `interval` is not zero, the connections of the control plane are read at most once in
  // that time, and the loop never spins. That trades their latency for fewer and larger batches.
  virtual void set_control_input_interval(Duration /*interval*/) {}

  // Replaces the keys of later handshakes. If that changes the secret with which this process
  // connects, its outbound connections close with kBroken.
  virtual void set_key_ring(const KeyRing& /*key_ring*/) {}

  // Returns the open connections that were accepted from a principal which satisfies `predicate`.
  virtual std::vector<ConnectionId> find_accepted_connections(
      const std::function<bool(ConnectionId, const Principal&)>& /*predicate*/) {
    return {};
  }

  // Attributes an accepted connection to the caller whose requests its initiator forwards.
  virtual void replace_principal(ConnectionId /*connection_id*/, const Principal& /*principal*/) {}

  // Returns null unless a node has reported that this process's token is revoked or has expired.
  virtual const Error* find_credential_error() { return nullptr; }

  // `observer` may be null.
  virtual void set_payload_observer(PayloadObserver* observer) = 0;

  // Starts to connect. Frames may be sent at once; they wait for the authentication. While an
  // anchor lives, a connection to it waits for its daemon instead of being refused. A connection
  // to a silent host stays open, so the caller needs its own timeout.
  virtual ConnectionId connect(const Address& address, ConnectionHandler& handler) = 0;

  // Queues one frame; does nothing on a closed connection. The `body` parts are copied. The memory
  // that the `payload` parts refer to must stay unchanged until the next flush() returns.
  virtual void send(ConnectionId connection_id, FrameType type, std::initializer_list<Bytes> body,
                    std::span<const Bytes> payload) = 0;

  // Writes queued frames, and copies the payload bytes that a socket does not take.
  virtual void flush() = 0;

  // Lets I/O threads read the payloads within `memory` after flush() has returned. Such a payload
  // must stay unchanged until a later barrier is passed, and `memory` must outlive the Runtime.
  virtual void lend_memory(Bytes /*memory*/) {}

  // Call it after flush(), with a `position` that never decreases. Returns the `position` of this
  // call or of an earlier one, or 0: no payload that was sent before that call is read any more.
  // That takes the threads only CPU time, but no event reports it, so the caller must call again.
  virtual std::uint64_t pass_send_barrier(std::uint64_t position) { return position; }

  // Returns the bytes that were queued and not yet taken by the socket. A sender of bulk data
  // checks this first; the loop polls again when the queue has shrunk.
  virtual std::size_t get_queued_bytes(ConnectionId connection_id) = 0;

  // Returns whether, since the previous call, bytes have arrived or the peer's kernel has taken
  // part of a backlog. That tells a slow connection from a dead one before a large frame is
  // complete.
  virtual bool check_transfer_progress(ConnectionId connection_id) = 0;

  // Returns whether TCP is repeating lost packets. That tells a lossy path from a slow one.
  virtual bool is_retransmitting(ConnectionId /*connection_id*/) { return false; }

  // Identifies the machine at the other end. Returns zeros unless that is an open TCP connection.
  virtual IpAddress get_peer_ip(ConnectionId /*connection_id*/) { return {}; }

  // Returns false once the peer's kernel has accepted an outbound connection, which it also does
  // for a busy or paused process. That tells such a process from a broken path.
  virtual bool is_connecting(ConnectionId connection_id) = 0;

  // Drops queued frames. Does nothing on a closed connection.
  virtual void close(ConnectionId connection_id) = 0;

  // Returns whether `address` belongs to this machine.
  virtual bool is_local_address(const Address& address) = 0;
};

template <typename Id>
Id generate_random_id(Runtime& runtime) {
  return Id{runtime.generate_random(), runtime.generate_random()};
}

}  // namespace ramvol
