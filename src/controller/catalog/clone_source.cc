#include "controller/catalog/clone_source.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "base/units.h"
#include "control/control_tuning.h"
#include "control/encoding.h"
#include "control/limits.h"
#include "control/state_names.h"
#include "controller/catalog/cache_publisher.h"
#include "controller/catalog/full_versions.h"
#include "controller/catalog/key_prefixes.h"
#include "controller/recovery/recovery_tracker.h"
#include "controller/state/layer_health.h"
#include "controller/state/volume_health.h"
#include "wire/layers.h"

namespace ramvol {
namespace {

using Resolution = Result<std::optional<control::Lineage>>;

Volume* find_active_source(Volume* volume) {
  return volume != nullptr && volume->phase == control::PHASE_ACTIVE ? volume : nullptr;
}

// A source is always looked up in the tenant of the new volume, so no clone has a foreign layer.
QualifiedName qualify_source(const control::CreateVolumeRequest& request, const std::string& name) {
  return {TenantId{request.label().tenant_id()}, name};
}

const Volume* find_version(ClusterState& state, const QualifiedName& key) {
  const control::CacheRecord* record = state.get_caches().find_record(key);
  return record != nullptr ? state.find_volume(VolumeId{record->volume_id()}) : nullptr;
}

void add_nodes(const Volume* volume, std::vector<Node*>& nodes) {
  if (volume != nullptr) {
    std::ranges::transform(volume->replicas, std::back_inserter(nodes), &PlacedReplica::node);
  }
}

Result<void> check_parent(ClusterState& state, const Volume& parent, Time now) {
  if (const LayeredState worst = assess_with_layers(state, parent, now);
      worst.state >= control::VOLUME_UNAVAILABLE) {
    return make_error(worst.state == control::VOLUME_LOST ? ErrorCode::kLost : ErrorCode::kNoQuorum,
                      "volume={} is {}: {}", parent.get_name(), get_state_name(worst.state),
                      describe_layered_state(state, parent, worst));
  }
  if (parent.parameters.layer_count >= kMaxLayerCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume={} has the maximum of {} layers; copy its files to a new volume, and "
                      "clone that",
                      parent.get_name(), kMaxLayerCount);
  }
  return {};
}

// A failover of the root, or a restart of two daemons, must not make a job start cold.
bool should_wait_for_parent(ClusterState& state, const Volume& parent, const CloneTiming& timing) {
  const LayeredState worst = assess_with_layers(state, parent, timing.now);
  const Volume* volume = worst.layer_id ? state.find_volume(*worst.layer_id) : &parent;
  return timing.may_wait && worst.state == control::VOLUME_UNAVAILABLE &&
         (timing.is_warming_up ||
          (volume != nullptr && timing.now - volume->leaderless_time.value_or(timing.now) <
                                    ControlTuning::kElectionGracePeriod));
}

// A files volume keeps room for a second copy of its metadata, so twice the usage always suffices.
std::uint64_t get_min_clone_bytes(const Volume& parent) {
  return std::min(parent.parameters.size_bytes, 2 * parent.live_bytes.value_or(kMaxStreamBytes));
}

std::uint64_t select_clone_bytes(const Volume& parent, const control::CloneSource& source) {
  if (source.job_kind() == control::JOB_EXPORT) {
    return kMinQuotaBytesPerVolume;  // It only keeps the version while the key moves on.
  }
  const std::uint64_t size_bytes = source.size_bytes();
  return size_bytes != 0 && size_bytes >= get_min_clone_bytes(parent)
             ? size_bytes
             : parent.parameters.size_bytes;
}

void set_clone_parameters(control::CreateVolumeRequest& request, std::uint64_t size_bytes,
                          const control::Lineage& lineage) {
  auto parameters = decode_record<VolumeParameters>(request.parameters());
  parameters.size_bytes = size_bytes;
  parameters.kind = VolumeKind::kFiles;
  parameters.layer_count = static_cast<std::uint8_t>(lineage.layer_ids_size());
  request.set_parameters(encode_record(parameters));
}

control::Lineage inherit_from(const Volume& parent, control::CreateVolumeRequest& request) {
  control::Lineage lineage;
  for (const VolumeId layer_id : parent.get_layer_ids()) {
    lineage.add_layer_ids(get_value(layer_id));
  }
  lineage.add_layer_ids(get_value(parent.volume_id));
  // The small clone of an export would be reported as nearly full.
  if (request.source().job_kind() != control::JOB_EXPORT) {
    lineage.set_inherited_bytes(parent.live_bytes.value_or(0));
  }
  set_clone_parameters(request, select_clone_bytes(parent, request.source()), lineage);
  request.mutable_label()->set_possibly_incomplete(parent.label.possibly_incomplete());
  return lineage;
}

Resolution resolve_parent(ClusterState& state, control::CreateVolumeRequest& request,
                          const CloneTiming& timing) {
  const control::CloneSource& source = request.source();
  const std::string& name = source.parent_name();
  const Volume* parent =
      find_active_source(state.find_volume_by_name(qualify_source(request, name)));
  if (parent == nullptr || parent->is_replaced()) {
    return make_unknown_volume_error(state, name);
  }
  if (parent->parameters.kind != VolumeKind::kFiles) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume={} has kind=block; only a files volume can be cloned", name);
  }
  if (should_wait_for_parent(state, *parent, timing)) {
    return std::nullopt;
  }
  RAMVOL_RETURN_IF_ERROR(check_parent(state, *parent, timing.now));
  if (!parent->is_sealed) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume={} is not sealed; run `ramvol volume seal {}` first", name, name);
  }
  if (source.size_bytes() != 0 && source.size_bytes() < get_min_clone_bytes(*parent)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size_bytes={} is too small for the files of volume={}; use at least {}",
                      source.size_bytes(), name, get_min_clone_bytes(*parent));
  }
  return inherit_from(*parent, request);
}

