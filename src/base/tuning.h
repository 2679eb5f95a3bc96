// Timeouts and limits of the data plane. The defaults are the product; the simulator varies the
// structs so that rare paths become common. No promise about safety depends on any of them.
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

// Flow control, on nodes and clients alike. journal/design/flow-control.md has the measurements.
struct FlowTuning {
  // The budgets keep round trips this short: half the buffer of a typical shaper.
  Duration target_delay = 25ms;
  Duration max_base_delay = 1s;  // A longer shortest round trip is taken for a queue.
  // Before a budget first shrinks. With fewer, one slow machine too often holds all pinged peers.
  int survey_count = 3;
  // A ping that is this much later than the previous one counts as lost: TCP's shortest timeout is
  // 200 ms. Its peer holds no part of a budget.
  Duration silence_timeout = 190ms;
  Duration max_turn_interval = 4s;  // A backlog that moves less often no longer defers timeouts.

  // The minimums of all processes of a machine must fit into its link's buffer. A node's is larger
  // than a client's, because it carries the entries of many volumes.
  std::uint64_t min_budget_bytes = 6 * kKiB;
  std::uint64_t initial_budget_bytes = 128 * kKiB;  // A daemon may restart on a congested link.
  // Gives each of 64 connections a standing credit for the largest frame.
  std::uint64_t max_budget_bytes = 512 * kMiB;
  // Keeps a standing credit of many pages for each of 64 connections. A new process starts here if
  // its first round trip shows no queue.
  std::uint64_t max_floor_bytes = 16 * kMiB;
  // A lost ping divides the floor, once in each silence_timeout, and an answered one adds a part.
  // So it falls if over 0.1% are lost, which a few slow or silent peers do not cause.
  std::uint64_t floor_loss_divisor = 32;
  std::uint64_t floor_growth_divisor = 256;
  // With this many peers on other machines, the losses of one machine alone lower no floor. The
  // client of one volume has fewer, and sends too little to its followers to lose a ping there.
  int min_attribution_peer_count = 4;
  Duration loss_memory = 4s;      // After this time without a loss, it also grows by what arrives.
  Duration onset_interval = 30s;  // A busy machine's delay comes and goes more often.
  // Per target_delay. With faster growth, the processes of one machine overflow its buffer
  // together.
  std::uint64_t growth_divisor = 16;
  std::uint64_t shrink_percent = 70;
  // A budget grows by what arrives instead while round trips take less than this part of their
  // target, unless it has shrunk within congestion_memory.
  double free_link_load = 0.25;
  Duration congestion_memory = 1s;
  std::uint64_t min_grant_bytes = 16 * kKiB;  // Smaller grants would cost more in status frames.
  // Waiting payloads within this many bytes of their turn go at once, so each needs no poll.
  static constexpr std::int64_t kTurnSlackBytes = 64 * kKiB;
  // By TrafficClass. A grant commits behind uncommitted entries, and admission bounds those.
  static constexpr std::array<std::int64_t, 6> kClassWeights{0, 1, 8, 8, 32, 128};
  // In the root group, and below kRenewalRoundFeatureLevel, an entry that has been uncommitted for
  // this long is overdue. So is any entry of this age before the first commit of a term. Both ends
  // then use at least overdue_budget_bytes, which takes a part of the link from other processes.
  Duration overdue_commit_time = 2s;
  std::uint64_t overdue_budget_bytes = 64 * kKiB;

  // Limits one slow path, which leaves the budgets alone. Its target is above theirs.
  WindowTuning connection_window{16 * kKiB, 1 * kMiB, 16 * kMiB, 100ms};
  // Within a machine, a frame gets its turn only while the socket can take it without a copy. The
  // larger credit is for relayed entries, which take no turn.
  std::uint64_t local_turn_bytes = 2 * kMiB;
  std::uint64_t local_window_bytes = 16 * kMiB;
  // The uncommitted writes of all groups that a node leads. A grant commits behind them.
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
  // A group without an attachment or a ttl becomes dormant after this long without a request or an
  // entry. By then the sessions and leases of its readers have ended.
  Duration dormancy_delay = 12s;
  // A dormant group exchanges heartbeats after 1 to 1.5 times this, which also aligns its clocks.
  Duration dormancy_refresh_interval = 120s;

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
  std::uint64_t max_link_lag_pages = 8192;      // The same, for its node over all groups.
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

  std::uint32_t copy_chunk_pages = 64;  // Paced chunks are smaller beside small writes.
  // Of one replica. That takes 3 to 7 ms, and a discard of 100 GiB would otherwise cause elections.
  std::int64_t max_discarded_pages_per_poll = 65536;
  std::uint64_t scrub_pages_per_second = 2048;  // On one node: 225 GB in 7.5 hours.
};

// Links. Timeouts count scans.
namespace link_tuning {

// That of heartbeats, since a shorter silence is normal.
inline constexpr Duration kScanInterval = 250ms;
// TCP's own retransmission backs off for longer than a failover may take, so a silent connection is
// replaced after 2 s.
inline constexpr int kMaxSilentScans = 8;
// A link that was unused for longer stops reconnecting.
inline constexpr int kMaxReconnectScans = 4;
// Five minutes, after which an unused link is closed.
inline constexpr int kMaxIdleScans = 1200;
inline constexpr int kPingScans = 2;  // At least the interval of heartbeats.
// The control connection is not on the path of a restart or of a short command.
inline constexpr Duration kControlDelay = 200ms;
// A silent node is probed on the direct path, and 0.5 s later through proxies. Two of those include
// one that a single broken path does not affect. Both repeat every kMaxSilentScans.
inline constexpr int kSuspectScans = 4;
inline constexpr int kOutageScans = 6;
inline constexpr std::size_t kProbedProxyCount = 2;
// While a link has a proxy, a second path can cut it, so it probes the direct path often. But a
// broken path may still pass a short probe. A link that needs a proxy again this soon after it has
// left one keeps that for this long.
inline constexpr Duration kMinProxyDuration = 5s;
// It leaves a silent proxy sooner, and before an election timeout.
inline constexpr int kProxySuspectScans = 2;
inline constexpr Duration kDirectProbeInterval = 400ms;
inline constexpr Duration kRetransmissionTime = 190ms;  // TCP's shortest timeout is 200 ms.
inline constexpr int kRoundTripsPerProbe = 4;           // With the handshakes of TCP and TLS.

}  // namespace link_tuning

