#include "controller/catalog/volume_parameters.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "control/limits.h"
#include "controller/catalog/volume_growth.h"
#include "controller/recovery/inherited_keys.h"
#include "controller/state/volume_health.h"
#include "wire/salvage_marker.h"

namespace ramvol {
namespace {

VolumeParameters get_replica_parameters(const Volume& volume) {
  VolumeParameters parameters = volume.parameters;
  parameters.ttl += volume.is_ttl_suspended && parameters.ttl > 0s ? kTtlSuspension : 0s;
  return parameters;
}

// A replica may have lowered its own reservation, and no update raises that again.
bool has_current_parameters(const Volume& volume, const PlacedReplica& replica) {
  if (!replica.observation) {
    return false;
  }
  VolumeParameters parameters = get_replica_parameters(volume);
  parameters.sealed_page_count =
      std::max(parameters.sealed_page_count, replica.observation->parameters.sealed_page_count);
  return replica.observation->parameters == parameters;
}

// A replica that has not applied the seal may need the full size to replay its log.
// Meanwhile, a creation that needs the space waits for it.
// One that is being replaced does not count, or the full size would block its own rebuild.
void shrink_reservation(ClusterState& state, Volume& volume) {
  const auto is_leaving = [&](const PlacedReplica& replica) {
    return volume.is_removed(replica) || replica.is_destroyed() || replica.node->is_dead_or_gone();
  };
  const auto has_all_replicas = [&](const auto& predicate) {
    return !std::ranges::all_of(volume.replicas, is_leaving) &&
           std::ranges::all_of(volume.replicas, [&](const PlacedReplica& replica) {
             return is_leaving(replica) || predicate(replica);
           });
  };
  const auto has_applied_seal = [](const PlacedReplica& replica) {
    return replica.observation && replica.observation->is_sealed &&
           replica.observation->is_complete;
  };
  if (!has_all_replicas(has_applied_seal)) {
    const bool is_imminent = has_all_replicas(
        [](const PlacedReplica& replica) { return replica.is_voter() && replica.is_reachable(); });
    if (volume.is_shrinking != is_imminent) {
      state.update_transient_fields(volume, [&] { volume.is_shrinking = is_imminent; });
    }
    return;
  }
  std::uint64_t stored_bytes = kPageSize;
  for (const PlacedReplica& replica : volume.replicas) {
    if (!is_leaving(replica)) {
      stored_bytes = std::max(stored_bytes, replica.observation->used_bytes);
    }
  }
  state.update_volume(volume, [&] {
    volume.is_shrinking = false;
    volume.parameters.sealed_page_count = static_cast<std::uint32_t>(stored_bytes / kPageSize);
  });
}

}  // namespace

Result<bool> start_update(ControllerContext& context, Volume& volume,
                          const control::UpdateVolumeRequest& request, bool may_wait) {
  ClusterState& state = context.state;
  if (volume.parameters.is_deleted != 0 || volume.lineage.is_published()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "volume={} cannot be updated: it is a layer or the version of a cache, and is "
        "deleted when nothing refers to it",
        volume.get_name());
  }
  if (volume.is_replaced()) {
    return make_error(ErrorCode::kNotFound,
                      "volume={} cannot be updated: an output has replaced it, and it is deleted "
                      "when its last reader has left",
                      volume.get_name());
  }
  const bool keeps_lost_source = volume.own_state == control::VOLUME_LOST &&
                                 !request.has_size_bytes() && request.ttl_ns() == 0;
  if (volume.parameters.is_unpublished_output() && request.has_ttl_ns() && !keeps_lost_source) {
    return make_error(ErrorCode::kBusy, "volume={} gets its ttl when its job publishes it as {}",
                      volume.get_name(), volume.label.output_name());
  }
  if (volume.parameters.ttl == kPartialCopyTtl && !request.is_salvage()) {
    return make_error(ErrorCode::kBusy,
                      "volume={} cannot be updated: it is the partial copy of a salvage",
                      volume.get_name());
  }
  VolumeParameters parameters = volume.parameters;
  parameters.size_bytes = request.has_size_bytes() ? request.size_bytes() : parameters.size_bytes;
  parameters.ttl = request.has_ttl_ns() ? Duration(request.ttl_ns()) : parameters.ttl;
  if (request.min_update_sequence() != 0 &&
      volume.lineage.update_sequence() >= request.min_update_sequence() &&
      (parameters.size_bytes != volume.parameters.size_bytes ||
       parameters.ttl != volume.parameters.ttl)) {
    return make_error(
        ErrorCode::kUnknownOutcome,
        "another update of volume={} may have followed an earlier attempt of this one; "
        "check its values, and repeat the command",
        volume.get_name());
  }
  RAMVOL_RETURN_IF_ERROR(validate_volume_parameters(parameters));
  if (parameters.size_bytes != volume.parameters.size_bytes) {
    if (Result<bool> has_space = prepare_growth(context, volume, parameters, may_wait);
        !has_space.value_or(false)) {
      return has_space;
    }
  }
  if (request.has_ttl_ns()) {
    volume.lost_time.reset();
  }
  const std::uint64_t update_sequence = state.allocate_sequence();
  state.update_volume(volume, [&] {
    volume.parameters = parameters;
    volume.lineage.set_update_sequence(update_sequence);
    if (request.has_ttl_ns() && state.is_from_earlier_epoch(volume.volume_id)) {
      volume.lineage.set_has_own_ttl(true);
    }
  });
  return true;
}

