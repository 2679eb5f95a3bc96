// The replicas of one node, with their peer and client connections. Sans-IO: it reaches the world
// only through the Runtime and the segment memory. Not thread-safe.
#pragma once

#include <cstdint>
#include <memory>

#include "base/runtime.h"
#include "base/tuning.h"
#include "node_cache/options.h"
#include "segment/segment_hooks.h"
#include "volume/replica_host.h"

namespace ramvol {

class NodeCache;

struct DataPlaneOptions {
  Incarnation incarnation;
  Tuning tuning;
  SegmentHooks hooks;
  NodeCacheOptions node_cache;
};

// One replica's position, for consistency checks.
struct ReplicaInspection {
  LogIndex applied_index = 0;
  LogIndex last_index = 0;
  bool is_complete = false;
  bool is_leader = false;
  std::uint64_t digest = 0;  // Equal on complete replicas with the same applied_index.
};

// Registers itself as a poller. Its owner passes it the events of accepted connections, except for
// kControl frames. The destructor never touches the segment: it is equivalent to a crash.
class DataPlane : public ReplicaHost, public ConnectionHandler {
 public:
  // Formats `memory` if it is all zeros, and recovers it otherwise. Fails, and leaves `memory`
  // untouched, if its layout version or incarnation is not the expected one.
  static Result<std::unique_ptr<DataPlane>> open(Runtime& runtime, MutableBytes memory,
                                                 DataPlaneOptions options);

  // Data pages are first used in address order. Returns the offset of the first one never used, so
  // that the memory after it can be populated ahead of need.
  [[nodiscard]] virtual std::size_t get_unused_offset() const = 0;

  virtual NodeCache& get_node_cache() = 0;

  // Both take time in proportion to the stored pages.
  [[nodiscard]] virtual std::optional<ReplicaInspection> inspect_replica(VolumeId volume_id) = 0;
  // Fails if a page is leaked, or is both free and in use.
  [[nodiscard]] virtual Result<void> check_page_accounting() = 0;
};

}  // namespace ramvol
