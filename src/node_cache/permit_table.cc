#include "node_cache/permit_table.h"

#include "base/coverage.h"
#include "node_cache/tuning.h"

namespace ramvol {

void PermitTable::acquire_permit(const NodeCacheRequest& claim, TokenId token_id,
                                 const SharedTicket& ticket, PermitCallback callback) {
  const PermitKey key{claim.volume_id, token_id, claim.has_flag(NodeCacheRequest::kIsLayerRead),
                      claim.replica_nodes};
  Entry& entry = entries_[key];
  const Time now = runtime_.get_time();
  if (now < entry.expiry_time) {
    callback(entry.permit);
  } else {
    entry.callbacks.push_back(std::move(callback));
  }
  if (now + node_cache_tuning::kPermitDuration / 2 >= entry.expiry_time &&
      !std::exchange(entry.is_renewing, true)) {
    VolumePermit renewal{claim, ticket};
    if (entry.permit) {
      renewal.request.replica_nodes = entry.permit->request.replica_nodes;
    }
    request_permit(key, renewal, SourceSelector(directory_, peers_, /*uses_one_replica=*/true));
  }
}

void PermitTable::request_permit(const PermitKey& key, const VolumePermit& claim,
                                 SourceSelector selector) {
  const std::optional<ChunkSource> source = selector.select_source(
      {.volume_id = key.volume_id}, claim.request.replica_nodes, CacheTier::kHomeOwner);
  if (!source) {
    return complete_renewal(key, nullptr, Time::min());
  }
  NodeCacheRequest request = claim.request;
  request.flags |= NodeCacheRequest::kAsksForPermit;
  const Time expiry_time = runtime_.get_time() + node_cache_tuning::kPermitDuration;
  peers_.send_request(
      source->node, request, claim.ticket, [=, this](const CacheReply& reply) mutable {
        Bytes trailer = reply.trailer;
        const auto replica_nodes = consume_record<ReplicaNodes>(trailer);
        const bool is_granted = reply.response.verdict == CacheVerdict::kOk && replica_nodes;
        if (is_granted && runtime_.get_time() >= expiry_time) {
          // After slow handshakes, or a pause of this node.
          mark_rare_branch("node_cache.repeat_expired_permit");
          request_permit(key, claim, selector);
        } else if (is_granted) {
          auto permit = std::make_shared<VolumePermit>(claim);
          permit->request.content_id = reply.response.content_id;
          permit->request.tenant_id = reply.response.tenant_id;
          permit->request.replica_nodes = *replica_nodes;
          permit->stored_bytes = reply.response.stored_bytes;
          complete_renewal(key, permit, expiry_time);
        } else if (reply.response.verdict == CacheVerdict::kDenied) {
          complete_renewal(key, nullptr, Time::min());
        } else {
          selector.record_failure(*source, !reply.is_bypassed);
          request_permit(key, claim, selector);
        }
      });
}

void PermitTable::complete_renewal(const PermitKey& key, const SharedPermit& permit,
                                   Time expiry_time) {
  const Entry previous = std::exchange(entries_.at(key), {permit, expiry_time});
  for (const PermitCallback& callback : previous.callbacks) {
    callback(permit);
  }
}

void PermitTable::erase_expired_permits() {
  std::erase_if(entries_, [now = runtime_.get_time()](const auto& entry) {
    return !entry.second.is_renewing && entry.second.expiry_time <= now;
  });
}

}  // namespace ramvol
