#include "controller/access/request_auditor.h"

#include <string_view>
#include <utility>

#include "auth/authorization.h"
#include "auth/ticket.h"
#include "control/limits.h"

namespace ramvol {
namespace {

constexpr std::string_view kReadAction = "read";
constexpr std::string_view kFindAction = "find_volume";

AuditEvent describe_by_id(ClusterState& state, std::string_view action, std::uint64_t volume_id) {
  const Volume* volume = state.find_volume(VolumeId{volume_id});
  return {.action = action,
          .name = volume != nullptr ? volume->get_name() : "",
          .volume_id = VolumeId{volume_id}};
}

std::string get_tenant_name(ClusterState& state, std::uint64_t tenant_id) {
  const Tenant* tenant = state.get_tenants().find_record_holder(TenantId{tenant_id});
  return tenant != nullptr ? tenant->get_name() : "";
}

AuditEvent describe_clone(const control::CreateVolumeRequest& request) {
  const std::string& key = get_first_key(request.source());
  if (key.empty()) {
    return {.action = "clone_volume", .name = request.label().name()};
  }
  const bool is_import = request.source().job_kind() == control::JOB_IMPORT;
  return {.action = is_import ? "import_cache" : "restore_cache", .name = key};
}

AuditEvent describe_request(ClusterState& state, const control::Request& request) {
  switch (request.body_case()) {
    case control::Request::kCreateVolume:
      return {.action = "create_volume", .name = request.create_volume().label().name()};
    case control::Request::kCloneVolume:
      return describe_clone(request.clone_volume());
    case control::Request::kUpdateVolume:
      return describe_by_id(state, "update_volume", request.update_volume().volume_id());
    case control::Request::kDeleteVolumeId:
      return describe_by_id(state, "delete_volume", request.delete_volume_id());
    case control::Request::kPublishCache:
      return {.action = "publish_cache",
              .name = request.publish_cache().key(),
              .volume_id = VolumeId{request.publish_cache().volume_id()}};
    case control::Request::kCreateOutput:
      return {.action = "create_output", .name = request.create_output().label().output_name()};
    case control::Request::kPublishOutput:
      return {.action = "publish_output",
              .name = request.publish_output().name(),
              .volume_id = VolumeId{request.publish_output().volume_id()}};
    case control::Request::kDeleteCache:
      return {.action = "delete_cache", .name = request.delete_cache().key()};
    case control::Request::kCreateTenant:
      return {.action = "create_tenant", .name = request.create_tenant().name()};
    case control::Request::kUpdateTenant:
      return {.action = "update_tenant",
              .tenant_id = TenantId{request.update_tenant().tenant_id()},
              .name = get_tenant_name(state, request.update_tenant().tenant_id())};
    case control::Request::kDeleteTenantId:
      return {.action = "delete_tenant",
              .tenant_id = TenantId{request.delete_tenant_id()},
              .name = get_tenant_name(state, request.delete_tenant_id())};
    case control::Request::kCreateToken:
      return {.action = "create_token"};
    case control::Request::kRevokeTokenId:
      return {.action = "revoke_token",
              .name = format_token_id(TokenId{request.revoke_token_id()})};
    case control::Request::kRotateSecret:
      return {.action = "rotate_secret"};
    case control::Request::kDrainNode:
      return {.action = request.drain_node().is_draining() ? "drain_node" : "cancel_drain",
              .name = request.drain_node().name()};
    case control::Request::kRemoveNodeName:
      return {.action = "remove_node", .name = request.remove_node_name()};
    case control::Request::kStartUpgrade:
      return {.action = "start_upgrade", .name = request.start_upgrade().daemon_path()};
    case control::Request::kLocateVolumeId:
      return describe_by_id(state, kReadAction, request.locate_volume_id());
    case control::Request::kFindVolumeName:
      // Its answer lets a token read the volume, also without an attach.
      return {.action = kFindAction, .name = request.find_volume_name()};
    case control::Request::kInspectVolumeName:
      return {.action = kReadAction, .name = request.inspect_volume_name()};
    case control::Request::kMarkFullVersion:
      return {.action = "mark_full_version", .name = request.mark_full_version().restored_key()};
    case control::Request::kFindCacheKey:
      return {.action = kReadAction, .name = request.find_cache_key()};
    case control::Request::kFindTenantName:
      return {.action = kReadAction, .name = request.find_tenant_name()};
    case control::Request::kListVolumesAfter:
    case control::Request::kListCachesAfter:
    case control::Request::kListTenantsAfter:
    case control::Request::kListTokensAfter:
    case control::Request::kListNodes:
    case control::Request::kListNodeCounters:
    case control::Request::kGetStatus:
    case control::Request::kGetFeatureLevel:
      return {.action = kReadAction};
    default:
      return {.action = "change_cluster"};
  }
}

}  // namespace

void RequestAuditor::start_request(const RequestOrigin& origin, const control::Request& request,
                                   bool is_refused) {
  AuditEvent event = describe_request(state_, request);
  if (is_refused || event.action != kReadAction) {
    // A refused caller must not choose the tenant whose limit of lines it uses.
    if (is_refused || event.tenant_id == kDefaultTenantId) {
      event.tenant_id = TenantId{request.tenant_id()};
    }
    event.tenant_name = get_tenant_name(state_, get_value(event.tenant_id));
    open_events_[origin] = std::move(event);
  }
}

void RequestAuditor::finish_request(const RequestOrigin& origin, const Claims& claims,
                                    const control::Response& response) {
  const auto entry = open_events_.extract(origin);
  if (!entry) {
    return;
  }
  AuditEvent& event = entry.mapped();
  if (event.action == kFindAction &&
      (claims.role == Role::kNode || response.error().code() == get_value(ErrorCode::kNotFound))) {
    return;
  }
  if (response.has_error()) {
    event.error = decode_error(response.error());
  } else if (response.has_interrupted()) {
    event.error = Error{ErrorCode::kUnknownOutcome, "the root leader lost its leadership"};
  } else if (const auto credential = decode_credential(to_bytes(response.token().credential()))) {
    event.name = format_token_id(credential->principal.claims.token_id);
  } else if (response.has_tenant()) {
    event.tenant_id = TenantId{response.tenant().tenant_id()};
    event.tenant_name = response.tenant().name();
  } else if (response.has_route()) {
    event.volume_id = VolumeId{response.route().volume_id()};
    if (!response.route().is_created() && event.action != kFindAction) {
      event.action = "open_volume";  // The request has accepted the existing volume.
    }
  }
  log_.record_event(claims, event);
}

}  // namespace ramvol
