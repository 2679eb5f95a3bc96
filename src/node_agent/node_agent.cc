#include "node_agent/node_agent.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "auth/authorization.h"
#include "base/feature_level.h"
#include "control/control_tuning.h"
#include "controller/controller.h"

namespace ramvol {
namespace {

// A parsed message can take far more memory than its encoding.
constexpr std::size_t kMaxTokenMessageBytes = 16 * kKiB;

// Refuses what needs no record of the root. The root leader authorizes the rest.
Result<void> authorize_on_any_node(const Claims& claims, const control::Request& request) {
  if (request.has_probe() || request.has_find_volume_name()) {
    return {};
  }
  if (request.has_locate_volume_id() && claims.role == Role::kVolume) {
    return authorize(claims, Action::kLookUp, {.volume_id = VolumeId{request.locate_volume_id()}});
  }
  return authorize(claims, request.has_claim() ? Action::kChangeCluster : Action::kUseTenant,
                   {.tenant_id = claims.tenant_id});
}

}  // namespace

NodeAgent::NodeAgent(Runtime& runtime, ReplicaHost& host, NodeAgentOptions options)
    : runtime_(runtime),
      host_(host),
      options_(std::move(options)),
      local_state_(host, options_.node),
      session_(runtime, host, local_state_, options_),
      gateway_(runtime, host, session_, local_state_, options_,
               std::bind_front(&NodeAgent::answer_held_probe, this)) {
  runtime_.add_poller(*this);
}

NodeAgent::~NodeAgent() { runtime_.remove_poller(*this); }

Time NodeAgent::poll() {
  update_controller();
  const Time probe_time = answer_delayed_probes();
  if (controller_) {
    return std::min(probe_time, controller_->poll());
  }
  return std::min(probe_time, next_load_time_ == Time{} ? kNever : next_load_time_);
}

Time NodeAgent::answer_delayed_probes() {
  for (; !delayed_probes_.empty(); delayed_probes_.pop_front()) {
    const auto [deadline, origin] = delayed_probes_.front();
    if (runtime_.get_time() < deadline && find_controller() == nullptr) {
      return deadline;
    }
    answer_held_probe(origin, {});
  }
  return kNever;
}

void NodeAgent::answer_held_probe(const RequestOrigin& origin, control::Response response) {
  if (const auto principal = principals_.find(origin.connection_id);
      principal != principals_.end()) {
    answer_probe(origin, principal->second, {}, std::move(response));
  }
}

Controller* NodeAgent::find_controller() {
  update_controller();
  return controller_ && controller_->is_loaded() ? controller_.get() : nullptr;
}

void NodeAgent::update_controller() {
  const std::uint64_t epoch = local_state_.get_epoch();
  const std::optional<LeadershipId> leadership_id = host_.get_leadership(get_root_volume_id(epoch));
  if (controller_ && (controller_->get_leadership_id() != leadership_id ||
                      controller_->get_epoch() != epoch || controller_->has_failed())) {
    spdlog::info("this node no longer leads the root group");
    controller_->resign();
    controller_.reset();
  }
  if (!leadership_id) {
    next_load_time_ = {};
  }
  if (controller_ || !leadership_id || runtime_.get_time() < next_load_time_) {
    return;
  }
  // The observer is how a root group that was replaced in its absence learns of its successor.
  controller_ = std::make_unique<Controller>(
      runtime_, host_, options_.tuning, *leadership_id, local_state_.get_view(),
      session_.get_lease_end_time(),
      [this](const control::ClusterView& view) { session_.learn_view(view); });
  if (const Result<void> result = controller_->read_pages(); !result) {
    spdlog::warn("cannot load the root records yet: {}", format_error(result.error()));
    controller_.reset();
    next_load_time_ = runtime_.get_time() + ControlTuning::kLoadRetryDelay;
  }
}

void NodeAgent::handle_accept(ConnectionId connection_id, const Principal& principal) {
  principals_[connection_id] = principal;
}

void NodeAgent::handle_close(ConnectionId connection_id, CloseReason reason) {
  if (connection_id == session_.get_connection_id()) {
    session_.handle_close(connection_id, reason);
  }
  principals_.erase(connection_id);
  gateway_.handle_close(connection_id);
  relay_.handle_close(connection_id);
  if (controller_ && controller_->is_loaded()) {
    controller_->handle_close(connection_id);
  }
}

void NodeAgent::handle_frame(ConnectionId connection_id, const Frame& frame) {
  if (connection_id == session_.get_connection_id()) {
    return session_.handle_frame(connection_id, frame);
  }
  const auto entry = principals_.find(connection_id);
  if (entry == principals_.end()) {
    return;
  }
  const Principal principal = entry->second;
  const bool is_too_large =
      !principal.has_cluster_secret() && frame.body.size() > kMaxTokenMessageBytes;
  auto envelope = is_too_large ? std::nullopt : parse_envelope(frame);
  if (!envelope) {
    return;
  }
  const bool is_forwarded = envelope->has_caller();
  if (envelope->has_request() && !is_forwarded) {
    handle_request({connection_id, envelope->request_id()}, principal, envelope->request());
  } else if ((envelope->has_report() || is_forwarded || envelope->stream_id() != 0) &&
             principal.has_cluster_secret()) {
    handle_session_envelope(connection_id, *envelope, frame);
  }
}

void NodeAgent::handle_session_envelope(ConnectionId connection_id, control::Envelope& envelope,
                                        const Frame& frame) {
  if (Controller* controller = find_controller()) {
    controller->handle_session_envelope(connection_id, envelope);
  } else if (is_relayed(envelope)) {
    relay_.forward_to_leader(connection_id, envelope.stream_id(), frame.body);
  } else {
    control::NodeCommand command;
    *command.mutable_redirect() = local_state_.get_view();
    send_node_command(runtime_, connection_id, std::move(command));
  }
}

void NodeAgent::handle_request(const RequestOrigin& origin, const Principal& principal,
                               const control::Request& request) {
  control::Response response;
  if (const Result<void> check = authorize_on_any_node(principal.claims, request); !check) {
    response = encode_error(check.error());
  } else if (request.has_probe()) {
    return handle_probe(origin, principal, request.probe());
  } else if (request.has_claim()) {
    if (Result<control::RootPlan> plan = local_state_.grant_claim(request)) {
      *response.mutable_claimed_plan() = std::move(*plan);
    } else {
      response = encode_error(plan.error());
    }
    audit_log_.record_event(
        principal.claims,
        {.action = request.claim().view().epoch() > 1 ? "recover_root" : "init_cluster",
         .error =
             response.has_error() ? std::optional(decode_error(response.error())) : std::nullopt});
  } else if (Controller* controller = find_controller()) {
    controller->handle_request(origin, principal, request);
    return;
  } else if (gateway_.forward_request(origin, principal, request)) {
    return;
  } else {
    *response.mutable_redirect() = local_state_.get_view();
  }
  send_response(runtime_, origin, std::move(response));
}

void NodeAgent::handle_probe(const RequestOrigin& origin, const Principal& principal,
                             const control::ProbeRequest& request) {
  if (principal.has_cluster_secret()) {
    session_.learn_view(request.view());
  }
  const ControlTuning& tuning = options_.tuning;
  const bool is_gateway = gateway_.accepts_client(request);
  const bool is_leader = find_controller() != nullptr;
  if (!is_gateway && !request.seed_addresses().empty()) {
    send_response(runtime_, origin,
                  encode_error({ErrorCode::kNotFound, "this node is no gateway for those seeds"}));
  } else if (is_gateway && !is_leader) {
    gateway_.hold_probe(origin, request);
  } else if (request.awaits_leader() && !is_leader &&
             delayed_probes_.size() < tuning.max_delayed_probe_count) {
    delayed_probes_.emplace_back(runtime_.get_time() + tuning.max_probe_delay, origin);
  } else {
    answer_probe(origin, principal, request);
  }
}

void NodeAgent::answer_probe(const RequestOrigin& origin, const Principal& principal,
                             const control::ProbeRequest& request, control::Response response) {
  control::ProbeResponse& probe = *response.mutable_probe();
  probe.set_gateway_state(gateway_.get_state());
  probe.set_incarnation(encode_record(options_.node.incarnation));
  probe.set_is_leader_overloaded(probe.has_gateway_search() ? session_.has_heard_of_overload()
                                                            : session_.is_leader_overloaded());
  if (principal.has_cluster_secret()) {
    probe.set_address(encode_record(options_.node.address));
    probe.set_failure_domain(options_.node.failure_domain);
    probe.set_claimed_epoch(local_state_.get_claimed_epoch());
    probe.set_max_feature_level(kMaxFeatureLevel);
    probe.set_is_newcomer(local_state_.is_newcomer());
    probe.set_is_removed(!local_state_.get_rejection().empty());
    if (request.is_recovery_survey()) {
      *probe.mutable_grantor_set() = local_state_.get_grantor_set();
      *probe.mutable_claimed_view() = local_state_.get_claimed_view();
    }
  }
  *probe.mutable_view() = local_state_.get_view();
  Controller* controller = find_controller();
  if (controller != nullptr && !request.is_invitation()) {
    probe.set_is_leader(true);
    controller->respond_as_leader(origin, std::move(response));
    return;
  }
  const bool is_accepted = request.is_invitation() && principal.has_cluster_secret() &&
                           session_.should_accept_invitation(request.view());
  const bool takes_connection = is_accepted && request.offers_connection();
  probe.set_takes_connection(takes_connection);
  send_response(runtime_, origin, std::move(response));
  if (takes_connection) {
    principals_.erase(origin.connection_id);
  }
  if (is_accepted) {
    session_.accept_invitation(request.view(),
                               takes_connection ? origin.connection_id : kNoConnection);
  }
}

}  // namespace ramvol