// Any replica that may yet lead would retire the volume at its old ttl, or refuse writes beyond its
// old size. That includes a member on a removed node, whose anchor may still run.
std::optional<Result<void>> check_update(const Volume& volume, const VolumeRefresh& refresh,
                                         Time now, bool is_overdue) {
  if (volume.is_retired) {
    return make_error(ErrorCode::kNotFound, "the ttl of volume={} has ended before the update",
                      volume.get_name());
  }
  const bool is_lost = assess_volume(volume, now) == control::VOLUME_LOST;
  std::vector<std::string> node_names;
  for (const PlacedReplica& replica : volume.replicas) {
    const control::NodeRecord& node = replica.node->record;
    const bool may_run = !replica.is_destroyed() || (!is_lost && replica.node->is_only_removed());
    if (!volume.is_removed(replica) && may_run &&
        !(refresh.has_report(replica) && has_current_parameters(volume, replica))) {
      node_names.push_back(node.name());
    }
  }
  if (node_names.empty()) {
    return Result<void>();
  }
  if (!is_overdue) {
    return std::nullopt;
  }
  return make_error(
      ErrorCode::kUnknownOutcome,
      "the update of volume={} is stored, but has not reached {}, where the old values "
      "apply until the node returns or is replaced; repeat the command to confirm it",
      volume.get_name(), fmt::join(node_names, ", "));
}

void reconcile_parameters(ControllerContext& context, Volume& volume) {
  if (volume.is_root()) {
    return;
  }
  if (volume.is_shrinking || (volume.is_sealed && volume.parameters.sealed_page_count == 0)) {
    shrink_reservation(context.state, volume);
  }
  const QualifiedName* key = context.state.get_caches().find_key(volume.volume_id);
  bool has_stored_change = false;
  for (PlacedReplica& replica : volume.replicas) {
    const Node& node = *replica.node;
    if (!replica.is_reachable() || volume.is_removed(replica) || !node.accepts_commands()) {
      continue;
    }
    const bool needs_parameters =
        !has_current_parameters(volume, replica) &&
        std::exchange(replica.update_session_id, node.session_id) != node.session_id;
    const bool needs_label =
        (key != nullptr || volume.lineage.is_renamed() ||
         replica.observation->parameters.privacy < volume.parameters.privacy) &&
        std::exchange(replica.label_session_id, node.session_id) != node.session_id;
    if (!needs_parameters && !needs_label) {
      continue;
    }
    mark_rare_branch("root.update_replica");
    // The command waits for the commit of this change, so a deposed leader sends no old ttl.
    if (!std::exchange(has_stored_change, true)) {
      context.state.allocate_sequence();
    }
    control::NodeCommand command;
    command.mutable_update_replica()->set_volume_id(get_value(volume.volume_id));
    command.mutable_update_replica()->set_parameters(encode_record(get_replica_parameters(volume)));
    if (needs_label) {
      command.mutable_update_replica()->set_label(
          key != nullptr
              ? encode_version_label(volume, *context.state.get_caches().find_record(*key))
              : encode_replica_label(volume.label, volume.request_key, volume.lineage));
    }
    context.send_command(*replica.node, std::move(command));
  }
}

}  // namespace ramvol
