#include "link/link_table.h"

#include <algorithm>
#include <bit>

#include "base/coverage.h"
#include "base/tuning.h"

namespace ramvol {
namespace {

// How long an attempt waits for a daemon whose kernel has accepted it: 8 s. If a slow CPU needs
// longer for all handshakes than each may take, none ever completes.
constexpr int kMaxAcceptScans = 4 * link_tuning::kMaxSilentScans;
// How much later the probes start if the daemon seems stalled: 3 s. A middlebox that acknowledges
// bytes and then drops them looks the same, so the probes must still precede a call's timeout.
constexpr int kMaxStalledScans = 12;
constexpr int kMaxIdleTimeoutDoublings = 6;

}  // namespace

LinkTable::~LinkTable() {
  for (const auto& [node, link] : links_) {
    runtime_.close(link.connection_id);
    runtime_.close(link.control_id);
  }
}

LinkTable::Link* LinkTable::find_link(Incarnation node) const {
  const auto link = node_links_.find(node);
  return link != node_links_.end() ? link->second : nullptr;
}

LinkTable::Link& LinkTable::find_or_add_link(Incarnation node) {
  Link*& link = node_links_[node];
  if (link == nullptr) {
    link = &(links_[node] = {.node = node, .needs_control = !is_client()});
  }
  return *link;
}

void LinkTable::erase_unused_link(Link& link) {
  if (link.idle_scan_count > link_tuning::kMaxIdleScans &&  // The listener may have used it again.
      std::ranges::none_of(connection_links_, [&](auto entry) { return entry.second == &link; })) {
    const Incarnation node = link.node;
    node_links_.erase(node);
    links_.erase(node);
  }
}

ConnectionId LinkTable::acquire_connection(const Member& member) {
  Link& link = find_or_add_link(member.incarnation);
  if (member.address.port != 0) {
    link.path.node_address = member.address;
  }
  link.idle_scan_count = 0;
  link.is_awaiting_frame = link.was_used = true;
  if (scan_time_ == kNever) {
    scan_time_ = runtime_.get_time() + link_tuning::kScanInterval;
    runtime_.request_poll();
  }
  if (should_connect(link) && link.connect_time < connect_time_) {
    connect_time_ = link.connect_time;
    runtime_.request_poll();
  }
  return link.is_open ? link.connection_id : kNoConnection;
}

bool LinkTable::is_late(const Link& link) const {
  return flow_.is_lossy() || flow_.is_stalled(link.connection_id);
}

ConnectionId LinkTable::find_bypass_connection(Incarnation node) {
  Link* link = find_link(node);
  if (link == nullptr || link->control_id == kNoConnection || !is_late(*link)) {
    return kNoConnection;
  }
  // A copy cannot pass a queue that delays both connections, and would make it longer.
  const FlowController::State state = flow_.get_state(link->connection_id);
  const Duration queue_time =
      std::min(state.round_trip_time, flow_.get_state(link->control_id).round_trip_time);
  if (!flow_.is_lossy() && state.ping_age < 2 * queue_time) {
    return kNoConnection;
  }
  mark_rare_branch("link.use_control_connection");
  link->has_used_control = true;
  return link->control_id;
}

void LinkTable::request_control_connection(Incarnation node) {
  if (Link* link = find_link(node)) {
    link->needs_control = true;
  }
}

ConnectionId LinkTable::acquire_control_connection(Incarnation node) {
  Link* link = find_link(node);
  if (link == nullptr) {
    return kNoConnection;
  }
  link->needs_control = true;
  if (std::exchange(link->control_time, Time::min()) != Time::min() &&
      link->control_id == kNoConnection) {
    start_control_connection(*link);
  }
  link->has_used_control = true;
  return link->control_id;
}

bool LinkTable::is_ordered(Incarnation node) const {
  const Link* link = find_link(node);
  return link != nullptr && !is_late(*link) && !flow_.has_queued_frames(link->connection_id);
}

ConnectionId LinkTable::find_connection(Incarnation node) const {
  const Link* link = find_link(node);
  return link != nullptr && link->is_open ? link->connection_id : kNoConnection;
}

ConnectionId LinkTable::keep_connection(Incarnation node) {
  if (Link* link = find_link(node)) {
    link->idle_scan_count = 0;
  }
  return find_connection(node);
}

void LinkTable::release_connection(Incarnation node) {
  if (Link* link = find_link(node)) {
    close_idle_link(*link);
  }
}

bool LinkTable::is_transferring(Incarnation node) const {
  const Link* link = find_link(node);
  return link != nullptr && link->is_awaiting_frame && link->transfer_scan_count > 0;
}

// Only a whole frame resets awaiting_scan_count, and any progress resets silent_scan_count.
bool LinkTable::has_partial_frame(const Link& link) const {
  return link.is_open &&
         link.awaiting_scan_count - link.silent_scan_count >= link_tuning::kPingScans &&
         flow_.get_state(link.connection_id).in_flight_bytes == 0;
}

bool LinkTable::is_receiving_large_frame(Incarnation node) const {
  const Link* link = find_link(node);
  return link != nullptr && link->transfer_scan_count > 0 && has_partial_frame(*link);
}

bool LinkTable::is_backlog_moving(Incarnation node, Duration max_age) const {
  const Link* link = find_link(node);
  return link != nullptr && link->is_open &&
         ((link->awaiting_scan_count > 1 &&
           link->transfer_scan_count == link_tuning::kMaxSilentScans) ||
          link->is_output_moving || flow_.is_backlog_moving(link->connection_id, max_age));
}

bool LinkTable::is_gone(Incarnation node) const {
  const Link* link = find_link(node);
  return link != nullptr && link->is_gone;
}

bool LinkTable::is_refused(Incarnation node) const {
  const Link* link = find_link(node);
  return link != nullptr && link->is_refused;
}

bool LinkTable::has_failed(Incarnation node) const {
  const Link* link = find_link(node);
  return link != nullptr && link->backoff.has_failure();
}

Duration LinkTable::measure_queueing_delay() const {
  std::vector<ConnectionId> connection_ids;
  connection_ids.reserve(links_.size());
  for (const auto& [node, link] : links_) {
    connection_ids.push_back(link.connection_id);
  }
  return flow_.measure_queueing_delay(connection_ids);
}

bool LinkTable::should_connect(const Link& link) {
  return link.connection_id == kNoConnection && !link.is_gone && link.path.node_address.port != 0 &&
         link.idle_scan_count <= link_tuning::kMaxReconnectScans;
}

FlowOptions LinkTable::get_flow_options(const Link& link, bool is_control) const {
  return {runtime_.is_local_address(link.path.node_address), is_control};
}

ConnectionId LinkTable::start_connection(Link& link, bool is_control) {
  const Hello hello{.role = is_control ? *control_role_ : own_hello_.role,
                    .sender = own_hello_.sender,
                    .receiver = link.node};
  const FlowOptions options = get_flow_options(link, is_control);
  const ConnectionId connection_id = connect_path(
      runtime_, link.path, {get_record_bytes(hello), get_record_bytes(options)}, *this);
  connection_links_[connection_id] = &link;
  return connection_id;
}

void LinkTable::close_connection(ConnectionId& connection_id) {
  runtime_.close(connection_id);
  flow_.remove_connection(connection_id);
  connection_links_.erase(std::exchange(connection_id, kNoConnection));
}

void LinkTable::connect_link(Link& link) {
  link.connection_id = start_connection(link, /*is_control=*/false);
  link.is_inbound = false;
  link.is_awaiting_frame = true;
  link.silent_scan_count = 0;
}

void LinkTable::open_link(Link& link) {
  link.is_open = true;
  link.is_refused = false;
  link.min_round_trip_time.reset();
  link.silent_scan_count = link.outage_scan_count = 0;
  link.backoff.reset_delay();
  link.control_time = runtime_.get_time() + link_tuning::kControlDelay;
  listener_.handle_link_event(link.node, LinkEvent::kOpened);
}

// The first attempt after an open connection is immediate: the anchor accepts it at once.
void LinkTable::close_link(Link& link) {
  close_connection(link.connection_id);
  close_connection(link.control_id);
  link.has_control_answer = link.is_daemon_stalled = false;
  link.transfer_scan_count = 0;  // Only the scans of a connected link lower it.
  if (!link.is_open) {
    link.path.proxy_address.reset();
  }
  Duration delay = link.backoff.take_delay();
  if (is_client() && delay > Duration::zero()) {  // One failure affects all clients at once.
    delay = delay / 2 + Duration(runtime_.generate_random() % delay.count());
  }
  link.connect_time = runtime_.get_time() + delay;
  connect_time_ = std::min(connect_time_, link.connect_time);
  if (std::exchange(link.is_open, false)) {
    listener_.handle_link_event(link.node, LinkEvent::kClosed);
  }
}

// This is no failure, so the next call goes to the same node, without probes of the others.
void LinkTable::close_idle_link(Link& link) {
  link.idle_scan_count = std::max(link.idle_scan_count, link_tuning::kMaxReconnectScans + 1);
  close_link(link);
  link.backoff.reset_delay();
}

void LinkTable::check_idle_timeout(Link& link, Time now) {
  if (std::exchange(link.was_used, false)) {
    link.use_time = now;
  }
  if (!idle_timeout_ || !link.is_open || link.is_awaiting_frame ||
      runtime_.is_local_address(link.path.node_address)) {
    return;
  }
  const Time end_time = link.use_time + *idle_timeout_ * (1 << link.idle_close_count);
  if (now < end_time) {
    idle_scan_time_ = std::min(idle_scan_time_, end_time);
    return;
  }
  mark_rare_branch("link.close_idle");
  link.idle_close_count = std::min(link.idle_close_count + 1, kMaxIdleTimeoutDoublings);
  close_idle_link(link);
}

void LinkTable::report_refusal(Link& link) {
  if (!std::exchange(link.is_refused, true)) {
    listener_.handle_link_event(link.node, LinkEvent::kRefused);
  }
}

// When both nodes connect at once, both keep the connection that the lower incarnation opened.
// A side that has just moved to a proxy also keeps its own. The other side reconnects directly,
// which succeeds if the path drops only large packets.
// A node that holds two members of one group connects to itself, and keeps its outbound end.
void LinkTable::adopt_connection(ConnectionId connection_id, Incarnation node) {
  Link& link = find_or_add_link(node);
  connection_links_[connection_id] = &link;
  const bool has_new_proxy =
      link.path.proxy_address && runtime_.get_time() - link_tuning::kScanInterval < link.path_time;
  if (link.connection_id != kNoConnection && !link.is_inbound &&
      (own_hello_.sender <= node || has_new_proxy) &&
      link.outage_scan_count < link_tuning::kOutageScans) {
    return;
  }
  close_connection(link.connection_id);
  close_connection(link.control_id);
  link.connection_id = connection_id;
  link.is_inbound = true;
  link.is_gone = false;
  open_link(link);
}

void LinkTable::adopt_control_connection(ConnectionId connection_id, Incarnation node) {
  Link& link = find_or_add_link(node);
  close_connection(link.control_id);
  link.control_id = connection_id;
  connection_links_[connection_id] = &link;
}

void LinkTable::handle_frame(ConnectionId connection_id, const Frame& frame) {
  const auto found_link = connection_links_.find(connection_id);
  if (found_link == connection_links_.end()) {
    return;
  }
  Link& link = *found_link->second;
  if (link.connection_id != connection_id && link.control_id != connection_id &&
      link.outage_scan_count >= link_tuning::kOutageScans) {
    adopt_connection(connection_id, link.node);  // The node has found a path that works.
  }
  const std::optional<Frame> whole_frame = flow_.receive_frame(connection_id, frame);
  if (Bytes body = frame.body; frame.type == FrameType::kFlowStatus &&
                               (consume_record<FlowStatus>(body).value_or(FlowStatus{}).flags &
                                FlowStatus::kHasLossyPeer) != 0) {
    loss_warning_time_ = runtime_.get_time();
  }
  link.has_control_answer |=
      link.control_id == connection_id && link.awaiting_scan_count >= link_tuning::kPingScans;
  // After a cut in one direction, the node's statuses still arrive, but without a pong.
  if (link.connection_id == connection_id &&
      (frame.type != FrameType::kFlowStatus || !flow_.is_stalled(connection_id))) {
    link.is_awaiting_frame = link.has_control_answer = link.is_daemon_stalled = false;
    link.silent_scan_count = link.awaiting_scan_count = 0;
    if (!link.is_open) {
      handle_hello(link, frame);
      return;
    }
    link.outage_scan_count = 0;
  }
  link.was_used |= frame.type != FrameType::kFlowStatus && frame.type != FrameType::kHello;
  if (whole_frame) {
    listener_.handle_link_frame(link.node, *whole_frame);
  }
}

void LinkTable::handle_hello(Link& link, const Frame& frame) {
  Bytes body = frame.body;
  const auto hello = consume_record<Hello>(body);
  if (frame.type != FrameType::kHello || !hello) {
    return;
  }
  // A daemon of release 0.1.0 answers without FlowOptions, and is treated like another node.
  if (hello->sender == link.node && consume_record<FlowOptions>(body)) {
    flow_.add_connection(link.connection_id, get_flow_options(link, /*is_control=*/false));
    open_link(link);
    return;
  }
  link.is_gone = !link.path.proxy_address;  // The proxy may have answered in the node's place.
  close_link(link);
  if (link.is_gone) {
    report_refusal(link);
  }
}

void LinkTable::handle_close(ConnectionId connection_id, CloseReason reason) {
  const auto entry = connection_links_.extract(connection_id);
  if (!entry) {
    return;
  }
  Link& link = *entry.mapped();
  if (link.control_id == connection_id) {
    close_connection(link.control_id);
  }
  if (link.connection_id != connection_id) {
    return;
  }
  const bool is_direct = !link.path.proxy_address;
  if (is_client() && link.is_open && !link.is_awaiting_frame) {
    close_idle_link(link);
  } else {
    close_link(link);
  }
  if (reason == CloseReason::kRefused && is_direct) {
    report_refusal(link);
  } else if (reason == CloseReason::kUnauthenticated && is_direct) {
    listener_.handle_link_event(link.node, LinkEvent::kDenied);
  }
}

// Returns whether the node's kernel has taken the connection and all its bytes, but the daemon has
// yet to answer. The path then works, and another attempt would only queue behind this one.
bool LinkTable::is_awaiting_accept(const Link& link) const {
  return !link.is_open && !link.path.proxy_address && is_acknowledged(link.connection_id);
}

bool LinkTable::is_acknowledged(ConnectionId connection_id) const {
  return !runtime_.is_connecting(connection_id) && !runtime_.is_retransmitting(connection_id);
}

bool LinkTable::may_carry_payload(const Link& link) const {
  return link.needs_control || !control_role_;
}

bool LinkTable::detect_stalled_daemon(const Link& link) const {
  const Address& address = link.path.node_address;
  const bool is_direct = link.is_inbound ? runtime_.get_peer_ip(link.connection_id) == address.ip
                                         : !link.path.proxy_address;
  if (!is_direct || !is_acknowledged(link.connection_id)) {
    return false;
  }
  // A path that drops the node's large packets acknowledges too, but passes the control connection.
  return !link.is_open || !may_carry_payload(link) || runtime_.is_local_address(address) ||
         (link.control_id != kNoConnection && !link.has_control_answer &&
          is_acknowledged(link.control_id));
}

// Returns whether the link has awaited a frame for too long, without moving any part of one.
bool LinkTable::check_silence(Link& link) {
  link.transfer_scan_count = std::max(link.transfer_scan_count - 1, 0);
  // The other end acknowledges only whole frames, and a large one can take seconds. A path that
  // drops large packets can still deliver input, which the runtime counts as progress.
  const bool has_late_output = flow_.is_stalled(link.connection_id) &&
                               flow_.get_state(link.connection_id).in_flight_bytes > 0;
  const bool has_progress = (link.is_awaiting_frame || has_late_output) &&
                            runtime_.check_transfer_progress(link.connection_id);
  const bool has_lost_output = has_late_output && runtime_.is_retransmitting(link.connection_id);
  link.is_output_moving = has_late_output && has_progress && !has_lost_output;
  // No retransmission shows the loss of an incoming payload.
  const bool has_lost_input =
      !has_late_output && link.has_control_answer && flow_.is_stalled(link.connection_id);
  if (is_client() &&
      (has_lost_input || (has_lost_output && (has_progress || link.has_control_answer)))) {
    flow_.record_dropped_payload(link.connection_id);
  }
  if (!link.is_awaiting_frame) {
    return false;
  }
  if (++link.awaiting_scan_count % link_tuning::kPingScans == 0) {
    flow_.send_ping(link.connection_id);
    if (!has_progress) {
      flow_.send_ping(link.control_id);
    }
  }
  if (has_progress) {
    link.has_control_answer = false;
    link.transfer_scan_count = link_tuning::kMaxSilentScans;
    link.silent_scan_count = link.outage_scan_count = 0;
  }
  // On a lossy link, a new connection would need more packets than the retransmission does.
  const bool is_saturated = flow_.is_saturated() || flow_.is_peer_saturated(link.connection_id);
  link.is_daemon_stalled =
      ++link.silent_scan_count > link_tuning::kPingScans && detect_stalled_daemon(link);
  if (link.silent_scan_count <=
      (is_saturated || link.is_daemon_stalled || (is_client() && has_partial_frame(link)) ? 2 : 1) *
          link_tuning::kMaxSilentScans) {
    return false;
  }
  // A saturated link may have dropped the answer, whose retransmissions this side cannot see.
  return is_saturated || link.silent_scan_count > kMaxAcceptScans || !is_awaiting_accept(link);
}

// A client on the node's machine needs none: its data connection has no queue that it could pass.
void LinkTable::start_control_connection(Link& link) {
  if (control_role_ && link.needs_control && link.is_open && !link.is_inbound &&
      runtime_.get_time() >= link.control_time &&
      (!is_client() || !runtime_.is_local_address(link.path.node_address))) {
    link.control_id = start_connection(link, /*is_control=*/true);
    flow_.add_connection(link.control_id, get_flow_options(link, /*is_control=*/true));
  }
}

void LinkTable::scan_control_connection(Link& link) {
  if (link.control_id == kNoConnection) {
    start_control_connection(link);
  } else if (std::exchange(link.has_used_control, false)) {
    if (!link.is_daemon_stalled && flow_.get_state(link.control_id).ping_age >
                                       link_tuning::kMaxSilentScans * link_tuning::kScanInterval) {
      close_connection(link.control_id);
    }
    flow_.send_ping(link.control_id);
  }
}

bool LinkTable::probe_packet_loss(Incarnation node) {
  Link* link = find_link(node);
  if (link == nullptr || link->path.node_address.port == 0) {
    return false;
  }
  std::optional<Duration>& min_time = link->min_round_trip_time;
  for (const ConnectionId connection_id : {link->connection_id, link->control_id}) {
    if (const Duration time = flow_.get_state(connection_id).round_trip_time;
        time > Duration::zero()) {
      min_time = std::min(min_time.value_or(time), time);
    }
  }
  return min_time && loss_prober_.check_path(node, link->path,
                                             link_tuning::kRetransmissionTime +
                                                 link_tuning::kRoundTripsPerProbe * *min_time);
}

void LinkTable::forward_loss_warning(Incarnation node) {
  loss_warning_time_ = runtime_.get_time();
  if (loss_warning_time_ - flow_.get_tuning().loss_memory / 2 < loss_forward_time_) {
    return;
  }
  loss_forward_time_ = loss_warning_time_;
  for (const auto& [other_node, link] : links_) {
    if (other_node != node && link.is_open) {
      flow_.send_flags(link.connection_id, FlowStatus::kHasLossyPeer);
    }
  }
}

bool LinkTable::has_loss_warning() const {
  return runtime_.get_time() - flow_.get_tuning().loss_memory < loss_warning_time_;
}

std::optional<Address> LinkTable::find_proxy_address(Incarnation node) const {
  const Link* link = find_link(node);
  return link != nullptr ? link->path.proxy_address : std::nullopt;
}

void LinkTable::suggest_proxy(Incarnation node, const Address& address) {
  Link* link = find_link(node);
  if (link == nullptr || std::ranges::count(link->suggested_proxies, address) > 0 ||
      !has_other_path(*link, address)) {
    return;
  }
  if (link->suggested_proxies.size() == link_tuning::kProbedProxyCount) {
    link->suggested_proxies.erase(link->suggested_proxies.begin());
  }
  link->suggested_proxies.push_back(address);
}

// A node on this machine or on that of the link's node has the same path.
bool LinkTable::has_other_path(const Link& link, const Address& proxy_address) const {
  return proxy_address.port != 0 && proxy_address.ip != link.path.node_address.ip &&
         !runtime_.is_local_address(proxy_address);
}

// If this machine's own link has stalled, that holds for every node.
bool LinkTable::is_silent_address(const Address& address) const {
  return std::ranges::any_of(links_, [&](const auto& entry) {
    const Link& link = entry.second;
    return link.path.node_address == address && link.is_awaiting_frame &&
           link.idle_scan_count <= link_tuning::kMaxSilentScans &&
           link.outage_scan_count >= link_tuning::kPingScans;
  });
}

// Every other round starts with the suggested proxies.
std::vector<Address> LinkTable::select_proxies(const Link& link) const {
  std::vector<Address> addresses;
  for (const auto& [node, other] : links_) {
    const Address& address = other.path.node_address;
    if (other.is_open && other.outage_scan_count < link_tuning::kOutageScans &&
        !other.is_daemon_stalled && !other.path.proxy_address && has_other_path(link, address)) {
      addresses.push_back(address);
      std::swap(addresses.back(), addresses[runtime_.generate_random() % addresses.size()]);
    }
  }

  if (addresses.empty() || link.outage_scan_count / link_tuning::kMaxSilentScans % 2 == 0) {
    for (const Address& address : link.suggested_proxies) {
      if (!is_silent_address(address)) {
        std::erase(addresses, address);
        addresses.insert(addresses.begin(), address);
      }
    }
  }
  addresses.resize(std::min(addresses.size(), link_tuning::kProbedProxyCount));
  return addresses;
}

// Each probe through a proxy costs the node a handshake. A node whose kernel has accepted the
// attempt is most likely busy or paused, so a client doubles the interval of its rounds.
bool LinkTable::should_probe_proxies(const Link& link) const {
  const auto round_number =
      static_cast<unsigned>(link.outage_scan_count / link_tuning::kMaxSilentScans + 1);
  return !is_client() || !is_awaiting_accept(link) || std::has_single_bit(round_number);
}

void LinkTable::probe_paths(Link& link) {
  const Address& address = link.path.node_address;
  if (link.idle_scan_count > link_tuning::kMaxReconnectScans || link.is_gone || address.port == 0) {
    return;
  }
  if (link.outage_scan_count == 0) {
    link.stalled_scan_count = 0;
  } else if (link.is_daemon_stalled && link.outage_scan_count == link_tuning::kSuspectScans - 1 &&
             ++link.stalled_scan_count <= kMaxStalledScans) {
    mark_rare_branch("link.await_stalled_daemon");
    return;
  }
  const Time now = runtime_.get_time();
  const Time deadline = now + link_tuning::kMaxSilentScans * link_tuning::kScanInterval;
  link.outage_scan_count += link.is_awaiting_frame && !runtime_.is_local_address(address) ? 1 : 0;
  const int phase = link.outage_scan_count % link_tuning::kMaxSilentScans;
  // On a full link, padding would add to the load that has caused the silence.
  // After a sudden cap, late small packets show that seconds before either end counts as saturated.
  const bool delays_small_packets =
      flow_.has_queue(link.control_id) || flow_.is_stalled(link.control_id);
  const bool is_padded = !flow_.is_saturated() && !flow_.is_peer_saturated(link.connection_id) &&
                         !delays_small_packets;
  // An unpadded probe could show no more than the control connection's answer has.
  if (!is_padded && link.has_control_answer && !link.path.proxy_address) {
    link.outage_scan_count = 0;
    return;
  }
  // There, a return to the direct path would also cost a slow reconnection, and the queued frames.
  // After a cut in one direction, frames still arrive through the proxy, but no pong does.
  const bool may_leave_proxy =
      link.path.proxy_address && is_padded &&
      (now >= link.direct_probe_time || phase == link_tuning::kProxySuspectScans ||
       (phase < link_tuning::kProxySuspectScans && flow_.is_stalled(link.connection_id)));
  const bool needs_padding = is_padded && (may_carry_payload(link) || link.path.proxy_address);
  // An attempt to connect is itself a probe of its path.
  if ((phase == link_tuning::kSuspectScans && link.is_open) || may_leave_proxy) {
    link.direct_probe_time = now + link_tuning::kDirectProbeInterval;
    prober_.start_probe(link.node, {address}, deadline, needs_padding);
  }
  if (phase == link_tuning::kOutageScans && should_probe_proxies(link)) {
    for (const Address& proxy_address : select_proxies(link)) {
      prober_.start_probe(link.node, {address, proxy_address}, deadline, needs_padding);
    }
  }
}

// A connection that the node has opened is replaced only if it is silent.
void LinkTable::change_path(Incarnation node, const Path& path) {
  Link* link = find_link(node);
  if (link == nullptr) {
    return;
  }
  const bool has_outage = std::exchange(link->outage_scan_count, 0) >= link_tuning::kOutageScans;
  if (path.proxy_address ? !has_outage : !link->path.proxy_address) {
    return;
  }
  mark_rare_branch(path.proxy_address ? "link.use_proxy" : "link.leave_proxy");
  if (has_outage || !link->is_inbound) {
    link->backoff.reset_delay();
    link->idle_scan_count = 0;
    close_link(*link);
  }
  link->path = path;
  const Time now = runtime_.get_time();
  const bool is_relapse =
      now - link_tuning::kMinProxyDuration < std::exchange(link->path_time, now);
  link->direct_probe_time =
      now + (is_relapse ? link_tuning::kMinProxyDuration : link_tuning::kDirectProbeInterval);
}

void LinkTable::scan_links() {
  bool has_active_link = false;
  std::vector<Link*> idle_links;
  // One link is pinged in each scan. Otherwise a node without load would not notice a full link.
  // So is each link with a proxy, which must notice a cut of that path within an election timeout.
  ++scan_count_;
  idle_scan_time_ = kNever;
  for (std::size_t index = 0; auto& [node, link] : links_) {
    if ((index++ == scan_count_ % links_.size() || link.path.proxy_address ||
         (flow_.is_congested() && flow_.was_lossy())) &&
        link.idle_scan_count <= link_tuning::kMaxReconnectScans) {
      flow_.send_ping(link.connection_id);
    }
    check_idle_timeout(link, runtime_.get_time());
    const bool is_connected = link.connection_id != kNoConnection;
    if (++link.idle_scan_count > link_tuning::kMaxIdleScans) {
      idle_links.push_back(&link);
    }
    if (is_connected &&
        (link.idle_scan_count > link_tuning::kMaxIdleScans || check_silence(link))) {
      close_link(link);
    }
    scan_control_connection(link);
    probe_paths(link);
    has_active_link |=
        is_connected ? link.is_awaiting_frame || link.is_output_moving : should_connect(link);
  }
  for (Link* link : idle_links) {
    erase_unused_link(*link);
  }
  const Time now = runtime_.get_time();
  has_active_link |= prober_.expire_probes(now);
  has_active_link |= loss_prober_.expire_probes(now);
  scan_time_ = has_active_link ? runtime_.get_time() + link_tuning::kScanInterval : scan_time_;
}

Time LinkTable::poll(Time now) {
  if (now >= get_scan_time()) {
    scan_time_ = kNever;
    scan_links();
  }
  if (now >= connect_time_) {
    // The peers of a restarted daemon have already connected to it, but are named only after their
    // handshakes. Connecting meanwhile would double the handshakes
    // (journal/design/restart-handshakes.md).
    if (const Time deadline = runtime_.get_backlog_deadline(); now < deadline) {
      return std::min(get_scan_time(), deadline);
    }
    connect_time_ = kNever;
    for (auto& [node, link] : links_) {
      if (!should_connect(link)) {
        continue;
      }
      if (now >= link.connect_time) {
        connect_link(link);
        scan_time_ = std::min(scan_time_, now + link_tuning::kScanInterval);
      } else {
        connect_time_ = std::min(connect_time_, link.connect_time);
      }
    }
  }
  return std::min(get_scan_time(), connect_time_);
}

}  // namespace ramvol
