#include "controller/controller_context.h"

#include <absl/strings/escaping.h>

#include <utility>

#include "base/coverage.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "controller/access/request_access.h"
#include "controller/access/route_keys.h"
#include "controller/state/layer_health.h"
#include "controller/state/volume_health.h"
#include "wire/layers.h"

namespace ramvol {
namespace {

control::Route encode_own_route(const Volume& volume) {
  control::Route route;
  route.set_volume_id(get_value(volume.volume_id));
  route.set_name(volume.get_name());
  VolumeParameters parameters = volume.parameters;
  // A published output is sealed or was never private, so a client may use it like any other
  // volume.
  if (volume.label.output_publication_id() != 0) {
    parameters.privacy = Privacy::kShared;
  }
  route.set_parameters(encode_record(parameters));
  route.set_configuration(encode_configuration(volume.get_configuration()));
  route.set_has_dropped_layers(volume.parameters.layer_count == 0 &&
                               !volume.lineage.layer_ids().empty());
  route.set_leader_hint(get_value(volume.leader_hint));
  return route;
}

// That error asserts nothing about a name.
bool is_refusal(const control::Response& response) {
  return response.has_error() && decode_error(response.error()).code == ErrorCode::kNoQuorum;
}

}  // namespace

bool ControllerContext::holds_lease() const { return runtime.get_time() < lease_end_time; }

bool ControllerContext::is_busy() const {
  return is_saturated() || load.is_busy(runtime.get_time());
}

bool ControllerContext::is_saturated() const {
  const Time now = runtime.get_time();
  return state.get_feature_level() >= kSaturationFeatureLevel && saturation.is_saturated(now) &&
         now - ControlTuning::kMaxAnswerInterval < answer_time;
}

// The group has committed its retirement, so it refuses every request, and a recovered root deletes
// it again. Unlike a sealed volume, it cannot be a layer. A waiting creation may need its space.
bool ControllerContext::may_defer_deletion(const Volume& volume) const {
  return volume.phase == control::PHASE_DELETED && volume.is_retired && !volume.is_sealed &&
         is_busy() && unplaced_requests.empty();
}

void ControllerContext::send_command(const Node& node, control::NodeCommand command) {
  if (node.session_id != kNoConnection) {
    commands.send_command(node.session_id, std::move(command));
  }
}

void ControllerContext::send_creation(const Volume& volume, const PlacedReplica& replica) {
  if (!replica.node->accepts_commands()) {
    return expedite_session(*replica.node);
  }
  control::NodeCommand command;
  control::CreateReplica& create = *command.mutable_create_replica();
  create.set_command_sequence(replica.command_sequence);
  create.set_volume_id(get_value(volume.volume_id));
  create.set_replica_id(get_value(replica.replica_id));
  create.set_parameters(encode_record(volume.parameters));
  create.set_label(encode_replica_label(volume.label, volume.request_key, volume.lineage));
  for (const VolumeId layer_id : volume.get_layer_ids()) {
    create.add_layer_ids(get_value(layer_id));
  }
  if (volume.phase == control::PHASE_CREATING) {
    if (volume.parameters.layer_count > 0) {
      create.set_initial_page(encode_initial_page({volume.lineage.inherited_bytes()}));
    }
    create.set_configuration(encode_configuration(volume.get_configuration()));
    create.set_initial_leader(get_value(volume.replicas.front().replica_id));
  }
  send_command(*replica.node, std::move(command));
}

void ControllerContext::respond(const RequestOrigin& origin, control::Response response) {
  const bool needs_lease = origin.needs_lease && !is_refusal(response);
  // A later sequence may not commit, and the next leader would then allocate lower ids.
  auto answer = [this, origin, needs_lease, response = std::move(response),
                 next_sequence = state.get_next_sequence()]() mutable {
    if (needs_lease && !holds_lease()) {
      mark_rare_branch("root.answer_without_lease");
      response.mutable_interrupted();
    }
    answer_time = runtime.get_time();
    answered_sequence = std::max(answered_sequence, next_sequence);
    overload.record_answer();
    load.record_answer(answer_time);
    auditor.finish_request(origin, get_principal(origin).claims, response);
    *response.mutable_leader_clock() = fence.read_clock();
    response.mutable_leader_clock()->set_next_sequence(next_sequence);
    send_answer(origin, std::move(response));
  };
  if (!needs_lease) {
    return store.run_after_confirmation(std::move(answer));
  }
  // The round runs beside the commit, since a recovery does not rely on the root's log.
  store.run_after_confirmation(
      [this, request_time = grant_waiter.request_round(), answer = std::move(answer)]() mutable {
        grant_waiter.run_after_grants(request_time, std::move(answer));
      });
}

void ControllerContext::send_answer(const RequestOrigin& origin, control::Response response) {
  open_requests.erase(origin);
  unplaced_requests.erase(origin);
  const std::uint32_t credit = finish_request(origin);
  control::Envelope envelope;
  envelope.set_request_id(origin.request_id);
  if (origin.caller_id != 0 && response.has_leader_clock()) {
    *envelope.mutable_leader_status() = get_leader_status();
    envelope.mutable_leader_status()->set_credit(credit);
  }
  *envelope.mutable_response() = std::move(response);
  commands.send_deferred_commands(origin.connection_id);
  streams.send_envelope(origin.connection_id, envelope);
}

control::LeaderStatus ControllerContext::get_leader_status() const {
  control::LeaderStatus status;
  *status.mutable_clock() = fence.read_clock();
  status.mutable_clock()->set_next_sequence(answered_sequence);
  status.set_is_busy(is_busy());
  status.set_is_saturated(is_saturated());
  return status;
}

void ControllerContext::respond_done(const RequestOrigin& origin, const Result<void>& result) {
  control::Response response;
  response.mutable_done();
  respond(origin, result ? response : encode_error(result.error()));
}

const Principal& ControllerContext::get_principal(const RequestOrigin& origin) const {
  static const Principal kNoPrincipal;
  const auto request = open_requests.find(origin);
  return request != open_requests.end() ? request->second : kNoPrincipal;
}

control::Route ControllerContext::make_route(const Volume& volume) const {
  const Time now = runtime.get_time();
  control::Route route = encode_own_route(volume);
  route.set_is_lost(volume.phase == control::PHASE_ACTIVE &&
                    assess_volume(volume, now) == control::VOLUME_LOST);
  route.set_has_node_renewals(volume.has_known_seal() &&
                              state.get_feature_level() >= kNodeRenewalFeatureLevel);
  for (const VolumeId layer_id : volume.get_layer_ids()) {
    control::Route& layer_route = *route.add_layers();
    if (const Volume* layer = state.find_volume(layer_id)) {
      const std::uint64_t page_count = layer->parameters.sealed_page_count;
      layer_route = encode_own_route(*layer);
      layer_route.set_stored_bytes(page_count != 0 ? page_count * kPageSize
                                                   : layer->get_used_bytes());
    }
    layer_route.set_volume_id(get_value(layer_id));
    layer_route.set_name(get_layer_name(state, layer_id));
    layer_route.set_is_lost(assess_layer(state, layer_id, now) == control::VOLUME_LOST);
  }
  return route;
}

void ControllerContext::respond_with_route(const RequestOrigin& origin, control::Route route) {
  const Principal& principal = get_principal(origin);
  const Volume& volume = *state.find_volume(VolumeId{route.volume_id()});
  if (can_access_volume(state, principal.claims, Action::kWrite, volume)) {
    add_volume_keys(route, principal, VolumeAccess::kWrite);
  } else if (can_access_volume(state, principal.claims, Action::kRead, volume)) {
    add_volume_keys(route, principal, VolumeAccess::kRead);
  }
  control::Response response;
  *response.mutable_route() = std::move(route);
  respond(origin, std::move(response));
}

PlacementRequest ControllerContext::make_placement_request(
    const VolumeParameters& parameters) const {
  return {.reservation_bytes = get_reservation_bytes(parameters),
          .domain_count = state.get_required_domain_count(),
          .root_bytes = state.get_root_bytes(),
          .random_seed = runtime.generate_random(),
          .now = runtime.get_time()};
}

tl::unexpected<Error> make_unknown_node_error(const std::string& name) {
  return make_error(ErrorCode::kNotFound, "node={} does not exist; see `ramvol node list`",
                    absl::CHexEscape(name));
}

}  // namespace ramvol
