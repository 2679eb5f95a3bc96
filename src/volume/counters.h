// What the data plane counts.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace ramvol {

// Inclusive upper bounds. Nodes report counts by position, so a change breaks a mixed cluster.
inline constexpr std::array<Duration, 9> kLatencyBucketBounds = {30us, 100us, 300us, 1ms, 3ms,
                                                                 10ms, 30ms,  100ms, 1s};

struct LatencyBuckets {
  void add_sample(Duration latency) {
    const auto* bound = std::ranges::find_if(kLatencyBucketBounds,
                                             [&](Duration value) { return latency <= value; });
    ++counts[bound - kLatencyBucketBounds.begin()];
    sum += latency;
  }

  // Not cumulative. The last one counts the samples above every bound.
  std::array<std::uint64_t, kLatencyBucketBounds.size() + 1> counts{};
  std::chrono::duration<double> sum{};  // Nanoseconds in 64 bits could overflow within a year.
};

// A hit or miss is one chunk that a client or another node has asked for.
struct NodeCacheCounters {
  std::uint64_t hit_count = 0;
  std::uint64_t miss_count = 0;
  std::uint64_t client_bytes = 0;  // Sent to the clients of this machine.
  std::uint64_t peer_bytes = 0;    // Sent to other node caches, as an owner or as a replica.
  std::uint64_t received_owner_bytes = 0;
  std::uint64_t received_replica_bytes = 0;
  std::uint64_t evicted_bytes = 0;
  std::uint64_t lost_chunk_count = 0;  // Failed their checksum, as after the kernel's reclaim.
  std::uint64_t bypass_count = 0;      // Times that a slow or silent node was bypassed.
  std::uint64_t cached_bytes = 0;      // The present size, not a total.

  bool operator==(const NodeCacheCounters&) const = default;
};

// Totals since the daemon started.
struct DataPlaneCounters {
  std::uint64_t write_count = 0;  // Applied batches that this node acknowledged.
  std::uint64_t write_bytes = 0;
  LatencyBuckets write_latency;  // Of those batches, from their arrival to their response.
  std::uint64_t read_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t expired_count = 0;   // Requests refused as expired.
  std::uint64_t election_count = 0;  // Terms that a replica of this node started.
  std::uint64_t copied_bytes = 0;    // Received in copy passes.
  std::uint64_t corrupt_page_count = 0;
  std::uint64_t repaired_page_count = 0;
  NodeCacheCounters node_cache;
  std::uint64_t lease_count = 0;  // Read leases that began, or began again after an expiry.
  std::uint64_t expired_lease_count = 0;
  std::uint64_t revoked_lease_count = 0;
  std::uint64_t lease_notice_count = 0;
  std::chrono::duration<double> lease_wait_time{};  // In which a volume's writes awaited a holder.
};

}  // namespace ramvol
