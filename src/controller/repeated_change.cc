#include "controller/repeated_change.h"

#include "base/coverage.h"
#include "base/error.h"
#include "control/fair_request_queue.h"
#include "controller/catalog/cache_publisher.h"

namespace ramvol {
namespace {

bool would_undo_later_drain(ClusterState& state, const control::DrainNodeRequest& drain) {
  const Node* node = state.find_node_by_name(drain.name());
  return node != nullptr && !node->has_inherited_drain_state &&
         node->record.is_draining() != drain.is_draining();
}

// A client of release 0.4.0 sends its latest reading of the sequence instead of its first one.
bool would_undo_later_quota(ClusterState& state, const control::Request& request) {
  const control::TenantChange& change = request.update_tenant();
  const Tenant* tenant = state.get_tenants().find_tenant(TenantId{change.tenant_id()});
  if (tenant == nullptr) {
    return false;
  }
  const control::TenantRecord& record = tenant->record;
  const std::uint64_t first_sequence = request.attempt().deadline().next_sequence();
  const bool has_later_revision = record.revision() >= state.get_initial_sequence() ||
                                  (first_sequence != 0 && record.revision() >= first_sequence);
  return has_later_revision && (record.has_quota_bytes() != change.has_quota_bytes() ||
                                record.quota_bytes() != change.quota_bytes());
}

// Only a later upgrade replaces the record of this one. While that runs, the request is refused.
bool would_follow_later_upgrade(const control::UpgradeRecord& upgrade,
                                const control::Request& request, GroupTime now) {
  return upgrade.has_request() && upgrade.state() != control::UPGRADE_RUNNING &&
         upgrade.request().upgrade_id() != request.start_upgrade().upgrade_id() &&
         GroupTime(Duration(upgrade.next_restart_time_ns())) >= now - get_call_age(request);
}

// Returns the command that shows the later change which `request` would undo, or else null.
const char* find_inspection_command(ClusterState& state, const control::Request& request,
                                    GroupTime now) {
  switch (request.body_case()) {
    case control::Request::kDrainNode:
      return would_undo_later_drain(state, request.drain_node()) ? "node list" : nullptr;
    case control::Request::kStartUpgrade:
      return would_follow_later_upgrade(state.get_upgrade(), request, now) ? "status" : nullptr;
    case control::Request::kCancelUpgrade:
      return state.get_upgrade().state() == control::UPGRADE_RUNNING &&
                     !state.has_inherited_upgrade()
                 ? "status"
                 : nullptr;
    case control::Request::kCreateTenant:
      return state.get_tenants().has_deleted_tenant(request.create_tenant().request_key())
                 ? "tenant list"
                 : nullptr;
    case control::Request::kUpdateTenant:
      return would_undo_later_quota(state, request) ? "tenant list" : nullptr;
    case control::Request::kDeleteCache:
      return would_delete_later_version(state, TenantId{request.tenant_id()},
                                        request.delete_cache())
                 ? "cache list"
                 : nullptr;
    default:
      return nullptr;
  }
}

}  // namespace

Result<void> check_repeated_change(ClusterState& state, const control::Request& request,
                                   GroupTime now) {
  const char* command = find_inspection_command(state, request, now);
  if (command == nullptr) {
    return {};
  }
  mark_rare_branch("root.refuse_repeated_change");
  return make_error(ErrorCode::kUnknownOutcome,
                    "the answer to this request was lost, and its change is not in effect now; a "
                    "retry could undo another client's change, so check `ramvol {}`, and repeat "
                    "the command if it is still needed",
                    command);
}

}  // namespace ramvol
