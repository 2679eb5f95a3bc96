#include "controller/catalog/skipped_version.h"

#include "base/error.h"
#include "controller/catalog/cache_publisher.h"
#include "controller/state/layer_health.h"
#include "wire/layers.h"

namespace ramvol {

Result<void> check_skipped_version(ClusterState& state, TenantId tenant_id,
                                   const control::PublishCacheRequest& request, Time now) {
  const Volume* clone = state.find_volume(VolumeId{request.volume_id()});
  const control::CacheRecord* record = state.get_caches().find_record({tenant_id, request.key()});
  if (clone == nullptr || record == nullptr || was_published(state, clone->volume_id)) {
    return {};
  }
  // A job that has failed to mount its own key's version requests its clone without that key.
  const control::Lineage& lineage = clone->lineage;
  if ((lineage.skipped_key_bits() & 1) == 0 || lineage.watched_keys().empty() ||
      lineage.watched_keys(0) != request.key()) {
    return {};
  }
  const Volume& version = *state.find_volume(VolumeId{record->volume_id()});
  if (assess_with_layers(state, version, now).state == control::VOLUME_LOST ||
      version.parameters.layer_count >= kMaxLayerCount) {
    return {};
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "this job started without the version of cache key={0}, which is not lost; if "
                    "it stays unavailable, run `ramvol cache delete {0}`",
                    request.key());
}

}  // namespace ramvol
