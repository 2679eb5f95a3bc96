// Authorizes the frames of data connections, and passes each to its replica.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "auth/audit_log.h"
#include "auth/resource_account.h"
#include "daemon/copy_scheduler.h"
#include "daemon/frame_proxy.h"
#include "daemon/reachability_guard.h"
#include "daemon/replica_set.h"
#include "link/link_table.h"
#include "node_cache/node_cache.h"

namespace ramvol {

class FrameRouter {
 public:
  FrameRouter(Incarnation incarnation, VolumeContext& context, ReplicaSet& replicas,
              CopyScheduler& copy_scheduler, NodeCache& node_cache)
      : incarnation_(incarnation),
        context_(context),
        replicas_(replicas),
        copy_scheduler_(copy_scheduler),
        node_cache_(node_cache) {
    context.attach_observer = std::bind_front(&FrameRouter::record_attach, this);
  }

  // For accepted connections.
  void handle_accept(ConnectionId connection_id, const Principal& principal);
  void handle_frame(ConnectionId connection_id, const Frame& frame);
  void handle_close(ConnectionId connection_id, CloseReason reason);

  // For a frame that has arrived over a link to the daemon `node`.
  void handle_link_frame(Incarnation node, const Frame& frame);

 private:
  struct AcceptedConnection {
    Principal principal;
    bool has_sent_hello = false;    // With this node's incarnation as the receiver.
    bool has_flow_options = false;  // In that Hello.
  };

  // Returns false if it has closed the connection.
  bool admit_chunk(ConnectionId connection_id, const Principal& principal);
  void handle_hello(ConnectionId connection_id, AcceptedConnection& connection, Bytes body);
  void erase_connection(ConnectionId connection_id);
  void handle_proxy_request(ConnectionId connection_id, const Principal& principal, Bytes body);
  void forward_frame(ConnectionId connection_id, const Principal& principal, const Frame& frame);
  void handle_client_request(ConnectionId connection_id, const Principal& principal,
                             const Frame& frame);
  void record_attach(const Requester& requester, const ReplicaStore& store);
  void handle_forwarded_renewal(ConnectionId connection_id, Bytes body);
  void handle_replica_request(ConnectionId connection_id, const Frame& frame);

  Incarnation incarnation_;
  VolumeContext& context_;
  ReplicaSet& replicas_;
  CopyScheduler& copy_scheduler_;
  NodeCache& node_cache_;
  // A peer's connection leaves this map when the link table adopts it.
  absl::flat_hash_map<ConnectionId, AcceptedConnection> connections_;
  // The connections of each account that have most recently started to send chunks.
  absl::flat_hash_map<AccountId, std::vector<ConnectionId>> chunk_senders_;
  AuditLog audit_log_{context_.raft.runtime};
  ReachabilityGuard reachability_{context_.raft, replicas_};
  FrameProxy proxy_{context_.raft.runtime, [this](ConnectionId id) { erase_connection(id); },
                    std::bind_front(&ReachabilityGuard::record_failed_connection, &reachability_)};
};

}  // namespace ramvol
