#include "controller/controller_context.h"

#include <absl/strings/escaping.h>

#include <utility>

#include "base/error.h"
#include "controller/volume_health.h"

namespace ramvol {

void ControllerContext::send_command(const Node& node, control::NodeCommand command) {
  if (node.session_id != kNoConnection) {
    store.run_after_commit([this, session_id = node.session_id, command = std::move(command)] {
      send_node_command(runtime, session_id, command);
    });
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
  create.set_label(volume.label.SerializeAsString());
  if (volume.phase == control::PHASE_CREATING) {
    create.set_configuration(encode_configuration(volume.get_configuration()));
    create.set_initial_leader(get_value(volume.replicas.front().replica_id));
  }
  send_command(*replica.node, std::move(command));
}

void ControllerContext::respond(const RequestOrigin& origin, control::Response response) {
  store.run_after_confirmation([this, origin, response = std::move(response)]() mutable {
    open_requests.erase(origin);
    unplaced_requests.erase(origin);
    send_response(runtime, origin, std::move(response));
  });
}

void ControllerContext::respond_done(const RequestOrigin& origin, const Result<void>& result) {
  control::Response response;
  response.mutable_done();
  respond(origin, result ? response : encode_error(result.error()));
}

void ControllerContext::respond_with_route(const RequestOrigin& origin, const Volume& volume,
                                           bool is_created) {
  control::Response response;
  control::Route& route = *response.mutable_route();
  route.set_volume_id(get_value(volume.volume_id));
  route.set_name(volume.get_name());
  route.set_parameters(encode_record(volume.parameters));
  route.set_configuration(encode_configuration(volume.get_configuration()));
  route.set_leader_hint(get_value(volume.leader_hint));
  route.set_is_lost(volume.phase == control::PHASE_ACTIVE &&
                    assess_volume(volume, runtime.get_time()) == control::VOLUME_LOST);
  route.set_is_created(is_created);
  respond(origin, std::move(response));
}

void ControllerContext::delete_volume(Volume& volume) {
  state.update_volume(volume, [&] {
    volume.answers_retries |= volume.phase == control::PHASE_ACTIVE && !volume.request_key.empty();
    volume.phase = control::PHASE_DELETED;
  });
}

PlacementRequest ControllerContext::make_placement_request(
    const VolumeParameters& parameters) const {
  return {.reservation_bytes = get_reservation_bytes(parameters.size_bytes),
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
