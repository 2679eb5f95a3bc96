#include "node_cache/chunk_fetcher.h"

#include "base/coverage.h"

namespace ramvol {

void ChunkFetcher::fetch_chunk(const ChunkKey& key, const SharedPermit& permit, CacheTier tier,
                               bool is_prefetch, FetchCallback callback) {
  if (tier != CacheTier::kClient || popular_volumes_.contains(key.volume_id)) {
    mark_popular(key.volume_id);
  }
  const bool is_small =
      tier == CacheTier::kClient && permit->stored_bytes <= node_cache_tuning::kMaxSmallVolumeBytes;
  const auto [entry, is_new] = fetches_.try_emplace(
      key, Fetch{permit, tier, is_prefetch, SourceSelector(directory_, peers_, is_small)});
  Fetch& fetch = entry->second;
  fetch.callbacks.push_back(std::move(callback));
  fetch.tier = std::min(fetch.tier, tier);
  if (is_new) {
    send_request(key, fetch);
  } else if (fetch.source.tier >= tier) {
    // The two nodes disagree about an owner, and the source may be waiting for this very request.
    mark_rare_branch("node_cache.lower_fetch_tier");
    peers_.cancel_request(fetch.source.node.incarnation, fetch.request_id);
    send_request(key, fetch);
  }
}

void ChunkFetcher::send_request(const ChunkKey& key, Fetch& fetch) {
  const bool is_direct =
      fetch.tier == CacheTier::kClient && !popular_volumes_.contains(key.volume_id);
  NodeCacheRequest request = fetch.permit->request;
  const std::optional<ChunkSource> source = fetch.selector.select_source(
      key, request.replica_nodes, is_direct ? CacheTier::kHomeOwner : fetch.tier);
  if (!source) {
    return complete_fetch(key, /*is_cached=*/false);
  }
  request.stream_id = key.stream_id;
  request.chunk_index = key.chunk_index;
  request.tier = source->tier;
  request.flags = (request.flags & NodeCacheRequest::kIsLayerRead) |
                  (fetch.is_prefetch ? NodeCacheRequest::kIsPrefetch : 0) |
                  (is_direct ? NodeCacheRequest::kIsDirect : 0);
  fetch.source = *source;
  fetch.request_id =
      peers_.send_request(source->node, request, fetch.permit->ticket,
                          [this, key](const CacheReply& reply) { handle_reply(key, reply); });
}

void ChunkFetcher::handle_reply(const ChunkKey& key, const CacheReply& reply) {
  Fetch& fetch = fetches_.at(key);
  const CacheVerdict verdict = reply.response.verdict;
  const ChunkView chunk{reply.response.page_mask, reply.trailer, reply.payload};
  if (verdict == CacheVerdict::kOk && chunk.is_intact()) {
    (fetch.source.tier == CacheTier::kReplica ? counters_.received_replica_bytes
                                              : counters_.received_owner_bytes) +=
        chunk.pages.size();
    return complete_fetch(key, store_.insert_chunk(key, chunk));
  }
  if (verdict == CacheVerdict::kDenied) {
    return complete_fetch(key, /*is_cached=*/false);
  }
  if (verdict == CacheVerdict::kUseOwners) {
    mark_rare_branch("node_cache.use_owners");
    mark_popular(key.volume_id);
  } else {
    fetch.selector.record_failure(fetch.source, !reply.is_bypassed);
  }
  send_request(key, fetch);
}

void ChunkFetcher::complete_fetch(const ChunkKey& key, bool is_cached) {
  const auto entry = fetches_.extract(key);
  for (const FetchCallback& callback : entry.mapped().callbacks) {
    callback(is_cached);
  }
}

void ChunkFetcher::mark_popular(VolumeId volume_id) {
  popular_volumes_[volume_id] = runtime_.get_time();
}

void ChunkFetcher::erase_idle_volumes() {
  const Time min_time = runtime_.get_time() - tuning_.direct_refill_time;
  absl::erase_if(popular_volumes_, [&](const auto& entry) { return entry.second < min_time; });
}

}  // namespace ramvol
