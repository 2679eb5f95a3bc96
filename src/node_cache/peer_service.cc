#include "node_cache/peer_service.h"

namespace ramvol {
namespace {

ChunkKey get_chunk_key(const NodeCacheRequest& request) {
  return {request.volume_id, request.content_id, request.stream_id, request.chunk_index};
}

}  // namespace

void PeerService::refuse_request(ConnectionId connection_id, const NodeCacheRequest& request,
                                 CacheVerdict verdict) const {
  const NodeCacheResponse response{.request_id = request.request_id, .verdict = verdict};
  context_.runtime.send(connection_id, FrameType::kCacheResponse, {get_record_bytes(response)}, {});
}

void PeerService::handle_request(ConnectionId connection_id, const NodeCacheRequest& request,
                                 std::string_view ticket) {
  if (request.has_flag(NodeCacheRequest::kAsksForPermit)) {
    const ReplicaAnswer answer = replicas_.answer_permit_request(request);
    return context_.runtime.send(connection_id, FrameType::kCacheResponse,
                                 {get_record_bytes(answer.response), to_bytes(answer.trailer)}, {});
  }
  const bool can_serve = request.tier == CacheTier::kReplica ||
                         (request.tier < CacheTier::kClient && context_.store.has_capacity());
  const SharedAdmission admission =
      can_serve ? context_.scheduler.admit_request(connection_id, ReplyScheduler::Sender::kNode, 1)
                : nullptr;
  if (!admission) {
    return refuse_request(connection_id, request, CacheVerdict::kUnavailable);
  }
  if (request.tier == CacheTier::kReplica) {
    return serve_as_replica(admission, request);
  }
  ++(context_.store.find_chunk(get_chunk_key(request)) ? context_.counters.hit_count
                                                       : context_.counters.miss_count);
  const auto permit = std::make_shared<VolumePermit>(
      VolumePermit{request, ticket.empty() ? nullptr : std::make_shared<std::string>(ticket)});
  context_.directory.run_when_loaded(request.replica_nodes, [this, admission, permit] {
    serve_as_owner(admission, permit, /*load_count=*/0);
  });
}

void PeerService::add_reply(ConnectionId connection_id, const NodeCacheRequest& request,
                            std::uint32_t page_mask, std::function<void()> send) const {
  context_.scheduler.add_reply({connection_id, request.tenant_id, TrafficClass::kBulk,
                                request.has_flag(NodeCacheRequest::kIsPrefetch),
                                std::popcount(page_mask) * kPageSize, std::move(send)});
}

void PeerService::serve_as_replica(const SharedAdmission& admission,
                                   const NodeCacheRequest& request) {
  const ConnectionId connection_id = admission->get_connection_id();
  const NodeCacheResponse admitted = replicas_.admit_chunk_request(request);
  if (admitted.verdict != CacheVerdict::kOk) {
    return refuse_request(connection_id, request, admitted.verdict);
  }
  add_reply(connection_id, request, admitted.page_mask, [this, admission, request] {
    const ReplicaAnswer answer = replicas_.read_chunk(request);
    context_.counters.peer_bytes += answer.pages.size() * kPageSize;
    context_.flow.send_frame(admission->get_connection_id(), FrameType::kCacheResponse,
                             {get_record_bytes(answer.response), to_bytes(answer.trailer)},
                             answer.pages);
  });
}

void PeerService::serve_as_owner(const SharedAdmission& admission, const SharedPermit& permit,
                                 int load_count) {
  const NodeCacheRequest& request = permit->request;
  const ConnectionId connection_id = admission->get_connection_id();
  if (const auto chunk = context_.store.find_chunk(get_chunk_key(request))) {
    return add_reply(connection_id, request, chunk->page_mask,
                     [=, this] { send_cached_chunk(admission, permit, load_count); });
  }
  if (load_count >= kMaxChunkLoadCount) {
    return refuse_request(connection_id, request, CacheVerdict::kUnavailable);
  }
  context_.fetcher.fetch_chunk(
      get_chunk_key(request), permit, request.tier, request.has_flag(NodeCacheRequest::kIsPrefetch),
      [=, this](bool is_cached) {
        serve_as_owner(admission, permit, is_cached ? load_count + 1 : kMaxChunkLoadCount);
      });
}

void PeerService::send_cached_chunk(const SharedAdmission& admission, const SharedPermit& permit,
                                    int load_count) {
  const ChunkKey key = get_chunk_key(permit->request);
  const std::optional<ChunkView> chunk = context_.store.find_chunk(key);
  if (!chunk || !chunk->is_intact()) {
    context_.store.erase_lost_chunk(key);
    return serve_as_owner(admission, permit, load_count);
  }
  context_.counters.peer_bytes += chunk->pages.size();
  const NodeCacheResponse response{.request_id = permit->request.request_id,
                                   .page_mask = chunk->page_mask};
  context_.flow.send_frame(admission->get_connection_id(), FrameType::kCacheResponse,
                           {get_record_bytes(response), chunk->checksums},
                           std::span(&chunk->pages, chunk->pages.empty() ? 0 : 1));
}

}  // namespace ramvol