Resolution resolve_keys(ClusterState& state, control::CreateVolumeRequest& request,
                        const CloneTiming& timing) {
  auto parameters = decode_record<VolumeParameters>(request.parameters());
  parameters.privacy = Privacy::kPrivate;
  request.set_parameters(encode_record(parameters));
  const std::string& first_key = get_first_key(request.source());
  const bool is_export = request.source().job_kind() == control::JOB_EXPORT;
  std::uint32_t skipped_key_bits = 0;
  for (int index = 0; index < request.source().cache_keys_size(); ++index) {
    const QualifiedName key = resolve_key_prefix(
        state.get_caches(), qualify_source(request, request.source().cache_keys(index)), first_key);
    const Volume* version = find_version(state, key);
    if (version == nullptr) {
      continue;
    }
    // The later keys usually have earlier versions of the same files, which are nearly as full.
    if (const std::uint64_t size_bytes = select_clone_bytes(*version, request.source());
        is_version_full(*state.get_caches().find_record(key), request.source(), size_bytes)) {
      control::Lineage lineage = make_empty_lineage(request, skipped_key_bits);
      lineage.set_full_key(key.name);
      if (request.source().size_bytes() == 0) {
        set_clone_parameters(request, size_bytes, lineage);
      }
      return lineage;
    }
    if (should_wait_for_parent(state, *version, timing)) {
      return std::nullopt;
    }
    const Result<void> check = check_parent(state, *version, timing.now);
    if (check) {
      state.get_caches().record_use(key);
      control::Lineage lineage = inherit_from(*version, request);
      lineage.set_restored_key_index(index);
      lineage.set_skipped_key_bits(skipped_key_bits);
      lineage.add_watched_keys(first_key);
      if (key.name != first_key) {
        lineage.add_watched_keys(key.name);
      }
      if (const control::CacheRecord* record = state.get_caches().find_record(key);
          !record->has_unrestricted_publisher() &&
          state.get_feature_level() >= kInheritedPublisherFeatureLevel) {
        *lineage.mutable_inherited_publisher_patterns() = record->publisher_patterns();
      }
      return lineage;
    }
    if (is_export) {
      return make_error(check.error().code, "the version of cache key={} is not usable: {}",
                        key.name, check.error().message);
    }
    mark_rare_branch("root.skip_version");
    skipped_key_bits |= 1U << index;
  }
  if (is_export) {
    return make_error(ErrorCode::kNotFound, "cache key={} has no version", first_key);
  }
  return make_empty_lineage(request, skipped_key_bits);
}

