#include "controller/access/request_access.h"

#include "base/error.h"
#include "control/encoding.h"
#include "control/limits.h"

namespace ramvol {
namespace {

// A token that may only read can still clone a cache, so that clone must not outlive its job.
constexpr Duration kMaxPrivateCloneTtl = 1min;

// A generated name says nothing about the content, so a pattern that happens to match one must give
// no access.
Resource describe_volume(const Volume& volume) {
  return {.tenant_id = volume.get_tenant_id(),
          .name = volume.get_name(),
          .owner_id = is_generated_name(volume.get_name())
                          ? std::optional(TokenId{volume.label.creator_id()})
                          : std::nullopt,
          .volume_id = volume.volume_id};
}

// The checks of one request, in the tenant to which bind_request_to_caller() has bound it.
class RequestAuthorizer {
 public:
  RequestAuthorizer(ClusterState& state, const Claims& claims, TenantId tenant_id)
      : state_(state), claims_(claims), tenant_id_(tenant_id) {}

  Result<void> authorize_tenant(Action action) const {
    return authorize(claims_, action, {.tenant_id = tenant_id_});
  }

  Result<void> authorize_key(Action action, const std::string& key) const {
    return authorize(claims_, action, {.tenant_id = tenant_id_, .name = key});
  }

  // A refusal is the same whether or not the volume exists.
  Result<void> authorize_name(Action action, const std::string& name) const {
    const Volume* volume = state_.find_volume_by_name({tenant_id_, name});
    if (volume != nullptr && can_access_volume(state_, claims_, action, *volume)) {
      return {};
    }
    return authorize(
        claims_, action,
        {.tenant_id = tenant_id_,
         .name = name,
         .owner_id = is_generated_name(name) ? std::optional(kNoToken) : std::nullopt});
  }

  // A refusal does not name the volume. A request for an unknown id fails later, by itself.
  Result<void> authorize_id(Action action, VolumeId volume_id) const {
    const Volume* volume = state_.find_volume(volume_id);
    if (volume == nullptr || (volume->get_tenant_id() == tenant_id_ &&
                              can_access_volume(state_, claims_, action, *volume))) {
      return authorize_tenant(Action::kUseTenant);
    }
    return make_error(ErrorCode::kPermissionDenied,
                      "volume_id={} is outside the tenant or the patterns of this request",
                      volume_id);
  }

  // A deletion ends the name that patterns have matched, and its holders must still learn of it.
  Result<void> authorize_id_unless_deleted(Action action, VolumeId volume_id) const {
    const Volume* volume = state_.find_volume(volume_id);
    const bool is_deleted =
        volume != nullptr &&
        (volume->phase == control::PHASE_DELETED ||
         (volume->parameters.is_deleted != 0 && volume->get_tenant_id() == tenant_id_));
    return is_deleted ? authorize_tenant(Action::kUseTenant) : authorize_id(action, volume_id);
  }

  Result<void> authorize_location(VolumeId volume_id) const {
    return claims_.role == Role::kTenant
               ? authorize_id_unless_deleted(Action::kLookUp, volume_id)
               : authorize(claims_, Action::kLookUp, {.volume_id = volume_id});
  }

  Result<void> authorize_creation(const control::CreateVolumeRequest& request) const {
    const control::CloneSource& source = request.source();
    if (!source.parent_name().empty()) {
      RAMVOL_RETURN_IF_ERROR(authorize_name(Action::kRead, source.parent_name()));
    }
    if (!source.layer_ids().empty()) {
      RAMVOL_RETURN_IF_ERROR(authorize_tenant(Action::kAccessAllNames));
    }
    for (const std::string& key : source.cache_keys()) {
      RAMVOL_RETURN_IF_ERROR(authorize_key(Action::kRead, key));
    }
    if (!source.first_key().empty()) {
      RAMVOL_RETURN_IF_ERROR(
          authorize_key(source.job_kind() == control::JOB_IMPORT ? Action::kWrite : Action::kRead,
                        source.first_key()));
    }
    const std::string& output_name = request.label().output_name();
    if (!output_name.empty()) {
      RAMVOL_RETURN_IF_ERROR(authorize_name(Action::kWrite, output_name));
    }
    const std::string& name = request.label().name();
    if (!is_generated_name(name)) {
      return authorize_name(Action::kWrite, name);
    }
    const Duration ttl = decode_record<VolumeParameters>(request.parameters()).ttl;
    const bool is_private =
        has_random_name(request) && ttl > Duration::zero() && ttl <= kMaxPrivateCloneTtl;
    return authorize_tenant(is_private ? Action::kUseTenant : Action::kAccessAllNames);
  }

