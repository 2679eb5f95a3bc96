#include "node_cache/node_cache.h"

#include "base/feature_level.h"

namespace ramvol {

NodeCache::NodeCache(VolumeContext& context, Incarnation own_node, ReplicaFinder find_replica,
                     NodeCacheOptions options)
    : volume_context_(context),
      tuning_(options.tuning),
      store_(std::move(options.allocate_slab), counters_),
      directory_(runtime_, own_node),
      replicas_(runtime_, tuning_, std::move(find_replica)) {
  store_.set_capacity(compute_capacity());
}

bool NodeCache::is_enabled() const {
  return volume_context_.raft.cluster_feature_level >= kMinFeatureLevel;  // It has joined.
}

// A segment takes memory as it is first written, and the cache only uses what it has not taken yet.
// So a write or a rebuild finds the same free pages and the same memory as without a cache.
std::uint64_t NodeCache::compute_capacity() const {
  const Segment& segment = volume_context_.allocator.get_segment();
  const SegmentHeader& header = segment.get_header();
  const std::uint64_t unused_bytes =
      (segment.get_end_page() - header.allocator.first_unused_page) * kPageSize;
  return std::min(
      tuning_.max_bytes.value_or(std::clamp(header.segment_bytes / 8, 64 * kMiB, 16 * kGiB)),
      unused_bytes + tuning_.overcommit_bytes);
}

// A saturated root leader has no time for the cache, and its clients would take it for a slow link.
void NodeCache::handle_client_read(const CachedReadRequest& input) {
  if (is_enabled() && store_.has_capacity() &&
      volume_context_.raft.root_load != RootLoad::kSaturated) {
    client_service_.handle_read(input);
  } else {
    client_service_.refuse_read(input.connection_id, input.request.tag, Verdict::kRetry);
  }
}

void NodeCache::handle_peer_request(ConnectionId connection_id, Bytes body) {
  const auto request = consume_record<NodeCacheRequest>(body);
  if (!request) {
    return;
  }
  if (!is_enabled() || !is_caller_authorized) {
    peer_service_.refuse_request(connection_id, *request, CacheVerdict::kUnavailable);
  } else if (!is_caller_authorized(*request, to_string_view(body))) {
    peer_service_.refuse_request(connection_id, *request, CacheVerdict::kDenied);
  } else {
    peer_service_.handle_request(connection_id, *request, to_string_view(body));
  }
}

Time NodeCache::poll(Time now) {
  clock_.advance(now);
  store_.set_capacity(compute_capacity());
  if (now >= tick_time_) {
    handle_tick(now);
  }
  scheduler_.send_replies();
  const bool is_busy = scheduler_.has_open_requests() || peers_.has_open_requests();
  return std::min(
      {peers_.poll_links(now), renewals_.poll_links(now), is_busy ? tick_time_ : kNever});
}

void NodeCache::handle_tick(Time now) {
  tick_time_ = now + node_cache_tuning::kTickInterval;
  directory_.check_timeout();
  peers_.check_timeouts();
  scheduler_.send_notices(peers_.is_delayed_by_own_link());
  if (now >= cleanup_time_) {
    cleanup_time_ = now + 1s;
    permits_.erase_expired_permits();
    renewals_.erase_idle_renewals();
    fetcher_.erase_idle_volumes();
    read_ahead_.erase_idle_volumes();
    replicas_.erase_full_budgets();
  }
}

}  // namespace ramvol
