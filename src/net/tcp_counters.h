// What the kernel knows about the progress of a TCP connection.
#pragma once

#include <cstdint>

namespace ramvol::net {

struct TcpCounters {
  std::uint64_t received_bytes = 0;
  std::uint64_t acknowledged_bytes = 0;
  bool has_backlog = false;        // The socket holds bytes that it could not send yet.
  bool is_connecting = false;      // The SYN is unanswered.
  bool is_retransmitting = false;  // Or a keepalive probe is unanswered.
};

// Returns zeros for a Unix socket.
TcpCounters read_tcp_counters(int descriptor);

}  // namespace ramvol::net
