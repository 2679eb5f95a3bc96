// The part of Membership that takes over the records of a superseded root group, from the nodes
// that had its replicas or tombstones. Such a replica may lack the latest changes. So only
// deletions and removals, which are final, count as facts.
#include "controller/access/propagation.h"
#include "controller/catalog/tenant_catalog.h"
#include "controller/membership/membership.h"
#include "controller/membership/replica_reports.h"
#include "controller/recovery/inherited_keys.h"

namespace ramvol {

void Membership::apply_previous_records(const control::NodeReport& report) {
  for (const std::string& bytes : report.previous_records()) {
    control::RootRecord record;
    if (!record.ParseFromString(bytes)) {
      continue;
    }
    if (record.has_node()) {
      apply_previous_node(record.node());
    } else if (record.has_volume()) {
      apply_previous_record(state_, record.volume());
    } else if (record.has_cache()) {
      restore_key(state_, record.cache());
    } else if (record.has_token()) {
      state_.get_tokens().add_record(record.token());
    } else if (record.has_access_entry()) {
      restore_access_entry(state_, record.access_entry());
    } else if (record.has_tenant()) {
      restore_tenant(state_, record.tenant());
    } else if (record.has_cluster() && !state_.has_complete_inventory()) {
      apply_previous_cluster(record.cluster());
    }
  }
}

// A node sends this record last. A root that was itself still waiting for nodes lacked their names.
void Membership::apply_previous_cluster(const control::ClusterRecord& record) {
  if (!record.has_recovery() || record.recovery().frees_unknown_names()) {
    control::RecoveryRecord recovery = state_.get_recovery();
    recovery.set_has_previous_records(true);
    state_.set_recovery(recovery);
  }
}

void Membership::apply_previous_node(const control::NodeRecord& record) {
  if (state_.has_complete_inventory() && !record.is_removed()) {
    return;
  }
  const auto incarnation = decode_record<Incarnation>(record.incarnation());
  // The previous node count does not include the node of a tombstone.
  const bool is_uncounted =
      record.is_removed() && record.is_newcomer() && state_.find_node(incarnation) == nullptr;
  Node& node = state_.find_or_add_node(incarnation, decode_record<Address>(record.address()));
  const bool is_gone = record.is_removed() || record.is_replaced();
  const bool has_lost_name =
      is_superseded(record) && state_.find_node_by_name(record.name()) == nullptr;
  if (node.is_gone() || (!is_gone && !has_lost_name)) {
    return;
  }
  state_.update_node(node, [&] {
    node.record.set_name(record.name());
    node.record.set_is_newcomer(node.record.is_newcomer() || is_uncounted);
    node.record.set_is_draining(record.is_draining());
    node.record.set_is_removed(record.is_removed());
    node.record.set_is_replaced(record.is_replaced());
    node.liveness = is_gone ? Liveness::kGone : node.liveness;
  });
  if (is_gone) {
    close_session(node);
  }
}

}  // namespace ramvol
