#include "controller/catalog/skipped_version.h"

#include <algorithm>

#include "base/error.h"
#include "controller/catalog/cache_publisher.h"
#include "controller/state/layer_health.h"
#include "wire/layers.h"

namespace ramvol {
namespace {

bool has_dead_majority(const Volume* volume) {
  return volume != nullptr && !volume->has_quorum([](const PlacedReplica& replica) {
    return !replica.is_destroyed() && !replica.node->is_dead_or_gone();
  });
}

// Dead nodes may return, but a cache can be recomputed, and all its jobs are cold meanwhile.
bool is_version_abandoned(ClusterState& state, const Volume& version, Time now) {
  const control::VolumeState version_state = assess_with_layers(state, version, now).state;
  const auto has_dead_layer = [&](VolumeId layer_id) {
    return has_dead_majority(state.find_volume(layer_id));
  };
  return version_state == control::VOLUME_LOST ||
         (version_state == control::VOLUME_UNAVAILABLE &&
          (has_dead_majority(&version) ||
           std::ranges::any_of(version.get_layer_ids(), has_dead_layer)));
}

}  // namespace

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
  if (is_version_abandoned(state, version, now) ||
      version.parameters.layer_count >= kMaxLayerCount) {
    return {};
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "this job started without the version of cache key={0}, which is not lost; if "
                    "it stays unavailable, run `ramvol cache delete {0}`",
                    request.key());
}

}  // namespace ramvol
