#include "controller/catalog/output_publisher.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "base/units.h"
#include "control/encoding.h"
#include "control/limits.h"
#include "controller/catalog/volume_lifetime.h"
#include "controller/recovery/recovery_tracker.h"
#include "controller/state/volume_health.h"

namespace ramvol {
namespace {

// The output, the replaced volume, the generation of the name and the cluster's sequence, with
// slack.
constexpr std::size_t kMaxPublicationRecordCount = 8;
constexpr Duration kAbortRetryDelay = 1s;

bool is_pending_output(const Volume& volume) {
  return volume.parameters.is_unpublished_output() && volume.phase == control::PHASE_ACTIVE &&
         volume.parameters.is_deleted == 0;
}

// An acknowledged publication has reached a majority of the output's replicas, and the report of
// any of those completes it. A leader's report shows that the configuration is the latest.
bool may_have_unreported_publication(const ClusterState& state, const Volume& output) {
  return state.is_from_earlier_epoch(output.volume_id) &&
         !(output.lineage.has_served() && output.has_quorum([](const PlacedReplica& replica) {
           return replica.observation && !replica.observation->is_corrupt;
         }));
}

// A volume whose creation has not been answered may never exist, so it does not have its name yet.
const Volume* find_name_holder(ClusterState& state, const QualifiedName& name) {
  const Volume* holder = state.find_volume_by_name(name);
  return holder != nullptr && holder->phase == control::PHASE_ACTIVE ? holder : nullptr;
}

// A volume never regains its name. So the generation is unchanged if the name has the same volume
// as at the output's creation, or has none and no deletion was recorded since.
bool has_name_changed(ClusterState& state, const Volume& output) {
  const std::string& name = output.label.output_name();
  if (const Volume* holder = find_name_holder(state, output.qualify_name(name))) {
    return holder->volume_id != VolumeId{output.lineage.replaced_volume_id()};
  }
  return state.get_key_deletions().is_deleted_since(output.qualify_name(make_generation_key(name)),
                                                    output.volume_id);
}

tl::unexpected<Error> make_changed_name_error(const std::string& name) {
  return make_error(ErrorCode::kAlreadyExists,
                    "volume={} was created, replaced or deleted after this job had started", name);
}

// Explains why the unpublished `output`, which is null if its record is erased, cannot be
// published.
Result<void> check_publication(ControllerContext& context, const Volume* output,
                               const control::PublishOutputRequest& request) {
  ClusterState& state = context.state;
  const bool is_inherited = state.is_from_earlier_epoch(VolumeId{request.volume_id()});
  if ((output == nullptr || is_inherited) && request.is_retry()) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "no record says whether an earlier attempt has published volume_id={} as {}",
                      request.volume_id(), request.name());
  }
  if (is_inherited) {
    return make_error(ErrorCode::kNotFound,
                      "the root group was recovered after this job had started, and may have lost "
                      "a change of volume={}",
                      request.name());
  }
  if (output != nullptr && output->label.output_name() != request.name()) {
    return make_error(ErrorCode::kInvalidArgument, "volume_id={} is not an output named {}",
                      request.volume_id(), request.name());
  }
  // A root of release 0.4.0 has created such outputs. No replacement frees the name of a layer.
  RAMVOL_RETURN_IF_ERROR(validate_new_volume_name(request.name()));
  if (output != nullptr && output->lineage.has_lost_name()) {
    return make_changed_name_error(request.name());
  }
  if (output == nullptr || !is_pending_output(*output)) {
    return make_error(ErrorCode::kNotFound,
                      "volume_id={} was deleted by a request, or because it was not published "
                      "within {} of its seal",
                      request.volume_id(), format_duration(context.tuning.publication_timeout));
  }
  if (assess_volume(*output, context.runtime.get_time()) == control::VOLUME_LOST) {
    return make_error(ErrorCode::kLost, "volume={} has lost a majority of its anchors for good",
                      output->get_name());
  }
  if (!output->is_sealed && output->parameters.is_private()) {
    return make_error(ErrorCode::kInvalidArgument, "no replica has reported the seal of volume={}",
                      output->get_name());
  }
  return {};
}

// The job's request may be waiting for the lease or in a queue, so the abort then waits as well.
void abort_output_after(ControllerContext& context, VolumeId volume_id, Duration delay) {
  context.timers.schedule(delay, [&context, volume_id] {
    Volume* output = context.state.find_volume(volume_id);
    if (output == nullptr || !is_pending_output(*output)) {
      return;
    }
    if (!context.serves_names() || context.overload.is_overloaded(context.runtime.get_time()) ||
        may_have_unreported_publication(context.state, *output)) {
      return abort_output_after(context, volume_id, kAbortRetryDelay);
    }
    mark_rare_branch("root.abort_abandoned_output");
    spdlog::info("volume={} is deleted: its job has not published it as {}", output->get_name(),
                 output->label.output_name());
    delete_volume_on_request(context.state, *output);
  });
}

}  // namespace

