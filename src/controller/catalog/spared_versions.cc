#include "controller/catalog/spared_versions.h"

#include "auth/authorization.h"
#include "control/limits.h"
#include "controller/catalog/key_prefixes.h"

namespace ramvol {

bool must_spare_versions(const Claims& caller, const control::CreateVolumeRequest& request) {
  const control::CloneSource& source = request.source();
  const std::string& first_key = get_first_key(source);
  const bool may_publish =
      source.job_kind() == control::JOB_PUBLISHING || source.job_kind() == control::JOB_UNKNOWN;
  return !first_key.empty() &&
         !(may_publish &&
           is_authorized(caller, Action::kWrite,
                         {.tenant_id = TenantId{request.label().tenant_id()}, .name = first_key}));
}

std::vector<VolumeId> list_named_versions(ClusterState& state,
                                          const control::CreateVolumeRequest& request) {
  const CacheTable& caches = state.get_caches();
  const TenantId tenant_id{request.label().tenant_id()};
  std::vector<VolumeId> version_ids;
  const auto add_version = [&](const std::string& key, const std::string& first_key) {
    if (const control::CacheRecord* record =
            caches.find_record(resolve_key_prefix(caches, {tenant_id, key}, first_key))) {
      version_ids.push_back(VolumeId{record->volume_id()});
    }
  };
  const std::string& first_key = get_first_key(request.source());
  add_version(first_key, first_key);
  for (const std::string& key : request.source().cache_keys()) {
    add_version(key, first_key);
  }
  for (const control::CacheKeyList& list : request.job_caches()) {
    for (const std::string& key : list.keys()) {
      add_version(key, list.keys(0));
    }
  }
  return version_ids;
}

}  // namespace ramvol