Resolution resolve_layers(ClusterState& state, control::CreateVolumeRequest& request) {
  const control::CloneSource& source = request.source();
  for (const VolumeId layer_id : decode_volume_ids(source.layer_ids())) {
    Volume* layer = state.find_volume(layer_id);
    if (layer != nullptr && layer->label.tenant_id() != request.label().tenant_id()) {
      return make_error(ErrorCode::kPermissionDenied,
                        "layer volume_id={} belongs to another tenant", layer_id);
    }
    if (find_active_source(layer) == nullptr || !layer->is_sealed) {
      return make_error(ErrorCode::kNotFound, "no replica has reported layer {} as sealed",
                        get_layer_name(state, layer_id));
    }
  }
  control::Lineage lineage;
  *lineage.mutable_layer_ids() = source.layer_ids();
  set_clone_parameters(request, source.size_bytes(), lineage);
  return lineage;
}

}  // namespace

std::vector<Node*> find_nodes_of_sources(ClusterState& state,
                                         const control::CreateVolumeRequest& request) {
  const control::CloneSource& source = request.source();
  std::vector<const Volume*> parents = {
      state.find_volume_by_name(qualify_source(request, source.parent_name()))};
  for (const std::string& key : source.cache_keys()) {
    parents.push_back(find_version(state, qualify_source(request, key)));
  }
  std::erase(parents, nullptr);
  std::vector<Node*> nodes;
  for (const Volume* parent : parents) {
    add_nodes(parent, nodes);
    for (const VolumeId layer_id : parent->get_layer_ids()) {
      add_nodes(state.find_volume(layer_id), nodes);
    }
  }
  return nodes;
}

Resolution resolve_clone_source(ClusterState& state, control::CreateVolumeRequest& request,
                                const CloneTiming& timing) {
  if (!request.has_source()) {
    return control::Lineage();
  }
  if (!request.source().parent_name().empty()) {
    return resolve_parent(state, request, timing);
  }
  return request.source().layer_ids().empty() ? resolve_keys(state, request, timing)
                                              : resolve_layers(state, request);
}

control::Lineage make_empty_lineage(control::CreateVolumeRequest& request,
                                    std::uint32_t skipped_key_bits) {
  control::Lineage lineage;
  lineage.set_skipped_key_bits(skipped_key_bits);
  if (const std::string& first_key = get_first_key(request.source()); !first_key.empty()) {
    lineage.add_watched_keys(first_key);
  }
  set_clone_parameters(request, decode_record<VolumeParameters>(request.parameters()).size_bytes,
                       lineage);
  return lineage;
}

void describe_restoration(ClusterState& state, const control::CloneSource& source,
                          const Volume& volume, Time now, control::Route& route) {
  const control::Lineage& lineage = volume.lineage;
  for (std::uint32_t index = 0; const std::string& key : source.cache_keys()) {
    if ((lineage.skipped_key_bits() >> index & 1) != 0) {
      // The version may have returned while the clone was being created.
      const Volume* version = find_version(state, volume.qualify_name(key));
      const auto check = version != nullptr ? check_parent(state, *version, now) : Result<void>();
      route.add_warnings(
          fmt::format("cache key={} is skipped: {}", key,
                      check ? "its version was unavailable" : check.error().message));
    } else if (lineage.has_restored_key_index() && index == lineage.restored_key_index()) {
      // The last watched key is the one that a prefix has selected.
      route.set_restored_key(is_key_prefix(key) && !lineage.watched_keys().empty()
                                 ? *lineage.watched_keys().rbegin()
                                 : key);
    }
    ++index;
  }
  if (!lineage.full_key().empty()) {
    route.add_warnings(fmt::format(
        "this job starts empty, because the version of cache key={} has left an earlier job no "
        "space; a larger size= restores it",
        lineage.full_key()));
  }
  if (route.has_restored_key() && source.size_bytes() != 0 &&
      source.size_bytes() != volume.parameters.size_bytes) {
    route.add_warnings(fmt::format(
        "cache key={0} keeps its size of {1}, because {2} is less than twice its files; `ramvol "
        "cache delete {0}` empties it",
        route.restored_key(), format_size(volume.parameters.size_bytes),
        format_size(source.size_bytes())));
  }
}

}  // namespace ramvol
