#include "daemon/daemon.h"

#include <utility>

#include "base/error.h"
#include "control/limits.h"
#include "daemon/connection_guard.h"
#include "daemon/request_access.h"
#include "node_agent/node_agent.h"
#include "node_cache/node_cache.h"
#include "wire/frame_type.h"

namespace ramvol {

Result<std::unique_ptr<Daemon>> Daemon::open(Runtime& runtime, MutableBytes memory,
                                             DaemonOptions options) {
  RAMVOL_RETURN_IF_ERROR(validate_node_names(options.node.name, options.node.failure_domain));
  auto data_plane = DataPlane::open(runtime, memory,
                                    {.incarnation = options.node.incarnation,
                                     .tuning = options.tuning,
                                     .hooks = std::move(options.hooks),
                                     .node_cache = std::move(options.node_cache)});
  RAMVOL_RETURN_IF_ERROR(data_plane);
  auto agent = std::make_unique<NodeAgent>(
      runtime, **data_plane,
      NodeAgentOptions{.node = std::move(options.node),
                       .tuning = options.control_tuning,
                       .request_upgrade = std::move(options.request_upgrade),
                       .is_anchor_late = std::move(options.is_anchor_late)});
  std::unique_ptr<Daemon> daemon(new Daemon(runtime, std::move(*data_plane), std::move(agent)));
  daemon->connect_node_cache();
  runtime.set_accept_handler(*daemon->guard_);
  return daemon;
}

Daemon::Daemon(Runtime& runtime, std::unique_ptr<DataPlane> data_plane,
               std::unique_ptr<NodeAgent> agent)
    : data_plane_(std::move(data_plane)),
      agent_(std::move(agent)),
      guard_(std::make_unique<ConnectionGuard>(runtime, agent_->get_access_table(),
                                               static_cast<ConnectionHandler&>(*this))) {}

Daemon::~Daemon() = default;

void Daemon::connect_node_cache() {
  NodeCache& cache = data_plane_->get_node_cache();
  RootSession& session = agent_->get_session();
  cache.get_directory().request_entries =
      std::bind_front(&RootSession::request_directory, &session);
  session.directory_observer =
      std::bind_front(&NodeDirectory::handle_entries, &cache.get_directory());
  cache.is_caller_authorized = [this](const NodeCacheRequest& request, std::string_view ticket) {
    static const Principal kSecretHolder = Principal::make_node();
    const Principal* caller = ticket.empty() ? &kSecretHolder : guard_->find_valid_caller(ticket);
    return caller != nullptr && is_cache_request_authorized(*caller, request);
  };
}

void Daemon::handle_accept(ConnectionId connection_id, const Principal& principal) {
  data_plane_->handle_accept(connection_id, principal);
  agent_->handle_accept(connection_id, principal);
}

void Daemon::handle_frame(ConnectionId connection_id, const Frame& frame) {
  if (frame.type == FrameType::kControl && agent_->has_connection(connection_id)) {
    // The agent may close the connection, and the data plane would not be told.
    data_plane_->handle_close(connection_id, CloseReason::kBroken);
    agent_->handle_frame(connection_id, frame);
    return;
  }
  if (frame.type == FrameType::kHello || frame.type == FrameType::kProxyRequest) {
    // The data plane may close a data or forwarded connection, and the agent would not be told.
    agent_->handle_close(connection_id, CloseReason::kBroken);
  }
  data_plane_->handle_frame(connection_id, frame);
}

void Daemon::handle_close(ConnectionId connection_id, CloseReason reason) {
  data_plane_->handle_close(connection_id, reason);
  agent_->handle_close(connection_id, reason);
}

}  // namespace ramvol
