#include "controller/access/propagation.h"

#include "control/token_limits.h"
#include "controller/catalog/tenant_catalog.h"

namespace ramvol {
namespace {

constexpr int kMaxNamedNodeCount = 20;
// Meanwhile no outdated node can bring the tenant's record back in a recovery.
constexpr auto kMinTenantRevocationTime = 24h * 30;

void send_update(ControllerContext& context, const Node& node,
                 const control::AccessUpdate& update) {
  control::NodeCommand command;
  *command.mutable_update_access() = update;
  context.send_command(node, std::move(command));
}

bool is_in_scope(const Node& node, PendingNodes scope) {
  switch (scope) {
    case PendingNodes::kReachable:
      return node.liveness <= Liveness::kReconnecting;
    case PendingNodes::kServing:
      return !node.is_gone() && (node.liveness != Liveness::kDead || !node.volume_ids.empty());
    default:
      return !node.is_gone();
  }
}

}  // namespace

void start_access_propagation(ControllerContext& context) {
  context.state.get_access_table().update_observer =
      [&context](const control::AccessUpdate& update) {
        for (const auto& [incarnation, node] : context.state.get_nodes()) {
          if (node.accepts_commands()) {
            send_update(context, node, update);
          }
        }
      };
}

void send_access_table(ControllerContext& context, const Node& node) {
  const AccessTable& table = context.state.get_access_table();
  if (table.get_version() != 0 && table.get_version() != node.access_version) {
    for (const control::AccessUpdate& part : table.encode_table()) {
      send_update(context, node, part);
    }
  }
}

control::Propagation find_pending_nodes(ClusterState& state, std::uint64_t entry_id,
                                        PendingNodes scope) {
  control::Propagation propagation;
  const auto add_pending_node = [&](const std::string& name) {
    propagation.set_pending_node_count(propagation.pending_node_count() + 1);
    if (propagation.pending_node_names_size() < kMaxNamedNodeCount) {
      propagation.add_pending_node_names(name);
    }
  };
  const std::uint64_t version = state.get_access_table().get_entry_version(entry_id);
  for (const auto& [incarnation, node] : state.get_nodes()) {
    if (node.access_version < version && is_in_scope(node, scope)) {
      add_pending_node(node.get_name());
    }
  }
  if (propagation.pending_node_count() == 0 && scope != PendingNodes::kReachable &&
      !state.has_complete_inventory()) {
    add_pending_node("(a node that has not reported since `cluster recover-root`)");
  }
  return propagation;
}

void propagate_tenant(ControllerContext& context, TenantId tenant_id) {
  ClusterState& state = context.state;
  const Tenant* tenant = state.get_tenants().find_record_holder(tenant_id);
  AccessTable& table = state.get_access_table();
  if (tenant == nullptr || table.is_revoked(get_value(tenant_id))) {
    return;
  }
  if (!tenant->record.is_deleted()) {
    control::AccessEntry entry;
    entry.set_id(get_value(tenant_id));
    entry.set_tenant_record(tenant->record.SerializeAsString());
    return table.put_entry(std::move(entry));
  }
  // A recovery may have lost the records of earlier tokens. Those of volumes have ended with them.
  const bool may_have_unlisted_tokens = get_value(tenant_id) < get_epoch_base(state.get_epoch());
  WallTime end_time = context.runtime.get_wall_time() +
                      (may_have_unlisted_tokens ? kMaxTokenTtl : kMinTenantRevocationTime);
  for (const TokenTable::Entry* token : state.get_tokens().list_tokens(tenant_id, VolumeId{})) {
    end_time = std::max(end_time, token->claims.expiry_time);
  }
  table.revoke_id(get_value(tenant_id), end_time);
}

void restore_access_entry(ClusterState& state, const control::AccessEntry& entry) {
  if (!state.get_access_table().merge_entry(entry)) {
    return;
  }
  control::TenantRecord record;
  if (entry.has_tenant_record() && record.ParseFromString(entry.tenant_record())) {
    restore_tenant(state, std::move(record));
  } else if (entry.has_revoked_until_s() &&
             state.get_tenants().find_record_holder(TenantId{entry.id()}) != nullptr) {
    record.set_tenant_id(entry.id());
    record.set_is_deleted(true);
    restore_tenant(state, std::move(record));
  }
}

}  // namespace ramvol
