// Timeouts and limits of the data plane. The defaults are the product; the simulator varies them so
// that rare paths become common. No promise about safety depends on any of them.
#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"

namespace ramvol {

struct WindowTuning {
  std::uint64_t min_bytes;
  std::uint64_t initial_bytes;
  std::uint64_t max_bytes;
  Duration target_latency;
};

// Flow control, on nodes and clients alike. journal/flow-control.md has the measurements.
struct FlowTuning {
  // The budgets keep round trips this short: half the buffer of a typical shaper, and above the
  // scheduling delay of a busy CPU.
  Duration target_delay = 25ms;
  Duration max_base_delay = 1s;  // A longer shortest round trip is taken for a queue.
  // Before a budget first shrinks. With fewer, one slow machine too often holds all pinged peers.
  int survey_count = 3;
  // A ping that is this much later than the previous one counts as lost: TCP's shortest timeout is
  // 200 ms. Its peer holds no part of a budget.
  Duration silence_timeout = 190ms;
  Duration max_turn_interval = 4s;  // A backlog that moves less often no longer defers timeouts.

  // The minimums of all processes of a machine must fit into its link's buffer. A node's is larger
  // than a client's, because renewals commit behind its entries.
  std::uint64_t min_budget_bytes = 16 * kKiB;
  std::uint64_t initial_budget_bytes = 128 * kKiB;  // A daemon may restart on a congested link.
  // Gives each of 64 connections a standing credit for the largest frame.
  std::uint64_t max_budget_bytes = 512 * kMiB;
  // Keeps a standing credit of many pages for each of 64 connections. A new process starts here if
  // its first round trip shows no queue.
  std::uint64_t max_floor_bytes = 16 * kMiB;
  // A lost ping divides the floor, once in each silence_timeout, and an answered one adds a part.
  // So it falls if over 0.2% are lost, which a few slow or silent peers do not cause.
  std::uint64_t floor_loss_divisor = 8;
  std::uint64_t floor_growth_divisor = 256;
  Duration loss_memory = 4s;  // After this time without a loss, it also grows by what arrives.
  std::uint64_t saturation_divisor = 32;  // Takes two losses: a broken path can cause one.
  Duration onset_interval = 30s;          // A busy machine's delay comes and goes more often.
  // Per target_delay. With faster growth, the processes of one machine overflow its buffer
  // together.
  std::uint64_t growth_divisor = 16;
  std::uint64_t shrink_percent = 70;
  // A budget doubles instead while round trips take less than this part of their target, unless
  // it has shrunk within congestion_memory.
  double free_link_load = 0.25;
  Duration congestion_memory = 1s;
  std::uint64_t min_grant_bytes = 16 * kKiB;  // Smaller grants would cost more in status frames.
  // Waiting payloads within this many bytes of their turn go at once, so each needs no poll.
  static constexpr std::int64_t kTurnSlackBytes = 64 * kKiB;
  // By TrafficClass. A renewal commits behind uncommitted entries, and admission bounds those.
  static constexpr std::array<std::int64_t, 5> kClassWeights{0, 1, 8, 8, 32};

  // Limits one slow path, which leaves the budgets alone. Its target is above theirs.
  WindowTuning connection_window{16 * kKiB, 1 * kMiB, 16 * kMiB, 100ms};
  // Within a machine, a frame gets its turn only while the socket can take it without a copy. The
  // larger credit is for relayed entries, which take no turn.
  std::uint64_t local_turn_bytes = 2 * kMiB;
  std::uint64_t local_window_bytes = 16 * kMiB;
  std::uint64_t max_legacy_queue_bytes = 4 * kMiB;  // The only limit for a peer without credits.
  // The uncommitted writes of all groups that a node leads. A renewal commits behind them.
  WindowTuning admission_window{64 * kKiB, 512 * kKiB, 128 * kMiB, 250ms};
  // Of each group, beyond that window: a small write does not wait for the large ones of others.
  std::uint64_t max_unadmitted_pages = 4;
  // Of a connection's output, for the frames that take no turn: relayed entries, and those without
  // a payload. The transport closes a connection at 64 MiB.
  std::uint64_t max_queued_bytes = 16 * kMiB;
};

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

  FlowTuning flow;
  std::size_t max_waiting_bytes = 256 * kMiB;  // Requests that wait in memory, on one node.
  // The shares of one connection: its writes that wait for a log, and its reads of one volume that
  // wait for credit. It is told to retry any further ones.
  std::size_t max_connection_write_bytes = 64 * kMiB;
  std::size_t max_connection_blocked_reads = 1024;

  std::uint32_t copy_chunk_pages = 64;          // Paced chunks are smaller beside small writes.
  std::uint64_t scrub_pages_per_second = 2048;  // On one node: 225 GB in 7.5 hours.
};

}  // namespace ramvol