Result<std::optional<control::Lineage>> prepare_output(ClusterState& state,
                                                       control::CreateVolumeRequest& request,
                                                       Time now) {
  const QualifiedName name{TenantId{request.label().tenant_id()}, request.label().output_name()};
  control::Lineage lineage;
  lineage.add_watched_keys(make_generation_key(name.name));
  if (const Volume* holder = find_name_holder(state, name)) {
    if (!request.replaces_output()) {
      return make_error(ErrorCode::kAlreadyExists,
                        "volume={} exists; choose another name, delete it, or use `replace`",
                        name.name);
    }
    lineage.set_replaced_volume_id(get_value(holder->volume_id));
  } else if (!state.frees_unknown_names()) {
    return make_unknown_volume_error(state, name.name);
  } else {
    RAMVOL_RETURN_IF_ERROR(check_inherited_outputs(state, name, now));
  }
  auto parameters = decode_record<VolumeParameters>(request.parameters());
  const bool is_writable = request.keeps_output_writable() && !request.replaces_output() &&
                           state.get_feature_level() >= kWritableOutputFeatureLevel;
  parameters.privacy = is_writable ? Privacy::kUnpublishedWritable : Privacy::kUnpublishedOutput;
  request.set_parameters(encode_record(parameters));
  return lineage;
}

Result<VolumeId> publish_or_abort_output(ControllerContext& context, TenantId tenant_id,
                                         const control::PublishOutputRequest& request) {
  ClusterState& state = context.state;
  Volume* output = state.find_volume(VolumeId{request.volume_id()});
  if (output != nullptr && output->get_tenant_id() != tenant_id) {
    output = nullptr;
  }
  if (output != nullptr && output->label.output_publication_id() != 0) {
    mark_rare_branch("root.repeated_output_publication");
    return VolumeId{output->lineage.replaced_volume_id()};
  }
  RAMVOL_RETURN_IF_ERROR(check_publication(context, output, request));
  const bool is_aborted = has_name_changed(state, *output);
  context.store.change_atomically(kMaxPublicationRecordCount, [&] {
    if (is_aborted) {
      mark_rare_branch("root.abort_superseded_output");
      state.update_volume(*output, [&] { output->lineage.set_has_lost_name(true); });
      return delete_volume(state, *output);
    }
    if (Volume* holder = state.find_volume_by_name({tenant_id, request.name()})) {
      mark_rare_branch("root.replace_volume");
      replace_volume(state, *holder);
    }
    const std::uint64_t publication_id = state.allocate_sequence();
    state.update_volume(*output, [&] {
      set_output_name(*output, request.name(), publication_id);
      output->parameters.ttl = Duration(request.ttl_ns());
    });
  });
  if (is_aborted) {
    return make_changed_name_error(request.name());
  }
  if (output->lineage.replaced_volume_id() != 0) {
    context.store.push_to_all_followers();
  }
  return VolumeId{output->lineage.replaced_volume_id()};
}

void set_output_name(Volume& output, const std::string& name, std::uint64_t publication_id) {
  output.label.set_name(name);
  output.label.clear_output_name();
  output.label.set_output_publication_id(publication_id);
  output.lineage.clear_watched_keys();
  if (output.parameters.is_private()) {
    output.parameters.privacy = Privacy::kPrivate;
    return;
  }
  output.parameters.privacy = Privacy::kPublishedWritable;
  // A majority that still has the short ttl could delete the data of the next writer.
  if (output.phase == control::PHASE_ACTIVE && output.parameters.is_deleted == 0) {
    output.lineage.set_unfenced_name(name);
  }
}

void schedule_output_abort(ControllerContext& context, Volume& volume) {
  if (volume.is_sealed && is_pending_output(volume) &&
      !std::exchange(volume.has_abort_timer, true)) {
    abort_output_after(context, volume.volume_id, context.tuning.publication_timeout);
  }
}

Result<void> check_inherited_outputs(ClusterState& state, const QualifiedName& name, Time now) {
  for (const VolumeId volume_id :
       state.get_key_deletions().list_watchers({name.tenant_id, make_generation_key(name.name)},
                                               get_root_volume_id(state.get_epoch()))) {
    const Volume& output = *state.find_volume(volume_id);
    if (is_pending_output(output) && may_have_unreported_publication(state, output) &&
        assess_volume(output, now) != control::VOLUME_LOST) {
      mark_rare_branch("root.undecided_inherited_output");
      return make_error(ErrorCode::kNoQuorum,
                        "volume={0} may have been published as {1} before the root group was "
                        "recovered; bring its nodes back, or run `ramvol volume delete {0}`",
                        output.get_name(), name.name);
    }
  }
  return {};
}

}  // namespace ramvol
