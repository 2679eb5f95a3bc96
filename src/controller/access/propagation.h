// Brings the access table to the nodes, and finds those that have yet to confirm a change.
#pragma once

#include "controller/controller_context.h"

namespace ramvol {

// Makes each later change of the table go to every node that has a session.
void start_access_propagation(ControllerContext& context);

// Call it when the node's session starts to accept commands.
void send_access_table(ControllerContext& context, const Node& node);

enum class PendingNodes : std::uint8_t {
  kReachable,  // Those that have a session, or are about to open one.
  kServing,    // Those that could serve a client. A dead node without a replica cannot.
  kAll,
};

// Lists the nodes of `scope` whose segment lacks the current state of the entry with `entry_id`.
control::Propagation find_pending_nodes(ClusterState& state, std::uint64_t entry_id,
                                        PendingNodes scope);

// Call it after each change of a tenant's record. The nodes keep it for `cluster recover-root`, and
// a deletion ends the tenant's tokens.
void propagate_tenant(ControllerContext& context, TenantId tenant_id);

// Takes an entry from the table of an earlier epoch.
void restore_access_entry(ClusterState& state, const control::AccessEntry& entry);

}  // namespace ramvol
