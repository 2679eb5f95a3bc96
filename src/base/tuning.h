// Timeouts and limits of the data plane. The defaults are the product; the simulator varies them so
// that rare paths become common. No promise about safety depends on any of them.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"

namespace ramvol {

struct Tuning {
  Duration tick_interval = 50ms;
  Duration heartbeat_interval = 250ms;
  Duration election_timeout = 1s;  // Each wait is random, from this to 1.5 times this.

  // A voter that the quorum does not need gets entries with its heartbeats, while it lacks fewer
  // committed pages than this. It gets them at once if the others take longer than the hedge delay,
  // which follows their usual time within these bounds.
  std::uint64_t max_standby_lag_pages = 16;
  Duration min_hedge_delay = 4ms;
  Duration max_hedge_delay = 100ms;
  // If that voter lacks this many pages, the other follower sends them, and not the leader.
  std::uint64_t min_relay_pages = 128;

  // Log limits of one replica, in pages of payload (an entry counts as at least one).
  std::uint64_t max_uncommitted_pages = 4096;
  std::uint64_t max_follower_lag_pages = 8192;  // Beyond it, a responsive voter throttles writes.
  std::uint64_t max_retained_pages = 65536;     // Beyond it, a silent member needs copy passes.
  std::uint64_t min_retained_pages = 32;        // What each log may hold when the pool is full.
  // How long a write waits for followers that its quorum does not need. Then it is appended anyway.
  Duration max_throttle_time = 2s;

  std::size_t max_peer_queue_bytes = 4 * kMiB;     // Entries wait in the log while it is exceeded.
  std::size_t max_client_queue_bytes = 16 * kMiB;  // Reads wait while it is exceeded.
  std::size_t max_waiting_bytes = 256 * kMiB;      // Requests that wait in memory, on one node.
  // The shares of one connection: its writes that wait for a log, and its reads of one volume that
  // wait for max_client_queue_bytes. It is told to retry any further ones.
  std::size_t max_connection_write_bytes = 64 * kMiB;
  std::size_t max_connection_blocked_reads = 1024;

  std::uint32_t copy_chunk_pages = 64;          // Paced chunks are smaller beside small writes.
  std::uint64_t scrub_pages_per_second = 2048;  // On one node: 225 GB in 7.5 hours.
};

}  // namespace ramvol