// Clients.
namespace client_tuning {

// Of one attachment's writes: 1 GB/s at a commit time of 8 ms.
inline constexpr std::size_t kMaxInFlightBytes = 8 * kMiB;
// Of one volume. A replica holds max_connection_blocked_reads, which covers one repetition of each.
inline constexpr std::size_t kMaxInFlightReads = 512;
// The resolution of a channel's timeouts, and so of a failover.
inline constexpr Duration kTickInterval = 25ms;
// A longer gap between polls is a pause of the process.
inline constexpr Duration kMaxRunningStep = 250ms;
// Without a verdict for this long, a channel probes.
inline constexpr Duration kStallTime = 200ms;
// As long as the election timeout, so a new leader is found in time.
inline constexpr Duration kMaxProbeInterval = 1s;
// Under overload every channel stalls, so probes must slow down with the members that answer them.
inline constexpr Duration kMinProbeInterval = 50ms;
inline constexpr int kRoundTripsPerProbe = 4;
// Of a stalled channel's requests to the root group, which all clients share.
inline constexpr Duration kLookupInterval = 500ms;
// With the operation timeout of 8 s, it stays within the failover bound.
inline constexpr Duration kMaxTimeoutGrace = 1500ms;
// Only a call that has waited for longer in a queue may exceed that bound.
inline constexpr Duration kMinQueueTime = 1500ms;
// And only if its channel has had at most this many new targets or reconnections meanwhile. Silence
// replaces a connection every 2 s at most, so more come from faults.
inline constexpr std::uint64_t kMaxDeferredTargetCount = 5;
// An error blames the group for a longer stall, as one election takes.
inline constexpr Duration kMinOutageTime = 1s;
// Between attempts to attach a busy volume. Each costs a log entry, and delays a takeover.
inline constexpr Duration kMinBusyDelay = 5ms;
inline constexpr Duration kMaxBusyDelay = 50ms;
inline constexpr Duration kWitnessTimeout = 25ms;  // From the server's answer.
// How long followers are assumed to stay behind the leader, once one was.
inline constexpr Duration kFollowerLagTime = 100ms;
// A survey of round trips costs three probes, so it is rare among reads.
inline constexpr Duration kSurveyInterval = 1s;
inline constexpr std::size_t kMinBatchesPerSurvey = 64;  // Unless a voter is unusable.
// A voter is near if its round trip exceeds twice the shortest by at most this much.
inline constexpr Duration kNearMargin = 1ms;
// A longer round trip is often a queue or a wake-up, so it counts only by this fraction.
inline constexpr int kIncreaseDivisor = 8;
// The preferred voter is used until it has this many more open pages than another.
inline constexpr std::size_t kPreferredPageCount = 32;
// Only one in this many pages may evict another. A popular page soon succeeds, while uniform reads
// of a large volume store few pages that are never read again.
inline constexpr std::uint64_t kEvictionInterval = 16;
// How long the other replicas of a salvage get to answer after the first one has.
inline constexpr Duration kSelectionTime = 500ms;
// A replica that restarts or copies misses a verification.
inline constexpr int kMaxVerifyAttempts = 3;
// A small volume is verified at the first poll, and the largest within the timeout.
inline constexpr Duration kVerifyReportInterval = 20ms;
inline constexpr Duration kVerifyReportTimeout = 120s;

}  // namespace client_tuning

// Replicas.
namespace volume_tuning {

// Of one replica: 64 for each of 256 readers.
inline constexpr std::size_t kMaxPendingReads = 16384;
// Below a client's timeout, so that it can try another replica.
inline constexpr Duration kReadTimeout = 5s;
// For one chunk, which bounds the time of a poll.
inline constexpr std::size_t kMaxScannedEntries = 8192;
// With its metadata, such a chunk fits into one segmentation offload packet of 64 KiB.
inline constexpr std::uint32_t kMinChunkPages = 14;
inline constexpr std::size_t kMaxCorruptKeys = 4096;  // The scrub finds any others again.
// These three bound the time of a poll to about that of a copy's chunk.
inline constexpr std::size_t kMaxRepairsPerTick = 64;
inline constexpr std::uint64_t kVerifiedPagesPerStep = 64;
inline constexpr std::size_t kDigestedPagesPerStep = 1024;
// Each queued scan of a replica keeps up to 40 bytes for each page that is displaced before it
// ends.
inline constexpr std::size_t kMaxDigestScans = 64;
// Partial writes to a corrupt page wait for three heartbeats, in which a standby applies and
// answers.
inline constexpr Duration kMaxRepairWait = 1s;
inline constexpr Duration kRepairWaitInterval = 5s;
// A page that no replica supplies within this is reported as corrupt.
inline constexpr Duration kVerifyRepairTimeout = 3s;

}  // namespace volume_tuning

}  // namespace ramvol
