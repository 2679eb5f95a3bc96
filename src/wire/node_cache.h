// The records of the node cache (docs/design/node-cache.md): its frames between nodes, and the
// directory of the nodes that the root leader provides.
#pragma once

#include <array>
#include <cstdint>

#include "base/address.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "wire/configuration.h"

namespace ramvol {

// The unit of caching and fetching is the stored pages in one aligned range of one stream.
inline constexpr std::size_t kCacheChunkPages = 16;
inline constexpr std::size_t kCacheChunkBytes = kCacheChunkPages * kPageSize;

// While a node has unanswered requests of a connection, it sends a progress notice at this
// interval. The sender can thus tell a node that waits for another from one that is silent.
inline constexpr Duration kCacheNoticeInterval = 100ms;

// A directory is an array of these, ordered by incarnation.
struct NodeEntry {
  Incarnation incarnation;
  Address address;
  std::uint16_t may_own_chunks = 0;  // The node is neither suspect, dead nor draining.
  std::uint32_t cell = 0;            // 0 until the first placement after the node has joined.
};

// The voters of a volume, followed by zeros. A node takes their addresses from its directory, so a
// client cannot make it connect to any other address.
using ReplicaNodes = std::array<Incarnation, 5>;

inline ReplicaNodes list_replica_nodes(const Configuration& configuration) {
  ReplicaNodes nodes{};
  for (std::size_t count = 0; const Member& member : configuration.get_members()) {
    if (member.is_voter() && count < nodes.size()) {
      nodes[count++] = member.incarnation;
    }
  }
  return nodes;
}

// Derived by a replica from the random id of the last attachment and the index of the last write.
// It tells apart two volumes that have the same id, as after two forced recoveries of one root.
enum class ContentId : std::uint64_t {};

// The role in which a node is asked. A request only ever waits for one of a lower tier, so no
// disagreement about the owners can make requests wait for each other.
enum class CacheTier : std::uint8_t {
  kReplica = 0,
  kHomeOwner = 1,  // The chunk's owner in the volume's home cell.
  kCellOwner = 2,  // The chunk's owner in the cell of the client's node.
  kClient = 3,     // Only for the reads of a node's own clients. It is never sent.
};

// The body of a kCacheRequest. It is followed by the ticket of the client whose read has caused it,
// or by nothing if that client holds the cluster secret.
struct NodeCacheRequest {
  // Asks a replica only whether the caller may read the volume. The chunk fields are unused.
  static constexpr std::uint8_t kAsksForPermit = 1;
  static constexpr std::uint8_t kIsLayerRead = 2;
  static constexpr std::uint8_t kIsPrefetch = 4;  // No system call waits for the chunk.
  // The sender has skipped the owners, so the replica may answer with CacheVerdict::kUseOwners.
  static constexpr std::uint8_t kIsDirect = 8;

  std::uint64_t request_id = 0;
  VolumeId volume_id{};
  ContentId content_id{};
  TenantId tenant_id{};  // From the permit. The tenants of one connection take turns.
  VolumeKey volume_key;  // That the client has presented.
  ReplicaNodes replica_nodes{};
  std::uint64_t stream_id = 0;
  std::uint32_t chunk_index = 0;
  CacheTier tier = CacheTier::kReplica;
  std::uint8_t flags = 0;
  std::uint16_t reserved = 0;

  [[nodiscard]] bool has_flag(std::uint8_t flag) const { return (flags & flag) != 0; }
};

enum class CacheVerdict : std::uint8_t {
  kOk = 0,
  kUnavailable = 1,  // Another node may have the answer.
  kDenied = 2,       // The caller may not read the volume, or the volume was deleted.
  kUseOwners = 3,    // The replica has used up its budget of direct bytes for this volume.
};

// The body of a kCacheResponse. With request_id 0 it is a progress notice. A permit is followed by
// the volume's present ReplicaNodes. A chunk is followed by the writer's CRC32C of each stored
// page, and has those pages as its payload.
struct NodeCacheResponse {
  std::uint64_t request_id = 0;
  // These three answer kAsksForPermit.
  ContentId content_id{};
  TenantId tenant_id{};
  std::uint64_t stored_bytes = 0;
  std::uint32_t page_mask = 0;  // Bit i is set if page i of the chunk is stored.
  CacheVerdict verdict = CacheVerdict::kOk;
  std::array<std::uint8_t, 3> reserved{};
};

static_assert(Record<NodeEntry> && Record<NodeCacheRequest> && Record<NodeCacheResponse>);

}  // namespace ramvol
