#include "controller/catalog/volume_lifetime.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "base/feature_level.h"
#include "control/encoding.h"
#include "control/limits.h"
#include "wire/replacement_marker.h"
#include "wire/salvage_marker.h"
#include "wire/temporary_marker.h"

namespace ramvol {
namespace {

// After `cluster recover-root`, a clone may exist whose nodes have not reported.
bool may_have_unknown_clone(const ClusterState& state, const Volume& volume) {
  const bool is_unsealed_for_good =
      volume.is_retired && !volume.is_sealed && volume.parameters.is_deleted == 0;
  const bool may_be_layer = volume.parameters.kind == VolumeKind::kFiles &&
                            !volume.lineage.was_unsealed() && !is_unsealed_for_good;
  return may_be_layer && state.is_from_earlier_epoch(volume.volume_id) &&
         !(volume.lineage.is_deleted_on_request() && state.knows_all_clones());
}

bool may_have_reference(ClusterState& state, const Volume& volume) {
  return !state.get_clone_ids(volume.volume_id).empty() ||
         state.get_caches().find_key(volume.volume_id) != nullptr ||
         may_have_unknown_clone(state, volume);
}

void retain_as_layer(ClusterState& state, Volume& volume) {
  const bool has_key = state.get_caches().find_key(volume.volume_id) != nullptr;
  std::uint8_t deletion_bits = volume.parameters.is_deleted;
  // Otherwise a recovered root may have yet to restore the key.
  if (deletion_bits == 0 || volume.lineage.is_published()) {
    deletion_bits |=
        has_key ? VolumeParameters::kDeletedWithKey : VolumeParameters::kDeletedWithoutKey;
  }
  std::string name = fmt::format("{}{:x}", kLayerNamePrefix, get_value(volume.volume_id));
  if (volume.parameters.is_deleted != 0 && volume.get_name().starts_with(name)) {
    if (volume.parameters.is_deleted != deletion_bits) {
      state.update_volume(volume, [&] { volume.parameters.is_deleted = deletion_bits; });
    }
    return;
  }
  mark_rare_branch("root.retain_layer");
  const std::string prefix = name;
  for (int suffix = 2; state.find_volume_by_name(volume.qualify_name(name)) != nullptr; ++suffix) {
    name = fmt::format("{}.{}", prefix, suffix);
  }
  state.update_volume(volume, [&] {
    volume.label.set_name(name);
    volume.answers_retries = !volume.request_key.empty();
    volume.parameters.is_deleted = deletion_bits;
    volume.parameters.ttl = {};
  });
}

// An output that was created before `sequence` can no longer be published under the volume's name.
void record_name_end(ClusterState& state, const Volume& volume, std::uint64_t sequence) {
  if (volume.phase == control::PHASE_ACTIVE && volume.parameters.is_deleted == 0) {
    state.get_key_deletions().record_deletion(
        volume.qualify_name(make_generation_key(volume.get_name())), sequence);
  }
}

// The name keeps the generation at which this volume got it, so the end of a ttl fails no job that
// was to replace the volume.
void record_name_expiry(ClusterState& state, const Volume& volume) {
  record_name_end(state, volume,
                  std::max(get_value(volume.volume_id), volume.label.output_publication_id()));
}

// Call it inside ClusterState::update_volume().
void rename_with_ttl(const ClusterState& state, Volume& volume, const std::string& name,
                     Duration ttl) {
  for (PlacedReplica& replica : volume.replicas) {
    replica.label_session_id = kNoConnection;
  }
  volume.label.set_name(name);
  volume.lineage.set_is_renamed(true);
  volume.parameters.ttl = ttl;
  if (state.is_from_earlier_epoch(volume.volume_id)) {
    volume.lineage.set_has_own_ttl(true);
  }
}

}  // namespace

std::string make_unique_volume_name(ClusterState& state, const Volume& volume) {
  std::string name = volume.get_name();
  for (std::uint64_t suffix = get_value(volume.volume_id);
       state.find_volume_by_name(volume.qualify_name(name)) != nullptr; ++suffix) {
    name = fmt::format("{}.{:x}", volume.get_name().substr(0, kMaxVolumeNameLength - 17), suffix);
  }
  return name;
}

void delete_volume(ClusterState& state, Volume& volume) {
  record_name_expiry(state, volume);
  // Only one job knows a generated name, and no other volume gets it.
  if (volume.phase == control::PHASE_ACTIVE && volume.may_accept_writes() &&
      !is_generated_name(volume.get_name())) {
    state.update_volume(volume, [&] { volume.lineage.set_unfenced_name(volume.get_name()); });
  }
  if (volume.phase == control::PHASE_ACTIVE && may_have_reference(state, volume)) {
    retain_as_layer(state, volume);
    if (state.get_clone_ids(volume.volume_id).empty() &&
        state.get_caches().find_key(volume.volume_id) == nullptr) {
      state.get_tenants().add_unreferenced_layer(volume);
    }
  } else {
    state.update_volume(volume, [&] {
      // Only its job knows the name of an unpublished cache clone, so a retry may create another.
      volume.answers_retries |=
          volume.phase == control::PHASE_ACTIVE && !volume.request_key.empty() &&
          (volume.lineage.watched_keys().empty() || volume.parameters.is_unpublished_output());
      volume.phase = control::PHASE_DELETED;
    });
  }
}

void delete_expired_volume(ClusterState& state, Volume& volume) {
  spdlog::info("volume={} is deleted: its ttl has ended", volume.get_name());
  delete_volume(state, volume);
}

bool is_worth_salvaging(ClusterState& state, const Volume& volume) {
  const auto has_survivor = [&](VolumeId volume_id) {
    const Volume* other = state.find_volume(volume_id);
    if (other == nullptr) {
      return !state.knows_all_clones();  // After a recovery, a layer may be on silent nodes.
    }
    return std::ranges::any_of(other->replicas, [&](const auto& replica) {
      return !other->is_removed(replica) && !replica.is_destroyed();
    });
  };
  const Duration ttl = volume.parameters.ttl;
  const bool is_named_by_user = volume.pins_layers() || volume.label.output_publication_id() != 0;
  return is_named_by_user && !volume.is_retired && ttl != kTemporaryVolumeTtl &&
         ttl != kPartialCopyTtl && ttl != kReplacedVolumeTtl && has_survivor(volume.volume_id) &&
         std::ranges::all_of(volume.get_layer_ids(), has_survivor);
}

void retain_lost_volume(ClusterState& state, Volume& volume) {
  mark_rare_branch("root.retain_lost_volume");
  const std::string name = make_unique_volume_name(state, volume);
  spdlog::warn(
      "volume={} is renamed to {} and kept for a salvage: it is lost, and its ttl has ended",
      volume.get_name(), name);
  record_name_expiry(state, volume);
  state.update_volume(volume, [&] { rename_with_ttl(state, volume, name, /*ttl=*/{}); });
}

void delete_volume_on_request(ClusterState& state, Volume& volume) {
  record_name_end(state, volume, state.get_next_sequence());
  if (state.is_from_earlier_epoch(volume.volume_id)) {
    state.update_volume(volume, [&] { volume.lineage.set_is_deleted_on_request(true); });
  }
  delete_volume(state, volume);
}

// Its readers hold the new ttl, so its group retires it soon after the last of them.
void replace_volume(ClusterState& state, Volume& volume) {
  const std::string name = fmt::format("{}{:x}", kReplacedNamePrefix, get_value(volume.volume_id));
  if (state.get_feature_level() < kReplacedVolumeFeatureLevel || !volume.has_known_seal() ||
      volume.is_retired || volume.phase != control::PHASE_ACTIVE ||
      volume.parameters.is_deleted != 0 || volume.lineage.is_published() ||
      state.find_volume_by_name(volume.qualify_name(name)) != nullptr) {
    return delete_volume_on_request(state, volume);
  }
  record_name_end(state, volume, state.get_next_sequence());
  state.update_volume(volume, [&] {
    volume.lineage.set_replaced_name(volume.get_name());
    volume.answers_retries = !volume.request_key.empty();
    if (state.is_from_earlier_epoch(volume.volume_id)) {
      volume.lineage.set_is_deleted_on_request(true);
    }
    rename_with_ttl(state, volume, name, kReplacedVolumeTtl);
  });
}

void mark_looked_up(ClusterState& state, Volume& volume) {
  if (state.is_from_earlier_epoch(volume.volume_id) && !volume.lineage.was_looked_up()) {
    state.update_volume(volume, [&] { volume.lineage.set_was_looked_up(true); });
  }
}

void mark_published(ClusterState& state, Volume& volume) {
  if (!volume.lineage.is_published()) {
    state.update_volume(volume, [&] {
      volume.lineage.set_is_published(true);
      volume.lineage.clear_watched_keys();
      volume.lineage.clear_inherited_publisher_patterns();
      volume.parameters.ttl = {};
    });
  }
}

void collect_garbage(ClusterState& state, Volume& volume) {
  const bool has_key = state.get_caches().find_key(volume.volume_id) != nullptr;
  if (has_key) {
    mark_published(state, volume);  // The previous leader may have stored only the key.
  }
  if (volume.parameters.is_deleted != 0 || (volume.lineage.is_published() && !has_key)) {
    delete_volume(state, volume);
  }
}

}  // namespace ramvol
