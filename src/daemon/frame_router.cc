#include "daemon/frame_router.h"
#include "daemon/unsupported_releases.h"

#include "daemon/request_access.h"

namespace ramvol {

void FrameRouter::handle_accept(ConnectionId connection_id, const Principal& principal) {
  connections_[connection_id] = {principal};
}

void FrameRouter::erase_connection(ConnectionId connection_id) {
  const auto entry = connections_.extract(connection_id);
  const auto senders = entry ? chunk_senders_.find(get_account_id(entry.mapped().principal.claims))
                             : chunk_senders_.end();
  if (senders != chunk_senders_.end() && std::erase(senders->second, connection_id) > 0 &&
      senders->second.empty()) {
    chunk_senders_.erase(senders);
  }
}

// Chunks stay in memory until their frame arrives, here or behind the proxy. A volume has one
// writer, so its token needs few such connections, and a read-only one none. A tenant has many
// writers.
bool FrameRouter::admit_chunk(ConnectionId connection_id, const Principal& principal) {
  const std::size_t max_sender_count = principal.claims.role == Role::kTenant ? 256 : 8;
  ConnectionId closed_id = connection_id;
  if (!principal.claims.is_read_only) {
    std::vector<ConnectionId>& sender_ids = chunk_senders_[get_account_id(principal.claims)];
    if (std::ranges::count(sender_ids, connection_id) == 0) {
      sender_ids.push_back(connection_id);
    }
    if (sender_ids.size() <= max_sender_count) {
      return true;
    }
    closed_id = sender_ids.front();
  }
  context_.raft.runtime.close(closed_id);
  handle_close(closed_id, CloseReason::kBroken);
  return closed_id != connection_id;
}

void FrameRouter::handle_close(ConnectionId connection_id, CloseReason reason) {
  erase_connection(connection_id);
  proxy_.handle_close(connection_id, reason);
  context_.raft.peers.handle_close(connection_id, reason);
  context_.raft.flow.remove_connection(connection_id);
}

void FrameRouter::handle_frame(ConnectionId connection_id, const Frame& frame) {
  const auto found_connection = connections_.find(connection_id);
  if (found_connection == connections_.end()) {
    context_.raft.peers.handle_frame(connection_id, frame);
    return;
  }
  AcceptedConnection& connection = found_connection->second;
  if (frame.type == FrameType::kPayloadChunk && has_resource_limits(connection.principal.claims) &&
      !admit_chunk(connection_id, connection.principal)) {
    return;
  }
  if (proxy_.is_forwarding(connection_id)) {
    forward_frame(connection_id, connection.principal, frame);
  } else if (!connection.has_sent_hello) {
    if (frame.type == FrameType::kHello) {
      handle_hello(connection_id, connection, frame.body);
    } else if (frame.type == FrameType::kProxyRequest) {
      handle_proxy_request(connection_id, connection.principal, frame.body);
    }
  } else if (is_from_unsupported_release(frame, connection.has_flow_options)) {
    refuse_unsupported_release(context_.raft.runtime, connection_id, frame);
  } else if (const auto whole_frame = context_.raft.flow.receive_frame(connection_id, frame)) {
    if (frame.type == FrameType::kClientRequest) {
      handle_client_request(connection_id, connection.principal, *whole_frame);
    } else if (connection.principal.has_cluster_secret()) {
      handle_replica_request(connection_id, *whole_frame);
    }
  }
}

// A new anchor at an old address thus never votes, acknowledges or answers for its predecessor.
void FrameRouter::handle_hello(ConnectionId connection_id, AcceptedConnection& connection,
                               Bytes body) {
  const auto hello = consume_record<Hello>(body);
  if (!hello) {
    return;
  }
  const auto options = consume_record<FlowOptions>(body);
  const Hello response{
      .role = Hello::Role::kPeer, .sender = incarnation_, .receiver = hello->sender};
  context_.raft.runtime.send(
      connection_id, FrameType::kHello,
      {get_record_bytes(response), options ? get_record_bytes(*options) : Bytes(),
       body.first(std::min(body.size(), kProbePaddingBytes))},
      {});
  connection.has_sent_hello = hello->receiver == incarnation_;
  if (!connection.has_sent_hello || !options) {
    return;
  }
  connection.has_flow_options = true;
  if (options->is_local == 0) {
    reachability_.record_accepted_connection();
  }
  context_.raft.flow.add_connection(connection_id, *options, connection.principal.claims.tenant_id);
  if (hello->role != Hello::Role::kClient && connection.principal.has_cluster_secret()) {
    connections_.erase(connection_id);
    if (hello->role == Hello::Role::kPeer) {
      context_.raft.peers.adopt_connection(connection_id, hello->sender);
    } else {
      context_.raft.peers.adopt_control_connection(connection_id, hello->sender);
    }
  }
}

// The token of a volume reaches only its members, and any other token those of this node's groups.
void FrameRouter::handle_proxy_request(ConnectionId connection_id, const Principal& principal,
                                       Bytes body) {
  const auto address = consume_record<Address>(body);
  const auto is_member_address = [&](VolumeId volume_id) {
    Replica* replica = replicas_.find_replica(volume_id);
    return replica != nullptr &&
           std::ranges::count(replica->get_raft().get_state().get_configuration().get_members(),
                              *address, &Member::address) > 0;
  };
  if (address && (principal.has_cluster_secret() ||
                  (principal.claims.role == Role::kVolume
                       ? is_member_address(principal.claims.volume_id)
                       : std::ranges::any_of(replicas_.list_volumes(), is_member_address)))) {
    proxy_.start_forwarding(connection_id, *address, principal.ticket);
  }
}

// A frame is forwarded once, and only if this node would take it from the same initiator.
void FrameRouter::forward_frame(ConnectionId connection_id, const Principal& principal,
                                const Frame& frame) {
  Bytes body = frame.body;
  bool is_frame_allowed = principal.has_cluster_secret() && frame.type != FrameType::kProxyRequest;
  if (frame.type == FrameType::kFlowStatus || frame.type == FrameType::kPayloadChunk) {
    is_frame_allowed = true;
  } else if (frame.type == FrameType::kHello) {
    const auto hello = consume_record<Hello>(body);
    is_frame_allowed |= hello && hello->role == Hello::Role::kClient;
  } else if (frame.type == FrameType::kClientRequest) {
    const auto request = consume_record<ClientRequest>(body);
    if (!request || !authorize_request(principal, *request, body)) {
      return handle_client_request(connection_id, principal, frame);  // Denies it.
    }
    is_frame_allowed = true;
  }
  if (is_frame_allowed) {
    proxy_.handle_frame(connection_id, frame);
  }
}

void FrameRouter::handle_client_request(ConnectionId connection_id, const Principal& principal,
                                        const Frame& frame) {
  Bytes trailer = frame.body;
  const auto request = consume_record<ClientRequest>(trailer);
  if (!request) {
    return;
  }
  const std::optional<VolumeAccess> access = authorize_request(principal, *request, trailer);
  const bool is_renewal_poll = request->type == RequestType::kPollNodeRenewal;
  if (access && (is_renewal_poll || request->type == RequestType::kCachedRead)) {
    const CachedReadRequest input{connection_id, principal, *request,
                                  find_presented_key(principal, *request, frame.body), trailer};
    if (!is_renewal_poll) {
      node_cache_.handle_client_read(input);
    } else if (const auto tenant_id = node_cache_.get_renewal_service().handle_poll(input)) {
      audit_log_.record_event(
          principal.claims,
          {.action = "attach_reader", .tenant_id = *tenant_id, .volume_id = request->volume_id});
    }
    return;
  }
  Replica* replica = access ? replicas_.activate_replica(request->volume_id) : nullptr;
  if (replica != nullptr && replica->get_store().identity->replica_id == request->replica_id) {
    replica->handle_request(
        {connection_id, request->tag, request->configuration_version,
         (request->flags & ClientRequest::kAsksForParameters) != 0, access == VolumeAccess::kRead,
         request->type == RequestType::kGrant,
         request->type == RequestType::kSeal || request->type == RequestType::kSealByHolder,
         principal.claims.role, principal.claims.token_id},
        *request, trailer, frame.payload);
    return;
  }
  if (!access) {
    audit_log_.record_event(
        principal.claims,
        {.action = "use_volume",
         .tenant_id = principal.claims.tenant_id,
         .volume_id = request->volume_id,
         .error = Error{ErrorCode::kPermissionDenied,
                        fmt::format("the token does not allow request_type={}", request->type)}});
  }
  const ClientResponse response{.tag = request->tag,
                                .replica_id = request->replica_id,
                                .verdict = access ? Verdict::kNoReplica : Verdict::kDenied};
  context_.raft.runtime.send(connection_id, FrameType::kClientResponse,
                             {get_record_bytes(response)}, {});
}

void FrameRouter::record_attach(const Requester& requester, const ReplicaStore& store) {
  const VolumeId volume_id = store.identity->volume_id;
  audit_log_.record_event(
      {.role = requester.role, .token_id = requester.token_id, .volume_id = volume_id},
      {.action = requester.is_seal    ? "seal_volume"
                 : requester.is_grant ? "attach_writer"
                                      : "attach_reader",
       .tenant_id = store.tenant_id,
       .volume_id = volume_id});
}

// The sender names the replica only by its node. Its configuration_version is 0, so that it gets
// the configuration for its readers.
void FrameRouter::handle_forwarded_renewal(ConnectionId connection_id, Bytes body) {
  const auto renewal = consume_record<ForwardedRenewal>(body);
  if (!renewal) {
    return;
  }
  const bool is_allowed = node_cache_.is_caller_authorized &&
                          node_cache_.is_caller_authorized(
                              {.volume_id = renewal->volume_id, .volume_key = renewal->volume_key},
                              to_string_view(body));
  if (Replica* replica = is_allowed ? replicas_.activate_replica(renewal->volume_id) : nullptr) {
    CallTag tag = renewal->tag;
    tag.channel_id = get_value(replica->get_store().tenant_id);
    return replica->handle_request(
        {.connection_id = connection_id,
         .tag = tag,
         .asks_for_parameters = true,
         .has_read_only_token = true,
         .is_forwarded = true},
        {.volume_id = renewal->volume_id, .type = RequestType::kRenewReader}, {}, {});
  }
  const ClientResponse response{.tag = renewal->tag,
                                .verdict = is_allowed ? Verdict::kNoReplica : Verdict::kDenied};
  context_.raft.runtime.send(connection_id, FrameType::kClientResponse,
                             {get_record_bytes(response)}, {});
}

void FrameRouter::handle_replica_request(ConnectionId connection_id, const Frame& frame) {
  Bytes body = frame.body;
  if (frame.type == FrameType::kCopyRequest) {
    if (const auto request = consume_record<CopyRequest>(body)) {
      copy_scheduler_.add_request(connection_id, *request);
    }
  } else if (frame.type == FrameType::kCacheRequest) {
    node_cache_.handle_peer_request(connection_id, body);
  } else if (frame.type == FrameType::kForwardedRenewal) {
    handle_forwarded_renewal(connection_id, body);
  } else if (frame.type == FrameType::kRepairRequest) {
    const auto request = consume_record<RepairMessage>(body);
    if (Replica* replica = request ? replicas_.find_replica(request->volume_id) : nullptr) {
      replica->get_page_guard().handle_repair_request(connection_id, *request);
    }
  }
}

void FrameRouter::handle_link_frame(Incarnation node, const Frame& frame) {
  Bytes body = frame.body;
  if (frame.type == FrameType::kRaftMessage) {
    const auto message = consume_record<RaftMessage>(body);
    if (message && message->type == RaftMessageType::kNodeHeartbeat) {
      return replicas_.handle_node_heartbeat(node);
    }
    Replica* replica = message ? replicas_.activate_replica(message->volume_id) : nullptr;
    if (replica != nullptr && replica->get_store().identity->replica_id == message->receiver_id) {
      replica->get_raft().handle_message(node, *message, body, frame.payload);
    }
  } else if (frame.type == FrameType::kUnreachableNotice) {
    reachability_.handle_notice(node);
  } else if (frame.type == FrameType::kCopyResponse) {
    copy_scheduler_.handle_chunk(body, frame.payload);
  } else if (frame.type == FrameType::kRepairResponse) {
    const auto response = consume_record<RepairMessage>(body);
    if (Replica* replica = response ? replicas_.activate_replica(response->volume_id) : nullptr) {
      replica->get_page_guard().handle_repair_response(*response, frame.payload);
    }
  }
}

}  // namespace ramvol