  Result<void> authorize_update(VolumeId volume_id) const {
    RAMVOL_RETURN_IF_ERROR(authorize_id(Action::kWrite, volume_id));
    const Volume* volume = state_.find_volume(volume_id);
    return authorize_tenant(volume != nullptr && is_generated_name(volume->get_name())
                                ? Action::kAccessAllNames
                                : Action::kUseTenant);
  }

  Result<void> authorize_publication(const control::PublishCacheRequest& request) const {
    RAMVOL_RETURN_IF_ERROR(authorize_key(Action::kWrite, request.key()));
    RAMVOL_RETURN_IF_ERROR(
        authorize_id_unless_deleted(Action::kRead, VolumeId{request.preceding_output_id()}));
    return authorize_id(Action::kWrite, VolumeId{request.volume_id()});
  }

  Result<void> authorize_full_mark(const control::MarkFullVersionRequest& request) const {
    RAMVOL_RETURN_IF_ERROR(authorize_key(Action::kWrite, request.first_key()));
    return authorize_key(Action::kRead, request.restored_key());
  }

  Result<void> authorize_publication(const control::PublishOutputRequest& request) const {
    RAMVOL_RETURN_IF_ERROR(authorize_name(Action::kWrite, request.name()));
    return authorize_id_unless_deleted(Action::kWrite, VolumeId{request.volume_id()});
  }

  // A tenant's token does not learn whether another tenant has `name`.
  Result<void> authorize_tenant_name(const std::string& name) const {
    const Tenant* tenant = state_.get_tenants().find_tenant_by_name(name);
    return authorize(claims_, Action::kUseTenant,
                     {.tenant_id = tenant != nullptr ? tenant->get_id() : TenantId{UINT64_MAX}});
  }

