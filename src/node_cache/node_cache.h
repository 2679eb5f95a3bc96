// The cache of sealed data that one daemon keeps for the clients of its machine, and for other
// nodes (docs/design/node-cache.md). It is no replica: whenever it cannot answer, the client reads
// from one. Sans-IO and not thread-safe.
#pragma once

#include "node_cache/client_service.h"
#include "node_cache/peer_service.h"
#include "node_cache/renewal_service.h"

namespace ramvol {

class NodeCache {
 public:
  NodeCache(VolumeContext& context, Incarnation own_node, ReplicaFinder find_replica,
            NodeCacheOptions options);

  // Returns whether the holder of `ticket` may make `request` now. An empty ticket stands for the
  // cluster secret. Until this is set, other nodes are refused.
  std::function<bool(const NodeCacheRequest& request, std::string_view ticket)>
      is_caller_authorized;

  NodeDirectory& get_directory() { return directory_; }
  RenewalService& get_renewal_service() { return renewals_; }

  void handle_client_read(const CachedReadRequest& input);
  // For a kCacheRequest on a connection that has proved the cluster secret.
  void handle_peer_request(ConnectionId connection_id, Bytes body);

  // Call it before the FlowController's poll, and flush before the next event is handled. Returns
  // the time of the next call.
  Time poll(Time now);

 private:
  [[nodiscard]] bool is_enabled() const;
  [[nodiscard]] std::uint64_t compute_capacity() const;
  void handle_tick(Time now);

  VolumeContext& volume_context_;
  NodeCacheTuning tuning_;
  NodeCacheCounters& counters_ = volume_context_.counters.node_cache;
  Runtime& runtime_ = volume_context_.raft.runtime;
  FlowController& flow_ = volume_context_.raft.flow;
  // The members below it hold its admissions.
  ReplyScheduler scheduler_{runtime_, flow_};
  ChunkStore store_;
  NodeDirectory directory_;
  ReplicaSource replicas_;
  RunningClock clock_{2 * node_cache_tuning::kTickInterval};
  PeerClient peers_{runtime_, flow_, clock_, counters_};
  PermitTable permits_{runtime_, directory_, peers_};
  ChunkFetcher fetcher_{runtime_, tuning_, directory_, peers_, store_, counters_};
  ReadAhead read_ahead_{runtime_, store_, fetcher_};
  NodeCacheContext context_{runtime_, flow_, counters_, directory_, store_, fetcher_, scheduler_};
  ClientService client_service_{context_, permits_, read_ahead_};
  PeerService peer_service_{context_, replicas_};
  RenewalService renewals_{runtime_, flow_, directory_};
  Time tick_time_{};
  Time cleanup_time_{};
};

}  // namespace ramvol
