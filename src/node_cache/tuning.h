// Sizes and timeouts of the node cache. No promise depends on any of them.
// journal/design/node-cache.md has the measurements.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace ramvol {

struct NodeCacheTuning {
  // Empty: an eighth of the segment, from 64 MiB to 16 GiB.
  std::optional<std::uint64_t> max_bytes;
  // The cache is at most this much larger than the part of the segment that was never written.
  std::uint64_t overcommit_bytes = 256 * kMiB;
  // A replica sends this share of its volume to nodes that have skipped the owners, and regains it
  // within direct_refill_time. One job reads a third from each replica, so it needs no owner.
  double direct_share = 0.5;
  Duration direct_refill_time = 30s;
};

namespace node_cache_tuning {

// Of timeouts and notices, while any request is open.
inline constexpr Duration kTickInterval = 50ms;

// A node that has open requests, and has sent nothing for this long, is bypassed.
inline constexpr Duration kSilenceTimeout = 500ms;
inline constexpr Duration kCongestedSilenceTimeout = 2s;  // While this machine's link is full.
// TCP can stall one connection for this long, while others keep a link that drops packets busy.
inline constexpr Duration kFullLinkSilenceTimeout = 4s;
// A node is also bypassed if its oldest request has waited this long for each tier from its own
// down, and kSlowLatencyFactor times the mean of all answers. If all nodes are slow, a bypass only
// adds load.
inline constexpr Duration kSlowTimePerTier = 1s;
inline constexpr int kSlowLatencyFactor = 4;
// Both timeouts grow by this many round trips of the node's own link: the handshakes of TCP, TLS
// and the link with a repeated SYN, the request, and the credit for its answer.
inline constexpr int kRoundTripsPerFetch = 8;
inline constexpr Duration kBypassDuration = 10s;
inline constexpr std::size_t kMaxOwnerAttempts = 2;  // Of one fetch. Then it asks the replicas.

// A permit counts from the time of its request. It is renewed at its first use in the second half.
inline constexpr Duration kPermitDuration = 2s;

// A directory that is in use is refreshed after kDirectoryMaxAge. One that lacks a volume's nodes
// is refreshed after kDirectoryMinAge, and requests wait for that for kDirectoryTimeout.
inline constexpr Duration kDirectoryMaxAge = 10s;
inline constexpr Duration kDirectoryMinAge = 1s;
inline constexpr Duration kDirectoryTimeout = 1s;

// This many adjacent chunks of a stream have the same owners and replica, which can then answer
// them with one system call.
inline constexpr std::uint64_t kChunksPerOwner = 4;
// A node fetches a volume of at most this size from one replica. Most upper layers are that small.
inline constexpr std::uint64_t kMaxSmallVolumeBytes = 256 * kKiB;

// Read-ahead starts once system calls have waited for one in this many of a volume's bytes.
inline constexpr std::uint64_t kDenseReadRatio = 50;
inline constexpr std::uint64_t kMinDenseMissCount = 16;
inline constexpr std::uint64_t kReadAheadStreamCount = 32;  // An aligned group of small files.
inline constexpr int kReadAheadChunksOfNeighbor = 4;
inline constexpr int kReadAheadChunks = 16;
inline constexpr std::size_t kMaxFetchCountForReadAhead = 1024;

// The chunks that unanswered requests refer to. Further requests are refused.
inline constexpr std::size_t kMaxOpenChunksPerConnection = 8192;
inline constexpr std::size_t kMaxOpenChunks = 262144;
// Bounds the time for which the replies of one poll delay the node's writes.
inline constexpr std::size_t kMaxReplyBytesPerPoll = 256 * kKiB;

}  // namespace node_cache_tuning

}  // namespace ramvol
