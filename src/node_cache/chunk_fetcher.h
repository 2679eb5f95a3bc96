// Fills the ChunkStore from other nodes. All requests for one chunk share one fetch.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <map>

#include "node_cache/permit_table.h"
#include "node_cache/tuning.h"

namespace ramvol {

class ChunkFetcher {
 public:
  // Gets whether the chunk is now in the store. It may run inside fetch_chunk() only with false.
  using FetchCallback = std::function<void(bool is_cached)>;

  ChunkFetcher(Runtime& runtime, const NodeCacheTuning& tuning, const NodeDirectory& directory,
               PeerClient& peers, ChunkStore& store, NodeCacheCounters& counters)
      : runtime_(runtime),
        tuning_(tuning),
        directory_(directory),
        peers_(peers),
        store_(store),
        counters_(counters) {}

  // `tier` is the role in which this node was asked, and is above kReplica. The fetch carries the
  // identity of `permit`, unless another caller has started it.
  void fetch_chunk(const ChunkKey& key, const SharedPermit& permit, CacheTier tier,
                   bool is_prefetch, FetchCallback callback);

  [[nodiscard]] std::size_t get_fetch_count() const { return fetches_.size(); }
  void erase_idle_volumes();

 private:
  struct Fetch {
    SharedPermit permit;
    CacheTier tier;  // The lowest of the requests that wait. The source's tier is below it.
    bool is_prefetch;
    SourceSelector selector;
    ChunkSource source{};
    std::uint64_t request_id = 0;
    absl::InlinedVector<FetchCallback, 1> callbacks;
  };

  void send_request(const ChunkKey& key, Fetch& fetch);
  void handle_reply(const ChunkKey& key, const CacheReply& reply);
  void complete_fetch(const ChunkKey& key, bool is_cached);
  void mark_popular(VolumeId volume_id);

  Runtime& runtime_;
  const NodeCacheTuning& tuning_;
  const NodeDirectory& directory_;
  PeerClient& peers_;
  ChunkStore& store_;
  NodeCacheCounters& counters_;
  std::map<ChunkKey, Fetch> fetches_;
  // The volumes that other nodes read too, so that their fetches go through the owners. The value
  // is the time of the last fetch.
  absl::flat_hash_map<VolumeId, Time> popular_volumes_;
};

}  // namespace ramvol