 private:
  ClusterState& state_;
  const Claims& claims_;
  TenantId tenant_id_;
};

control::CreateVolumeRequest* find_creation(control::Request& request) {
  switch (request.body_case()) {
    case control::Request::kCreateVolume:
      return request.mutable_create_volume();
    case control::Request::kCloneVolume:
      return request.mutable_clone_volume();
    case control::Request::kCreateOutput:
      return request.mutable_create_output();
    default:
      return nullptr;
  }
}

// An operator may still select a deleted tenant whose volumes a recovered root has found.
Result<void> check_tenant(ClusterState& state, const Claims& claims, TenantId tenant_id) {
  const Tenant* tenant = state.get_tenants().find_record_holder(tenant_id);
  if (tenant != nullptr && !tenant->record.is_deleted()) {
    return {};
  }
  if (claims.role == Role::kTenant) {
    return make_error(ErrorCode::kPermissionDenied, "the tenant of token={} was deleted",
                      format_token_id(claims.token_id));
  }
  if (tenant == nullptr || tenant->usage.volume_count == 0) {
    return make_error(ErrorCode::kNotFound, "tenant_id={} was deleted", tenant_id);
  }
  return {};
}

}  // namespace

void bind_request_to_caller(ClusterState& state, const Claims& claims, control::Request& request) {
  if (claims.role == Role::kVolume) {
    const Volume* volume = state.find_volume(claims.volume_id);
    request.set_tenant_id(volume != nullptr ? volume->label.tenant_id() : 0);
  } else if (claims.role == Role::kTenant) {
    request.set_tenant_id(get_value(claims.tenant_id));
  }
  if (control::CreateVolumeRequest* creation = find_creation(request)) {
    control::VolumeLabel& label = *creation->mutable_label();
    if (!request.has_create_output()) {
      label.clear_output_name();
    }
    label.set_tenant_id(request.tenant_id());
    label.set_creator_id(get_value(claims.token_id));
  }
}

Result<void> authorize_request(ClusterState& state, const Claims& claims,
                               const control::Request& request) {
  const TenantId tenant_id{request.tenant_id()};
  // A recovered root may not know the tenant yet, and then knows none of its volumes either.
  if (state.serves_names()) {
    RAMVOL_RETURN_IF_ERROR(check_tenant(state, claims, tenant_id));
  }
  const RequestAuthorizer authorizer(state, claims, tenant_id);
  switch (request.body_case()) {
    case control::Request::kCreateVolume:
      return authorizer.authorize_creation(request.create_volume());
    case control::Request::kCloneVolume:
      return authorizer.authorize_creation(request.clone_volume());
    case control::Request::kCreateOutput:
      return authorizer.authorize_creation(request.create_output());
    case control::Request::kPublishOutput:
      return authorizer.authorize_publication(request.publish_output());
    case control::Request::kDeleteVolumeId:
      // Another client's deletion must not turn a refusal into a success.
      if (const std::string& name = request.deleted_name();
          !name.empty() && !is_generated_name(name)) {
        RAMVOL_RETURN_IF_ERROR(authorizer.authorize_name(Action::kWrite, name));
      }
      return authorizer.authorize_id_unless_deleted(Action::kWrite,
                                                    VolumeId{request.delete_volume_id()});
    case control::Request::kUpdateVolume:
      return authorizer.authorize_update(VolumeId{request.update_volume().volume_id()});
    case control::Request::kLocateVolumeId:
      return authorizer.authorize_location(VolumeId{request.locate_volume_id()});
    case control::Request::kFindVolumeName:
      return authorizer.authorize_name(Action::kLookUp, request.find_volume_name());
    case control::Request::kInspectVolumeName:
      return authorizer.authorize_name(Action::kRead, request.inspect_volume_name());
    case control::Request::kPublishCache:
      return authorizer.authorize_publication(request.publish_cache());
    case control::Request::kMarkFullVersion:
      return authorizer.authorize_full_mark(request.mark_full_version());
    case control::Request::kFindCacheKey:
      return authorizer.authorize_key(Action::kRead, request.find_cache_key());
    case control::Request::kDeleteCache:
      return authorizer.authorize_key(Action::kWrite, request.delete_cache().key());
    case control::Request::kFindTenantName:
      return authorizer.authorize_tenant_name(request.find_tenant_name());
    // The Summarizer authorizes each entry of these listings.
    case control::Request::kListVolumesAfter:
    case control::Request::kListCachesAfter:
    case control::Request::kListTenantsAfter:
    case control::Request::kGetFeatureLevel:
    // token_catalog.h authorizes each token that these concern.
    case control::Request::kCreateToken:
    case control::Request::kListTokensAfter:
    case control::Request::kRevokeTokenId:
      return authorizer.authorize_tenant(Action::kUseTenant);
    case control::Request::kListNodes:
    case control::Request::kListNodeCounters:
    case control::Request::kGetStatus:
      return authorize(claims, Action::kInspectCluster);
    default:
      return authorize(claims, Action::kChangeCluster);
  }
}

bool can_access_volume(ClusterState& state, const Claims& claims, Action action,
                       const Volume& volume) {
  if (is_authorized(claims, action, describe_volume(volume))) {
    return true;
  }
  if (const std::string& name = volume.lineage.replaced_name(); !name.empty()) {
    return is_authorized(claims, action, {.tenant_id = volume.get_tenant_id(), .name = name});
  }
  const QualifiedName* key = state.get_caches().find_key(volume.volume_id);
  return key != nullptr && action != Action::kWrite &&
         is_authorized(claims, action, {.tenant_id = key->tenant_id, .name = key->name});
}

}  // namespace ramvol
