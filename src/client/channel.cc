#include "client/channel.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/error.h"
#include "base/tuning.h"
#include "client/outage.h"

namespace ramvol {
namespace {

// A token may locate only its own volume, whose route has those of the layers.
Result<VolumeRoute> find_layer_route(const VolumeRoute& clone, VolumeId layer_id) {
  const auto layer = std::ranges::find(clone.layers, layer_id, &VolumeRoute::volume_id);
  if (layer == clone.layers.end()) {
    return make_error(ErrorCode::kNotFound, "volume_id={} is no longer a layer", layer_id);
  }
  return *layer;
}

}  // namespace

Channel::Channel(Dispatcher& dispatcher, VolumeRoute route, ReplicaId pinned_id)
    : dispatcher_(dispatcher),
      id_(dispatcher.add_channel(*this)),
      route_(std::move(route)),
      clock_(dispatcher.get_options().operation_timeout),
      target_(dispatcher, route_, sender_, clock_, pinned_id) {}

Channel::~Channel() { dispatcher_.remove_channel(id_, route_.volume_id); }

void Channel::submit_call(Call call) {
  const Duration now = dispatcher_.get_running_time();
  if (is_idle()) {
    clock_.record_first_call(now);
    target_.request_probes_if_lost();
  }
  clock_.set_wait_end_time(call.wait_duration > 0s ? now + call.wait_duration : 0s);
  call.time = clock_.get_time(now);
  if (call.spent_time > Duration::zero()) {
    call.time.start_time -= call.spent_time;
    scan_end_time_ = now + dispatcher_.get_options().operation_timeout;
  }
  calls_.add_call(std::move(call));
  sender_.request_send();
}

bool Channel::send_calls(Time now) {
  if (target_.is_unreachable()) {
    lose_target();
  }
  Call* oldest_call = calls_.find_call(calls_.get_first_id());
  const Lane oldest_lane = oldest_call != nullptr ? get_lane(*oldest_call) : Lane::kControl;
  target_.send_due_probes(
      oldest_lane == Lane::kControl
          ? CallWait{}
          : CallWait{clock_.get_wait_time(*oldest_call, dispatcher_.get_running_time()),
                     oldest_lane == Lane::kRead});
  const Member* target = target_.find_usable_target();
  // Acquiring the connection makes the link expect an answer, so it waits for the first use.
  ConnectionId connection_id = kNoConnection;
  const auto acquire_connection = [&] {
    if (target != nullptr && connection_id == kNoConnection) {
      connection_id = dispatcher_.get_links().acquire_connection(*target);
    }
    return connection_id != kNoConnection;
  };
  const auto send_next_call = [&](Lane lane) {
    const bool is_sent = send_to_target(connection_id, *target, calls_.get_unsent_id(lane), now);
    if (is_sent) {
      calls_.mark_sent(lane);
    }
    return is_sent;
  };
  while (calls_.find_unsent_call(Lane::kControl) != nullptr && acquire_connection()) {
    send_next_call(Lane::kControl);
  }
  for (auto& ids = reads_.get_resent_ids(); !ids.empty() && acquire_connection(); ids.pop_front()) {
    send_to_target(connection_id, *target, ids.front(), now);
  }
  while (calls_.find_unsent_call(Lane::kRead) != nullptr) {
    if (const Member* server = is_holding_calls_ ? nullptr : reads_.select_server(now)) {
      reads_.send_batch(*server, now);
    } else if (acquire_connection()) {
      send_next_call(Lane::kRead);
    } else {
      break;
    }
  }
  while (calls_.find_unsent_call(Lane::kWrite) != nullptr && acquire_connection()) {
    if (!send_next_call(Lane::kWrite)) {
      return false;
    }
  }
  return true;
}

bool Channel::send_to_target(ConnectionId connection_id, const Member& target,
                             std::uint64_t call_id, Time now) {
  Call* call = calls_.find_call(call_id);
  if (call == nullptr || (is_holding_calls_ && !outlives_attachment(*call))) {
    return true;
  }
  if (!sender_.acquire_turn(connection_id, *call)) {
    return false;
  }
  sender_.send_call(connection_id, target, call_id, calls_.get_attempt(), *call);
  calls_.record_send(*call, now);
  call->attempt = calls_.get_attempt();
  ++call->unanswered_count;
  if (call->is_duplicated) {
    // The reads of a registered file could fill the link, and delay a later handshake.
    dispatcher_.get_links().acquire_control_connection(target.incarnation);
    call->duplicate_time = now + call->wait_duration + client_tuning::kTickInterval;
  }
  return true;
}

// A reader has at most two calls in flight, and the answer to the first is due before the second.
void Channel::duplicate_late_call() {
  Call& call = *calls_.find_call(calls_.get_first_id());
  if (dispatcher_.get_runtime().get_time() < call.duplicate_time) {
    return;
  }
  if (const Member* target = target_.find_usable_target()) {
    call.duplicate_time = kNever;
    sender_.send_call(dispatcher_.get_links().acquire_control_connection(target->incarnation),
                      *target, calls_.get_first_id(), call.attempt, call);
  }
}

void Channel::handle_response(Reply reply) {
  const auto self = shared_from_this();
  const ClientResponse& response = reply.response;
  if (response.has_flag(ClientResponse::kHasConfiguration)) {
    const auto configuration = consume_configuration(reply.trailer);
    if (!configuration) {
      return;
    }
    update_route(*configuration);
  }
  if (response.has_flag(ClientResponse::kHasParameters)) {
    // Either side may be the stale one. A renewal that no ttl needs does no harm.
    const auto parameters =
        consume_record<VolumeParameters>(reply.trailer).value_or(route_.parameters);
    route_.parameters.size_bytes = std::max(route_.parameters.size_bytes, parameters.size_bytes);
    route_.parameters.ttl = std::max(route_.parameters.ttl, parameters.ttl);
  }
  if (response.raft_term != RaftTerm{}) {  // It comes from a replica, not only from its node.
    group_clock_.record_response(response.group_time, dispatcher_.get_runtime().get_time());
  }
  if (ReadBatcher::is_batch_tag(response.tag)) {
    handle_batch_reply(reply);
  } else if (response.tag.call_id == kProbeCallId) {
    handle_probe_response(response);
  } else {
    handle_call_reply(reply);
  }
}

void Channel::handle_batch_reply(const Reply& reply) {
  if (reply.response.tag.call_id == kProbeCallId) {
    for (const HeldReply& held_reply : reads_.handle_witness_response(reply.response)) {
      handle_batch_reply(held_reply.get_reply());
    }
    return;
  }
  const ReadBatcher::ReplyAction action = reads_.handle_server_reply(reply);
  if (action == ReadBatcher::ReplyAction::kAccept) {
    accept_reply(reply);
  } else if (action == ReadBatcher::ReplyAction::kLoseTarget) {
    target_.start_search();
    lose_target();
  }
}

void Channel::handle_probe_response(const ClientResponse& response) {
  if (response.verdict == Verdict::kDenied) {
    fail_all_calls({ErrorCode::kPermissionDenied,
                    fmt::format("the token does not give access to volume \"{}\"", route_.name)});
    return;
  }
  if (response.verdict == Verdict::kOk) {
    reads_.get_selector().record_round_trip(response.replica_id,
                                            target_.get_round_trip_time(response));
  }
  if (target_.handle_probe_response(response)) {
    rewind_calls();
  }
}

void Channel::handle_call_reply(const Reply& reply) {
  const ClientResponse& response = reply.response;
  Call* call = calls_.find_call(response.tag.call_id);
  if (call == nullptr) {
    return;
  }
  --call->unanswered_count;
  if (call->request.type == RequestType::kRenew && response.verdict == Verdict::kOk) {
    group_clock_.record_renewal(response.group_time, call->submit_time);
  }
  const bool has_wrong_target = !target_.is_pinned() && is_misdirected(response);
  if (!has_wrong_target && !needs_retry(*call, reply)) {
    accept_reply(reply);
  } else if (calls_.is_latest_copy(*call, response.tag)) {
    mark_rare_branch("client.retry");
    if (has_wrong_target) {
      rewind_calls();
      target_.mark_lost();
      target_.start_search();
    } else {
      // A replica also sends a request back after it has waited too long in a moving queue.
      if (!response.has_flag(ClientResponse::kIsCongested)) {
        clock_.record_refusal(*call);
      }
      repeat_refused_call(*call, response.tag.call_id);
    }
    schedule_retry();
  }
}

// The target still holds the other calls, and their copies would only add to its load.
void Channel::repeat_refused_call(Call& call, std::uint64_t call_id) {
  if (get_lane(call) == Lane::kWrite) {
    calls_.rewind_writes(call_id);
  } else {
    if (get_lane(call) == Lane::kControl) {
      calls_.start_next_attempt(call);
    }
    reads_.get_resent_ids().push_back(call_id);
  }
  sender_.request_send();
}

// Answers of other replicas must not hide that the target is silent.
void Channel::accept_reply(const Reply& reply) {
  const ClientResponse& response = reply.response;
  const Call& call = *calls_.find_call(response.tag.call_id);
  const Duration now = dispatcher_.get_running_time();
  const bool is_oldest = response.tag.call_id == calls_.get_first_id();
  if (is_oldest || response.replica_id == target_.get_target_id()) {
    clock_.record_verdict(now);
    target_.record_leader_answer(response);
    target_.reset_retry_delay();
  }
  if (is_oldest && call.request.type == RequestType::kWrite &&
      (response.verdict == Verdict::kOk || response.verdict == Verdict::kNoSpace)) {
    clock_.record_write_verdict(now);
  }
  if (get_lane(call) == Lane::kRead && calls_.has_waiting_reads()) {
    clock_.record_read_verdict(now);
  }
  finish_call(response.tag.call_id, reply);
}

void Channel::finish_call(std::uint64_t call_id, const Result<Reply>& reply) {
  reads_.remove_from_batch(*calls_.find_call(call_id));
  Call call = calls_.remove_call(call_id);
  if (calls_.has_waiting_reads()) {
    sender_.request_send();
  }
  std::exchange(call.callback, nullptr)(call, reply);
}

void Channel::fail_calls(const Error& error, const std::function<bool(Call&)>& predicate) {
  const auto self = shared_from_this();
  const std::uint64_t end_id = calls_.get_end_id();
  for (std::uint64_t call_id = calls_.get_first_id(); call_id < end_id; ++call_id) {
    if (Call* call = calls_.find_call(call_id); call != nullptr && predicate(*call)) {
      finish_call(call_id, tl::unexpected(error));
    }
  }
}

void Channel::fail_all_calls(const Error& error) {
  fail_calls(error, [](const Call&) { return true; });
}

void Channel::drop_calls() {
  const auto self = shared_from_this();
  calls_.drop_calls();
}

void Channel::update_route(const Configuration& configuration) {
  if (configuration.version > route_.configuration.version && !target_.is_pinned()) {
    route_.configuration = configuration;
    reads_.get_selector().load_members();
    if (target_.find_target() == nullptr) {
      lose_target();
    }
  }
}

void Channel::handle_link_event(Incarnation node, LinkEvent event) {
  const auto members = route_.configuration.get_members();
  if (is_idle() || std::ranges::find(members, node, &Member::incarnation) == members.end()) {
    return;
  }
  // A node has two members while a corrupt replica is being replaced on it.
  const Member* target = target_.find_target();
  const bool is_target = target != nullptr && target->incarnation == node;
  if (event == LinkEvent::kOpened || event == LinkEvent::kDenied) {
    std::erase(denying_nodes_, node);
  }
  if (event == LinkEvent::kDenied) {
    denying_nodes_.push_back(node);
    target_.start_search();
  }
  if (event == LinkEvent::kOpened) {
    target_.handle_link_opened();
    sender_.request_send();
  } else if (is_target) {
    lose_target();
  } else {
    for (const Member& member : members) {
      if (member.incarnation == node) {
        reads_.resend_batches_of(member.replica_id);
      }
    }
  }
}

void Channel::lose_target() {
  target_.mark_lost();
  target_.request_probes();
  rewind_calls();
  schedule_retry();
}

void Channel::rewind_calls() {
  reads_.cancel_batches();
  calls_.rewind_calls();
  sender_.request_send();
}

// Resends after the delay, or probes until a leader answers.
void Channel::schedule_retry() {
  const std::optional<Duration> delay = target_.start_retry_delay();
  if (!delay) {
    return;
  }
  const Time time = dispatcher_.get_runtime().get_time() + *delay;
  dispatcher_.start_timer(time, [weak_self = weak_from_this()] {
    const auto self = weak_self.lock();
    if (self && self->target_.end_retry_delay() && !self->is_idle()) {
      self->target_.request_probes_if_lost();
      self->sender_.request_send();
      if (self->target_.needs_another_retry()) {
        self->schedule_retry();
      }
    }
  });
}

void Channel::look_up_route() {
  dispatcher_.get_locator().locate_volume(
      route_.is_layer() ? route_.clone_id : route_.volume_id,
      [weak_self = weak_from_this()](Result<VolumeRoute> route) {
        const auto self = weak_self.lock();
        if (!self) {
          return;
        }
        if (route && self->route_.is_layer()) {
          route = find_layer_route(*route, self->route_.volume_id);
        }
        self->target_.end_route_lookup();
        self->is_root_lost_ = !route && route.error().code == ErrorCode::kLost;
        if (route) {
          self->update_route(route->configuration);
          self->route_.is_lost = route->is_lost;
          if (route->is_lost) {
            self->fail_all_calls(self->describe_outage());
          }
        } else if (route.error().code == ErrorCode::kNotFound) {
          self->fail_all_calls(
              {ErrorCode::kNotFound, fmt::format("volume \"{}\" was deleted", self->route_.name)});
        }
        const std::optional<Error> denial = self->find_denial();
        if (denial && ((!route && route.error().code == ErrorCode::kPermissionDenied) ||
                       std::ranges::all_of(self->route_.configuration.get_members(),
                                           std::bind_front(&Channel::is_denying, self.get())))) {
          self->fail_all_calls(*denial);
        }
      });
}

bool Channel::is_denying(const Member& member) const {
  return std::ranges::find(denying_nodes_, member.incarnation) != denying_nodes_.end();
}

std::optional<Error> Channel::find_denial() const {
  const auto members = route_.configuration.get_members();
  const auto member = std::ranges::find_if(members, std::bind_front(&Channel::is_denying, this));
  if (member == members.end() || clock_.has_member_answered()) {
    return std::nullopt;
  }
  return Error{ErrorCode::kPermissionDenied,
               fmt::format("the node at {} rejects the credential for volume \"{}\"; check the "
                           "secret or token in the configuration",
                           member->address, route_.name)};
}

void Channel::tick() {
  const auto self = shared_from_this();
  if (const Error* error = dispatcher_.get_runtime().find_credential_error()) {
    return fail_all_calls(*error);
  }
  const Duration now = dispatcher_.get_running_time();
  // The leader's answers wait behind that frame, and on a full link no other connection may open.
  if (target_.find_usable_target() != nullptr && sender_.is_receiving_large_frame()) {
    clock_.record_leader_answer(now, /*is_queue_moving=*/true);
  }
  if (now < scan_end_time_ ||
      clock_.is_past_deadline(*calls_.find_call(calls_.get_first_id()), now)) {
    fail_calls(find_denial().value_or(describe_outage()),
               [&](Call& call) { return clock_.check_timeout(call, now, !is_holding_calls_); });
    if (is_idle()) {
      return;
    }
  }
  duplicate_late_call();
  target_.check_probe_timer(now);
  reads_.check_timeouts(now);
  if (target_.start_route_lookup(now)) {
    look_up_route();
    // The members are each other's only proxies while the client has no other link.
    if (has_outage() && !clock_.has_member_answered()) {
      dispatcher_.connect_to_proxies(route_);
    }
  }
}

Duration Channel::get_stall_time() const {
  return is_idle() ? Duration::zero() : clock_.get_stall_time(dispatcher_.get_running_time());
}

bool Channel::has_outage() const { return get_stall_time() >= client_tuning::kMinOutageTime; }

Error Channel::describe_outage() const {
  return ramvol::describe_outage(
      route_, dispatcher_.get_links(),
      {.is_root_lost = is_root_lost_,
       .root_configuration = dispatcher_.get_locator().get_root_configuration(),
       .has_member_answered = clock_.has_member_answered()});
}

}  // namespace ramvol
