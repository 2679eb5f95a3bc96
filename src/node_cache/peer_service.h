// Serves the requests of other node caches: as a replica from the segment, and as an owner from the
// ChunkStore.
#pragma once

#include <string_view>

#include "node_cache/context.h"
#include "node_cache/replica_source.h"

namespace ramvol {

class PeerService {
 public:
  PeerService(const NodeCacheContext& context, ReplicaSource& replicas)
      : context_(context), replicas_(replicas) {}

  // The caller has authorized `ticket` for `request`.
  void handle_request(ConnectionId connection_id, const NodeCacheRequest& request,
                      std::string_view ticket);
  void refuse_request(ConnectionId connection_id, const NodeCacheRequest& request,
                      CacheVerdict verdict) const;

 private:
  using SharedAdmission = std::shared_ptr<ReplyScheduler::Admission>;

  void serve_as_replica(const SharedAdmission& admission, const NodeCacheRequest& request);
  void serve_as_owner(const SharedAdmission& admission, const SharedPermit& permit, int load_count);
  void send_cached_chunk(const SharedAdmission& admission, const SharedPermit& permit,
                         int load_count);
  void add_reply(ConnectionId connection_id, const NodeCacheRequest& request,
                 std::uint32_t page_mask, std::function<void()> send) const;

  NodeCacheContext context_;
  ReplicaSource& replicas_;
};

}  // namespace ramvol
