#include "link/flow_controller.h"

#include <algorithm>
#include <map>

#include "base/coverage.h"
#include "link/delay_window.h"
#include "wire/frame_type.h"

namespace ramvol {

FlowController::Peer* FlowController::find_peer(ConnectionId connection_id) const {
  const auto peer = peers_.find(connection_id);
  return peer != peers_.end() ? peer->second.get() : nullptr;
}

void FlowController::add_connection(ConnectionId connection_id, FlowOptions options,
                                    TenantId tenant_id) {
  const bool is_local = options.is_local != 0 || options.is_control != 0;
  Peer& peer =
      *(peers_[connection_id] = std::make_unique<Peer>(
            Peer{connection_id, is_local,
                 is_local ? tuning_.local_window_bytes : tuning_.connection_window.initial_bytes}));
  peer.is_remote_control = options.is_local == 0 && options.is_control != 0;
  if (!is_local) {
    peer.machine_ip = runtime_.get_peer_ip(connection_id);
    remote_peers_.push_back(&peer);
    peer.output.backlog.tenant_id = peer.input.backlog.tenant_id = tenant_id;
    output_budget_.add_share(peer.output);
    input_budget_.add_share(peer.input);
  }
  send_ping(connection_id);
}

void FlowController::remove_connection(ConnectionId connection_id) {
  if (const auto entry = peers_.extract(connection_id)) {
    Peer& peer = *entry.mapped();
    output_budget_.remove_share(peer.output);
    input_budget_.remove_share(peer.input);
    std::erase(remote_peers_, &peer);
    std::erase(active_peers_, &peer);
  }
}

void FlowController::activate_peer(Peer& peer) {
  if (!std::exchange(peer.is_active, true)) {
    active_peers_.push_back(&peer);
  }
}

// Makes the next poll correct their standing credits.
void FlowController::activate_remote_peers() {
  for (Peer* peer : remote_peers_) {
    activate_peer(*peer);
  }
}

void FlowController::send_flags(ConnectionId connection_id, std::uint16_t flags) {
  if (Peer* peer = find_peer(connection_id); peer != nullptr) {
    peer->due_flags |= flags;
    activate_peer(*peer);
    runtime_.request_poll();
  }
}

void FlowController::set_paused(ConnectionId connection_id, bool is_paused) {
  if (Peer* peer = find_peer(connection_id)) {
    peer->is_paused = is_paused;
    activate_peer(*peer);
  }
}

// Returns how many bytes may now be in flight.
std::uint64_t FlowController::get_send_window(const Peer& peer) const {
  // Further payloads would wait in TCP, which sends them whatever the budget is by then.
  if (peer.output.is_silent && peer.output.get_in_flight_bytes() > 0) {
    return 0;
  }
  std::uint64_t limit = peer.received_status.credit_limit;
  if (!peer.is_local) {
    limit = std::min(limit, output_budget_.get_credit_limit(peer.output, limit_.get_bytes()));
  }
  return std::min(limit - std::min(limit, peer.output.arrived_bytes), peer.window_bytes);
}

// A frame may exceed the window by half, which saves fast connections the copy of its chunks.
std::uint64_t FlowController::get_sendable_bytes(const Peer& peer) const {
  const std::uint64_t window_bytes = get_send_window(peer);
  const std::uint64_t in_flight_bytes = peer.output.get_in_flight_bytes();
  const std::uint64_t excess_bytes =
      window_bytes > 4 * tuning_.min_grant_bytes ? window_bytes / 2 : 0;
  return in_flight_bytes < window_bytes ? window_bytes + excess_bytes - in_flight_bytes : 0;
}

std::uint64_t FlowController::get_turn_window(const Peer& peer) const {
  return peer.is_local ? tuning_.local_turn_bytes : get_send_window(peer);
}

bool FlowController::can_start_frame(const Peer& peer) const {
  return peer.frames.empty() && get_sendable_bytes(peer) > 0 &&
         peer.output.get_in_flight_bytes() < get_turn_window(peer);
}

bool FlowController::acquire_turn(ConnectionId connection_id, Flow& flow,
                                  std::size_t payload_bytes) {
  Peer* peer = find_peer(connection_id);
  if (peer == nullptr || payload_bytes == 0) {
    return true;
  }
  if (peer->flows.acquire_turn(flow, payload_bytes, can_start_frame(*peer))) {
    peer->frames_class = flow.traffic_class;
    return true;
  }
  mark_rare_branch("link.payload_waits");
  activate_peer(*peer);
  return false;
}

void FlowController::send_frame(ConnectionId connection_id, FrameType type,
                                std::initializer_list<Bytes> body, std::span<const Bytes> payload) {
  Peer* peer = find_peer(connection_id);
  if (peer == nullptr || (payload.empty() && peer->frames.empty())) {
    return runtime_.send(connection_id, type, body, payload);
  }
  activate_peer(*peer);
  std::size_t payload_bytes = 0;
  for (const Bytes part : payload) {
    payload_bytes += part.size();
  }
  if (peer->frames.empty() && payload_bytes <= get_sendable_bytes(*peer)) {
    peer->output.sent_bytes += payload_bytes;
    return runtime_.send(connection_id, type, body, payload);
  }
  QueuedFrame& frame = peer->frames.emplace_back(QueuedFrame{type});
  const auto append_part = [&](Bytes part) {
    frame.content.insert(frame.content.end(), part.begin(), part.end());
  };
  std::ranges::for_each(body, append_part);
  frame.body_bytes = frame.content.size();
  frame.content.reserve(frame.body_bytes + payload_bytes);
  std::ranges::for_each(payload, append_part);
  peer->queued_bytes += frame.content.size();
}

void FlowController::mark_frames_overdue(ConnectionId connection_id) {
  if (Peer* peer = find_peer(connection_id); peer != nullptr && !peer->frames.empty()) {
    peer->frames_class = TrafficClass::kOverdue;
  }
}

// The chunks precede their frame, which has the end of the payload.
void FlowController::send_queued_frames(Peer& peer) {
  while (!peer.frames.empty()) {
    QueuedFrame& frame = peer.frames.front();
    const Bytes rest = Bytes(frame.content).subspan(frame.body_bytes + frame.sent_bytes);
    const Bytes part = rest.first(std::min<std::uint64_t>(rest.size(), get_sendable_bytes(peer)));
    peer.output.sent_bytes += part.size();
    if (part.size() < rest.size()) {
      if (!part.empty()) {
        mark_rare_branch("link.send_chunk");
        frame.sent_bytes += part.size();
        runtime_.send(peer.connection_id, FrameType::kPayloadChunk, {}, {&part, 1});
      }
      return;
    }
    runtime_.send(peer.connection_id, frame.type, {Bytes(frame.content).first(frame.body_bytes)},
                  {&part, 1});
    runtime_.flush();
    peer.queued_bytes -= frame.content.size();
    peer.frames.pop_front();
  }
}

std::optional<Frame> FlowController::receive_frame(ConnectionId connection_id, const Frame& frame) {
  Peer* peer = frame.type == FrameType::kFlowStatus || !frame.payload.empty()
                   ? find_peer(connection_id)
                   : nullptr;
  if (peer == nullptr) {
    return frame;
  }
  if (Bytes body = frame.body; frame.type == FrameType::kFlowStatus) {
    if (const auto status = consume_record<FlowStatus>(body)) {
      handle_status(*peer, *status);
    }
    return std::nullopt;
  }
  if (frame.type != FrameType::kPayloadChunk && peer->chunks.empty()) {
    return frame;
  }
  if (peer->chunks.size() + frame.payload.size() > kMaxFramePayloadBytes) {
    peer->chunks.clear();  // The frame then fails its validation.
  }
  peer->chunks.insert(peer->chunks.end(), frame.payload.begin(), frame.payload.end());
  if (frame.type == FrameType::kPayloadChunk) {
    return std::nullopt;
  }
  joined_payload_ = std::exchange(peer->chunks, {});
  return Frame{frame.type, frame.body, joined_payload_};
}

void FlowController::handle_status(Peer& peer, const FlowStatus& status) {
  activate_peer(peer);
  const std::uint64_t arrived_bytes =
      std::clamp(status.received_bytes, peer.output.arrived_bytes, peer.output.sent_bytes);
  const std::uint64_t sent_bytes = std::max(status.sent_bytes, peer.input.sent_bytes);
  const std::uint64_t moved_bytes =
      std::max(arrived_bytes - peer.output.arrived_bytes, sent_bytes - peer.input.sent_bytes);
  if (moved_bytes > 0 || status.backlog_class > peer.received_status.backlog_class) {
    peer.transfer_time = runtime_.get_time();
  }
  if (moved_bytes > 0 && !peer.is_local) {
    peer.recent_bytes += moved_bytes;
    remote_transfer_time_ = peer.transfer_time;
  }
  limit_.record_arrival(peer.is_local ? 0 : std::min(moved_bytes, tuning_.max_budget_bytes));
  if (!peer.is_local) {
    totals_.output_bytes += arrived_bytes - peer.output.arrived_bytes;
    totals_.input_bytes += sent_bytes - peer.input.sent_bytes;
  }
  peer.output.arrived_bytes = arrived_bytes;
  peer.input.arrived_bytes = peer.input.sent_bytes = sent_bytes;
  peer.received_status = status;
  peer.received_status.backlog_class = std::min(status.backlog_class, TrafficClass::kOverdue);
  peer.due_flags |= (status.flags & FlowStatus::kIsPing) != 0 ? FlowStatus::kIsPong : 0;
  if ((status.flags & FlowStatus::kIsPong) != 0 && peer.ping_time != kNever) {
    handle_pong(peer);
  }
}

void FlowController::handle_pong(Peer& peer) {
  const Time now = runtime_.get_time();
  const Time ping_time = std::exchange(peer.ping_time, kNever);
  peer.round_trip_time = now - ping_time;
  peer.pong_time = now;
  peer.min_round_trip_time = std::min(peer.min_round_trip_time, peer.round_trip_time);
  if (!peer.is_local || peer.is_remote_control) {
    if (ping_time >= answered_ping_time_) {
      answered_ping_time_ = ping_time;
      link_round_trip_time_ = peer.round_trip_time;
    }
    const bool is_prompt = limit_.shows_no_queue(peer.round_trip_time);
    totals_.prompt_pong_count += is_prompt ? 1 : 0;
    totals_.queued_pong_count +=
        !is_prompt && peer.round_trip_time < tuning_.silence_timeout ? 1 : 0;
  }
  if (peer.is_local) {
    return;
  }
  if (peer.ping_in_flight_bytes > 0) {
    peer.window_bytes =
        adapt_window(tuning_.connection_window, peer.window_bytes, peer.ping_in_flight_bytes,
                     peer.round_trip_time - peer.min_round_trip_time + 1ns);
  }
  const std::uint64_t previous_bytes = limit_.get_bytes();
  limit_.record_round_trip(peer.round_trip_time, now);
  if (limit_.get_bytes() >= 2 * previous_bytes || 2 * limit_.get_bytes() <= previous_bytes) {
    activate_remote_peers();
  }
}

// A status costs a packet, so it is sent only if the other end waits for it, or soon would.
void FlowController::send_status(Peer& peer, Time now) {
  const FlowStatus& previous = peer.sent_status;
  const std::uint64_t received_bytes = peer.input.arrived_bytes;
  std::uint64_t credit_limit = peer.is_local
                                   ? received_bytes + tuning_.local_window_bytes
                                   : input_budget_.get_credit_limit(peer.input, limit_.get_bytes());
  credit_limit = peer.is_paused ? std::min(credit_limit, previous.credit_limit) : credit_limit;
  const std::uint64_t unannounced_bytes = peer.output.sent_bytes - previous.sent_bytes;
  const bool has_output_news =
      peer.backlog_class != previous.backlog_class ||
      unannounced_bytes >
          (peer.backlog_class != TrafficClass::kNone ? 0 : get_turn_window(peer) / 2);
  const std::uint64_t unused_bytes =
      previous.credit_limit - std::min(previous.credit_limit, received_bytes);
  const bool has_input_news = received_bytes != previous.received_bytes ||
                              credit_limit + tuning_.min_grant_bytes < previous.credit_limit ||
                              (credit_limit > previous.credit_limit &&
                               peer.received_status.backlog_class != TrafficClass::kNone) ||
                              credit_limit - std::min(credit_limit, received_bytes) >
                                  4 * unused_bytes + tuning_.min_grant_bytes;
  std::uint16_t flags = std::exchange(peer.due_flags, 0);
  if (has_output_news || (has_input_news && !peer.is_local)) {
    flags |= FlowStatus::kIsPing;
  }
  if (peer.ping_time != kNever) {
    flags &= ~FlowStatus::kIsPing;
  } else if ((flags & FlowStatus::kIsPing) != 0) {
    peer.ping_time = now;
    peer.ping_in_flight_bytes = peer.output.get_in_flight_bytes();
  }
  if (flags != 0 || has_output_news || has_input_news) {
    flags |= is_saturated_ ? FlowStatus::kIsSaturated : 0;
    peer.sent_status = {peer.output.sent_bytes, received_bytes, credit_limit, peer.backlog_class,
                        flags};
    runtime_.send(peer.connection_id, FrameType::kFlowStatus, {get_record_bytes(peer.sent_status)},
                  {});
  }
}

// A queue keeps the order of packets, however long it is. A ping behind a payload needs several of
// its round trips. With few peers, pings are too rare to show the order.
bool FlowController::has_loss_evidence(const Peer& peer) const {
  constexpr int kRoundTripsPerPayload = 4;
  const Duration margin = tuning_.target_delay + kRoundTripsPerPayload * get_excess_delay();
  return std::ssize(remote_peers_) < tuning_.min_attribution_peer_count ||
         peer.ping_time + margin < answered_ping_time_ ||
         runtime_.is_retransmitting(peer.connection_id);
}

bool FlowController::attribute_loss(const Peer& peer, Time now) {
  const auto other_count = std::ranges::count_if(
      remote_peers_, [&](const Peer* other) { return other->machine_ip != peer.machine_ip; });
  return loss_attribution_.record_loss(peer.machine_ip, now) ||
         other_count < tuning_.min_attribution_peer_count;
}

void FlowController::record_dropped_payload(ConnectionId connection_id) {
  const Time now = runtime_.get_time();
  if (const Peer* peer = find_peer(connection_id); peer != nullptr && !peer->is_local &&
                                                   !is_peer_saturated(connection_id) &&
                                                   attribute_loss(*peer, now)) {
    limit_.record_dropped_payload(now);
  }
}

// A full buffer drops packets in proportion to their number. So with few peers, a loss is that of
// another path if a different connection has carried more since the previous loss.
bool FlowController::has_busier_peer(const Peer& peer) const {
  return std::ssize(remote_peers_) < tuning_.min_attribution_peer_count &&
         std::ranges::any_of(
             remote_peers_,
             [&](const Peer* other) {
               return other->recent_bytes > peer.recent_bytes && !other->input.is_silent;
             });
}

void FlowController::record_lost_ping(const Peer& peer, Time now) {
  if (!has_busier_peer(peer) && has_loss_evidence(peer) && attribute_loss(peer, now)) {
    limit_.record_lost_ping(remote_peers_.size(), now);
  } else {
    limit_.record_unattributed_loss(now);
  }
  for (Peer* other : remote_peers_) {
    other->recent_bytes = 0;
  }
}

void FlowController::check_ping(Peer& peer, Time now) {
  const Duration ping_age = now - std::min(peer.ping_time, now);
  // A longer round trip has spanned an outage, and does not predict the next one.
  const Duration round_trip_time = std::min(peer.round_trip_time, 2 * tuning_.max_base_delay);
  const bool is_silent = ping_age > round_trip_time + tuning_.silence_timeout;
  // A peer's own full link explains the loss. Otherwise it would spread to every busy machine.
  // One that has never answered could not report that.
  if (is_silent && !peer.input.is_silent && peer.pong_time != Time{} &&
      (peer.received_status.flags & FlowStatus::kIsSaturated) == 0) {
    record_lost_ping(peer, now);
  }
  peer.input.is_silent = peer.output.is_silent = is_silent;
  if (ping_age > limit_.get_target() && !is_silent) {
    limit_.record_late_ping(now);
  }
}

// Only an unanswered ping frees the grant of a silent peer, and its last one may have been
// answered.
void FlowController::ping_idle_grant_holders(Time now) {
  for (Budget::Share Peer::* share : {&Peer::output, &Peer::input}) {
    const auto awaits_grant = [&](const Peer* peer) { return (peer->*share).awaits_grant(); };
    if (std::ranges::none_of(active_peers_, awaits_grant)) {
      continue;
    }
    for (const Peer* peer : remote_peers_) {
      if (peer->ping_time == kNever && peer->pong_time < grant_check_time_ &&
          (peer->*share).get_used_bytes() > 0) {
        send_ping(peer->connection_id);
      }
    }
  }
  grant_check_time_ = now;
}

// Pings the peer that was recently fastest, and a random one.
void FlowController::start_survey(Time now) {
  if (limit_.is_congested(now)) {
    activate_remote_peers();
  }
  const auto get_rank = [&](const Peer* peer) {
    return std::pair(peer->ping_time != kNever,
                     peer->round_trip_time + (now - peer->pong_time) / 64);
  };
  send_ping(std::ranges::min(remote_peers_, {}, get_rank)->connection_id);
  send_ping(remote_peers_[runtime_.generate_random() % remote_peers_.size()]->connection_id);
}

Time FlowController::poll(Time now) {
  is_congested_ = limit_.is_congested(now);
  is_saturated_ = limit_.is_saturated(now);
  is_lossy_ = limit_.is_lossy(now);
  lossy_time_ = is_lossy_ ? now : lossy_time_;
  was_lossy_ = now - tuning_.loss_memory < lossy_time_;
  if (active_peers_.empty()) {
    return kNever;
  }
  if (std::chrono::abs(now - grant_check_time_) > tuning_.silence_timeout) {
    ping_idle_grant_holders(now);
  }
  for (Peer* peer : active_peers_) {
    const TrafficClass waiting_class = peer->flows.finish_poll();
    peer->backlog_class =
        peer->frames.empty() ? waiting_class : std::max(waiting_class, peer->frames_class);
    if (peer->is_local) {
      continue;
    }
    check_ping(*peer, now);
    const std::uint64_t usable_limit = std::min(peer->received_status.credit_limit,
                                                peer->output.arrived_bytes + peer->window_bytes);
    const TrafficClass output_class =
        peer->output.sent_bytes < usable_limit ? peer->backlog_class : TrafficClass::kNone;
    const TrafficClass input_class =
        peer->is_paused ? TrafficClass::kNone : peer->received_status.backlog_class;
    output_budget_.set_backlog(peer->output, output_class);
    input_budget_.set_backlog(peer->input, input_class);
  }
  // A link that is bounded by its packet rate would otherwise be filled by the pings themselves.
  if (now - get_excess_delay() >= survey_time_ && limit_.take_survey_request() &&
      !remote_peers_.empty()) {
    survey_time_ = now;
    start_survey(now);
  }
  Time next_time = std::min(output_budget_.grant_bytes(limit_.get_bytes(), now),
                            input_budget_.grant_bytes(limit_.get_bytes(), now));
  std::erase_if(active_peers_, [&](Peer* peer) {
    const bool had_frames = !peer->frames.empty();
    send_queued_frames(*peer);
    send_status(*peer, now);
    if (peer->backlog_class != TrafficClass::kNone && peer->frames.empty() &&
        (had_frames || can_start_frame(*peer))) {
      runtime_.request_poll();
    }
    const bool is_pinging = peer->ping_time != kNever && !peer->input.is_silent;
    next_time = is_pinging && !peer->is_local ? std::min(next_time, now + tuning_.target_delay / 2)
                                              : next_time;
    peer->is_active = peer->backlog_class != TrafficClass::kNone || is_pinging ||
                      peer->input.backlog.traffic_class != TrafficClass::kNone;
    return !peer->is_active;
  });
  return next_time;
}

bool FlowController::is_peer_saturated(ConnectionId connection_id) const {
  const Peer* peer = find_peer(connection_id);
  return peer != nullptr && (peer->received_status.flags & FlowStatus::kIsSaturated) != 0;
}

bool FlowController::has_queue(ConnectionId connection_id) const {
  const Peer* peer = find_peer(connection_id);
  return peer != nullptr && peer->round_trip_time > limit_.get_target();
}

bool FlowController::is_stalled(ConnectionId connection_id) const {
  const Peer* peer = find_peer(connection_id);
  return peer != nullptr && peer->ping_time != kNever &&
         runtime_.get_time() - peer->ping_time > 4 * limit_.get_target();
}

Duration FlowController::get_excess_delay() const {
  const Time pong_time = answered_ping_time_ + link_round_trip_time_;
  if (runtime_.get_time() - tuning_.loss_memory >= pong_time) {
    return {};
  }
  return std::max(link_round_trip_time_ - limit_.get_target() - tuning_.target_delay, Duration{});
}

bool FlowController::has_queued_frames(ConnectionId connection_id) const {
  const Peer* peer = find_peer(connection_id);
  return peer != nullptr && !peer->frames.empty();
}

bool FlowController::is_backlog_moving(ConnectionId connection_id, Duration max_age) const {
  const Peer* peer = find_peer(connection_id);
  if (peer == nullptr ||
      (std::max(peer->backlog_class, peer->received_status.backlog_class) == TrafficClass::kNone &&
       peer->chunks.empty())) {
    return false;
  }
  // Connections take turns in the budgets, so the transfers of others bring this one's turn closer.
  const bool awaits_turn = peer->output.awaits_grant() || peer->input.awaits_grant();
  const Time transfer_time =
      awaits_turn ? std::max(peer->transfer_time, remote_transfer_time_) : peer->transfer_time;
  return runtime_.get_time() - transfer_time < std::min(max_age, tuning_.max_turn_interval);
}

Duration FlowController::measure_queueing_delay(
    std::span<const ConnectionId> connection_ids) const {
  const Time now = runtime_.get_time();
  std::map<IpAddress, std::optional<Duration>> machine_delays;
  for (const ConnectionId connection_id : connection_ids) {
    const Peer* peer = find_peer(connection_id);
    if (peer == nullptr || peer->is_local) {
      continue;
    }
    std::optional<Duration>& delay = machine_delays[peer->machine_ip];
    if (peer->pong_time != Time{} && now - peer->pong_time < 1s) {
      const Duration ping_age = now - std::min(peer->ping_time, now);
      const Duration round_trip_time = std::max(peer->round_trip_time, ping_age);
      delay = std::max(delay, std::optional(round_trip_time - peer->min_round_trip_time));
    }
  }
  std::vector<Duration> delays;
  for (const auto& [machine_ip, delay] : machine_delays) {
    if (delay) {
      delays.push_back(*delay);
    }
  }
  std::ranges::sort(delays);
  const Duration median = delays.size() < 2 ? Duration::zero() : delays[(delays.size() - 1) / 2];
  // Most pings pass a link that drops packets, but most transfers wait for a retransmission.
  return is_saturated_ && machine_delays.size() >= 2 ? std::max(median, tuning_.silence_timeout)
                                                     : median;
}

FlowController::State FlowController::get_state(ConnectionId connection_id) const {
  const Peer* peer = find_peer(connection_id);
  if (peer == nullptr) {
    return {};
  }
  const Time now = runtime_.get_time();
  return {.ping_age = now - std::min(peer->ping_time, now),
          .round_trip_time = peer->round_trip_time,
          .queued_bytes = peer->queued_bytes + runtime_.get_queued_bytes(connection_id),
          .in_flight_bytes = peer->output.get_in_flight_bytes(),
          .is_local = peer->is_local && !peer->is_remote_control};
}

}  // namespace ramvol
