#include "controller/repeated_change.h"

#include "base/coverage.h"
#include "base/error.h"
#include "control/fair_request_queue.h"
#include "controller/catalog/cache_publisher.h"

namespace ramvol {
namespace {

bool would_change_quota(ClusterState& state, const control::TenantChange& change) {
  const Tenant* tenant = state.get_tenants().find_tenant(TenantId{change.tenant_id()});
  return tenant != nullptr && (tenant->record.has_quota_bytes() != change.has_quota_bytes() ||
                               tenant->record.quota_bytes() != change.quota_bytes());
}

// Only a later upgrade replaces the record of this one. While that runs, the request is refused.
bool would_follow_later_upgrade(const control::UpgradeRecord& upgrade,
                                const control::Request& request, GroupTime now) {
  return upgrade.has_request() && upgrade.state() != control::UPGRADE_RUNNING &&
         upgrade.request().upgrade_id() != request.start_upgrade().upgrade_id() &&
         GroupTime(Duration(upgrade.next_restart_time_ns())) >= now - get_call_age(request);
}

// Returns the command that shows the record which `request` would change, or else null.
const char* find_inspection_command(ClusterState& state, const control::Request& request,
                                    GroupTime now) {
  switch (request.body_case()) {
    case control::Request::kDrainNode: {
      const Node* node = state.find_node_by_name(request.drain_node().name());
      return node != nullptr && node->record.is_draining() != request.drain_node().is_draining()
                 ? "node list"
                 : nullptr;
    }
    case control::Request::kStartUpgrade:
      return would_follow_later_upgrade(state.get_upgrade(), request, now) ? "status" : nullptr;
    case control::Request::kCancelUpgrade:
      return state.get_upgrade().state() == control::UPGRADE_RUNNING ? "status" : nullptr;
    case control::Request::kCreateTenant:
      return state.get_tenants().find_tenant_by_name(request.create_tenant().name()) == nullptr
                 ? "tenant list"
                 : nullptr;
    case control::Request::kUpdateTenant:
      return would_change_quota(state, request.update_tenant()) ? "tenant list" : nullptr;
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
