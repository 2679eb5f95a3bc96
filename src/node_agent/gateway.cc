#include "node_agent/gateway.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "base/feature_level.h"

namespace ramvol {
namespace {

// The caller id of the gateway's own probes. That of a client is its ConnectionId.
constexpr std::uint64_t kGatewayCallerId = UINT64_MAX;

control::Caller encode_caller(ConnectionId connection_id, const Principal& principal) {
  control::Caller caller;
  caller.set_caller_id(get_value(connection_id));
  caller.set_key_id(get_value(principal.claims.key_id));
  if (!principal.ticket.empty()) {
    caller.set_ticket(principal.ticket);
  } else if (principal.has_cluster_secret()) {
    caller.mutable_cluster_secret();
  } else if (principal.claims.role == Role::kVolume) {
    caller.set_volume_id(get_value(principal.claims.volume_id));
  }
  return caller;
}

// Only an operator chooses the tenant of a request.
TenantId get_caller_tenant_id(const Claims& claims, const control::Request& request) {
  const bool is_operator = claims.role == Role::kNode || claims.role == Role::kOperator;
  return is_operator ? TenantId{request.tenant_id()} : claims.tenant_id;
}

}  // namespace

Gateway::Gateway(Runtime& runtime, const ReplicaHost& host, RootSession& session,
                 LocalState& local_state, const NodeAgentOptions& options,
                 ProbeHandler probe_handler)
    : runtime_(runtime),
      host_(host),
      session_(session),
      local_state_(local_state),
      options_(options),
      probe_handler_(std::move(probe_handler)),
      timers_(runtime) {
  session.session_observer = [this] { handle_session_change(); };
  session.answer_observer = std::bind_front(&Gateway::handle_leader_envelope, this);
}

control::GatewayState Gateway::get_state() const {
  if (!local_state_.has_joined() || !local_state_.get_rejection().empty()) {
    return control::GATEWAY_UNSUPPORTED;
  }
  return session_.may_reach_leader() ? control::GATEWAY_AVAILABLE : control::GATEWAY_DISCONNECTED;
}

bool Gateway::accepts_client(const control::ProbeRequest& probe) const {
  const control::ClusterView& view = local_state_.get_view();
  const auto is_known_address = [&](const std::string& bytes) {
    const auto address = decode_record<Address>(bytes);
    const Configuration root = decode_configuration(view.configuration());
    return std::ranges::count(options_.node.seed_addresses, address) != 0 ||
           std::ranges::count(root.get_members(), address, &Member::address) != 0 ||
           std::ranges::count(view.other_addresses(), bytes) != 0;
  };
  return probe.accepts_gateway() && get_state() != control::GATEWAY_UNSUPPORTED &&
         (probe.seed_addresses().empty() ||
          std::ranges::any_of(probe.seed_addresses(), is_known_address));
}

// A leader that is not busy confirms each first probe. So a request to a root that has just lost
// its majority fails as kNoQuorum instead of kUnknownOutcome.
void Gateway::hold_probe(const RequestOrigin& origin, const control::ProbeRequest& probe) {
  const Time now = runtime_.get_time();
  // The client's previous probe was held for at least this long.
  const bool is_recent = now - leader_clock_time_ < ControlTuning::kMaxFirstProbeDelay;
  if (leader_clock_ && (session_.is_leader_busy() || (probe.awaits_leader() && is_recent))) {
    return answer_with_leader_clock(origin);
  }
  if (held_probes_.size() >= options_.tuning.max_delayed_probe_count) {
    return answer_with_search(origin);
  }
  const Duration first_delay =
      get_state() == control::GATEWAY_AVAILABLE ? ControlTuning::kMaxFirstProbeDelay : 0s;
  start_silence_timer();
  held_probes_.emplace(
      now + (probe.awaits_leader() ? options_.tuning.max_probe_delay : first_delay), origin);
  send_leader_probe();
  answer_expired_probes();
}

void Gateway::answer_expired_probes() {
  const Time now = runtime_.get_time();
  while (!held_probes_.empty() && held_probes_.begin()->first <= now) {
    next_probe_deadline_ = now + ControlTuning::kProgressInterval;
    answer_with_search(held_probes_.extract(held_probes_.begin()).mapped());
  }
  if (!held_probes_.empty()) {
    timers_.reschedule(probe_timer_, held_probes_.begin()->first - now,
                       [this] { answer_expired_probes(); });
  }
}

void Gateway::answer_with_leader_clock(const RequestOrigin& origin) {
  control::Response response;
  if (leader_clock_) {
    *response.mutable_leader_clock() = *leader_clock_;
  }
  probe_handler_(origin, std::move(response));
}

void Gateway::answer_with_search(const RequestOrigin& origin) {
  if (const Time now = runtime_.get_time(); now >= peer_selection_time_) {
    peer_selection_time_ = now + ControlTuning::kOtherNodeInterval;
    select_peer_addresses();
  }
  control::Response response;
  control::GatewaySearch& search = *response.mutable_probe()->mutable_gateway_search();
  search.set_is_running(session_.get_finder().is_searching());
  *search.mutable_failure() = encode_error(session_.get_finder().describe_root_state()).error();
  for (const Address& address : peer_addresses_) {
    search.add_peer_addresses(encode_record(address));
  }
  probe_handler_(origin, std::move(response));
}

// All nodes have the same sample in their views, so the clients of a whole fleet would share it.
void Gateway::select_peer_addresses() {
  const std::vector<VolumeId> volume_ids = host_.list_volumes();
  peer_addresses_.clear();
  for (std::size_t count = 0; !volume_ids.empty() && count < ControlTuning::kPeerSampleVolumeCount;
       ++count) {
    if (const auto status =
            host_.get_status(volume_ids[runtime_.generate_random() % volume_ids.size()])) {
      for (const Member& member : status->configuration.get_members()) {
        peer_addresses_.insert(member.address);
      }
    }
  }
  peer_addresses_.erase(options_.node.address);
}

void Gateway::send_leader_probe() {
  if (leader_probe_id_ != 0 || held_probes_.empty() || !session_.is_accepted()) {
    return;
  }
  leader_probe_id_ = ++request_count_;
  control::Envelope envelope;
  envelope.set_request_id(leader_probe_id_);
  envelope.mutable_caller()->set_caller_id(kGatewayCallerId);
  envelope.mutable_request()->mutable_probe();
  session_.send_request(envelope);
}

bool Gateway::forward_request(const RequestOrigin& origin, const Principal& principal,
                              const control::Request& request) {
  if (!request.accepts_gateway() || !session_.is_accepted() ||
      get_state() == control::GATEWAY_UNSUPPORTED) {
    return false;
  }
  // No cluster exceeds the level that each of its daemons supports, and no level decreases.
  if (request.has_get_feature_level() &&
      local_state_.get_view().feature_level() == kMaxFeatureLevel) {
    control::Response response;
    response.set_feature_level(kMaxFeatureLevel);
    send_response(runtime_, origin, std::move(response));
    return true;
  }
  const RequestClass request_class = get_request_class(request);
  const TenantId tenant_id = get_caller_tenant_id(principal.claims, request);
  Queue& queue = get_queue(request_class);
  if (!principal.has_cluster_secret() && queue.is_full(tenant_id, get_caller_key(origin))) {
    send_response(runtime_, origin, encode_error(make_full_queue_error()));
    return true;
  }
  const Time now = runtime_.get_time();
  WaitingRequest waiting{origin, tenant_id, now};
  *waiting.envelope.mutable_request() = request;
  *waiting.envelope.mutable_caller() = encode_caller(origin.connection_id, principal);
  queue.add_request(tenant_id, get_caller_key(origin), get_queue_position(request, now),
                    std::move(waiting));
  send_requests(request_class);
  return true;
}

void Gateway::handle_close(ConnectionId connection_id) {
  for (Queue& queue : queues_) {
    queue.extract_requests(connection_id, [](const WaitingRequest& /*request*/) { return true; });
  }
}

std::size_t Gateway::get_standing_credit(RequestClass request_class) const {
  switch (request_class) {
    case RequestClass::kImmediate:
      return ControlTuning::kGatewayLookupCredit;
    case RequestClass::kListing:  // Their answers delay the leader's commands to this node.
      return ControlTuning::kMaxActiveListings;
    case RequestClass::kVolume:
    case RequestClass::kJobEnd:
      break;
  }
  return std::max(ControlTuning::kMinGatewayCredit,
                  ControlTuning::kMinVolumeRequestWindow /
                      std::max<std::size_t>(local_state_.get_view().node_count(), 1));
}

void Gateway::send_requests(RequestClass request_class) {
  Queue& queue = get_queue(request_class);
  const auto has_credit = [&](const Queue::Tenant& tenant, const CallerKey& /*caller_key*/,
                              TurnKind turn_kind) {
    if (queue.get_tenant_count() > ControlTuning::kMaxGatewayTenantCount) {
      return tenant.active_count == 0 &&
             queue.get_active_count() < ControlTuning::kMaxGatewayTenantCount;
    }
    if (turn_kind == TurnKind::kRestOfGroup && request_class != RequestClass::kListing) {
      return true;
    }
    return tenant.active_count <
           (tenant.state.credit != 0 ? tenant.state.credit : get_standing_credit(request_class));
  };
  while (std::optional<WaitingRequest> waiting = queue.take_request(has_credit)) {
    start_silence_timer();
    forwarded_requests_[++request_count_] = {waiting->origin, waiting->tenant_id, request_class};
    control::Request& request = *waiting->envelope.mutable_request();
    request.set_call_age_ns(
        (get_call_age(request) + runtime_.get_time() - waiting->arrival_time).count());
    waiting->envelope.set_request_id(request_count_);
    session_.send_request(waiting->envelope);
  }
  schedule_own_notices();
}

void Gateway::handle_leader_envelope(control::Envelope& envelope) {
  if (envelope.has_leader_status()) {
    leader_clock_ = envelope.leader_status().clock();
    leader_clock_time_ = silence_start_time_ = runtime_.get_time();
    sends_own_notices_ = envelope.leader_status().is_saturated();
    schedule_own_notices();
    for (const auto& [deadline, origin] : std::exchange(held_probes_, {})) {
      answer_with_leader_clock(origin);
    }
  }
  if (envelope.has_response()) {
    handle_answer(envelope);
  } else if (envelope.has_queue_notice()) {
    relay_queue_notice();
  }
}

void Gateway::handle_answer(control::Envelope& envelope) {
  if (envelope.request_id() == leader_probe_id_) {
    leader_probe_id_ = 0;
  }
  if (!envelope.has_leader_status()) {  // The leader has resigned, or has refused an attempt.
    leader_clock_.reset();
  }
  const auto entry = forwarded_requests_.extract(envelope.request_id());
  if (entry.empty()) {
    return;
  }
  const auto& [origin, tenant_id, request_class] = entry.mapped();
  Queue& queue = get_queue(request_class);
  if (const std::size_t credit = envelope.leader_status().credit();
      credit != 0 && request_class != RequestClass::kListing) {
    queue.find_tenant(tenant_id)->state.credit =
        request_class == RequestClass::kJobEnd ? std::max(credit, ControlTuning::kMinGatewayCredit)
                                               : credit;
  }
  queue.finish_request(tenant_id, get_caller_key(origin));
  send_response(runtime_, origin, std::move(*envelope.mutable_response()));
  send_requests(request_class);
}

// An attempt has a deadline and a lowest volume id, and both get outdated while it waits. So its
// client gets it back, and sends a new attempt, which has the same position in the queue.
void Gateway::relay_queue_notice() {
  if (!leader_clock_) {
    return;
  }
  control::Response deferral;
  deferral.mutable_deferred();
  *deferral.mutable_leader_clock() = *leader_clock_;
  return_waiting_requests(runtime_.get_time() - ControlTuning::kMaxGatewayWait, deferral);

  std::set<ConnectionId> connection_ids;
  for (const Queue& queue : queues_) {
    queue.list_waiting_connections(connection_ids);
  }
  for (const auto& [request_id, request] : forwarded_requests_) {
    connection_ids.insert(request.origin.connection_id);
  }
  control::Envelope notice;
  notice.mutable_queue_notice();
  for (const ConnectionId connection_id : connection_ids) {
    send_envelope(runtime_, connection_id, notice);
  }
}

// check_silence() ends them, because it drops the leader's clock.
void Gateway::schedule_own_notices() {
  if (sends_own_notices_ && leader_clock_ && !forwarded_requests_.empty() &&
      !timers_.is_pending(notice_timer_)) {
    notice_timer_ = timers_.schedule(ControlTuning::kNoticeInterval, [this] {
      mark_rare_branch("gateway.send_own_notice");
      relay_queue_notice();
      schedule_own_notices();
    });
  }
}

void Gateway::return_waiting_requests(Time end_time, const control::Response& response) {
  const auto is_returned = [&](const auto& request) { return request.arrival_time < end_time; };
  for (Queue& queue : queues_) {
    std::set<ConnectionId> connection_ids;
    queue.list_waiting_connections(connection_ids);
    for (const ConnectionId connection_id : connection_ids) {
      for (const WaitingRequest& request : queue.extract_requests(connection_id, is_returned)) {
        mark_rare_branch("gateway.return_request");
        send_response(runtime_, request.origin, response);
      }
    }
  }
}

void Gateway::handle_session_change() {
  if (session_.is_accepted()) {
    return send_leader_probe();
  }
  control::Response response;
  *response.mutable_redirect() = local_state_.get_view();
  return_waiting_requests(kNever, response);
  response.mutable_interrupted();
  for (const auto& [request_id, request] : std::exchange(forwarded_requests_, {})) {
    mark_rare_branch("gateway.interrupt_request");
    send_response(runtime_, request.origin, response);
  }
  queues_ = {};
  leader_probe_id_ = 0;
  leader_clock_.reset();
  sends_own_notices_ = false;
  timers_.reschedule(silence_timer_, 0s, [this] { check_silence(); });
}

void Gateway::start_silence_timer() {
  if (!is_awaiting_leader()) {
    silence_start_time_ = runtime_.get_time();
  }
  if (!timers_.is_pending(silence_timer_)) {
    silence_timer_ =
        timers_.schedule(ControlTuning::kGatewayInvitationWait, [this] { check_silence(); });
  }
}

// An idle node waits for seconds until a new leader invites it. A job cannot.
void Gateway::check_silence() {
  if (!is_awaiting_leader()) {
    return;
  }
  const Duration timeout = session_.get_connection_id() == kNoConnection
                               ? ControlTuning::kGatewayInvitationWait
                           : sends_own_notices_ ? ControlTuning::kSaturatedSilenceTimeout
                                                : ControlTuning::kGatewaySilenceTimeout;
  const Time now = runtime_.get_time();
  if (now - silence_start_time_ >= timeout) {
    silence_start_time_ = now;
    leader_clock_.reset();
    sends_own_notices_ = false;
    session_.expedite_search();
  }
  timers_.reschedule(silence_timer_, silence_start_time_ + timeout - now,
                     [this] { check_silence(); });
}

}  // namespace ramvol
