#include "sim/runtime/network.h"

#include <array>

#include "base/check.h"
#include "sim/runtime/process.h"
#include "wire/frame_type.h"

namespace ramvol::sim {
namespace {

constexpr Duration kRetransmissionTimeout = 200ms;
constexpr Duration kMaxRetransmissionTimeout = 120s;
constexpr Duration kInitialKeepaliveTime = 1s;  // See net/socket.h.
constexpr std::size_t kShortFrameBytes = 1500;

bool is_replica_frame(FrameType type) {
  return type >= FrameType::kRaftMessage && type < FrameType::kClientRequest;
}

std::shared_ptr<Socket> get_peer(const std::shared_ptr<Socket>& socket) {
  return {socket, socket->peer};
}

}  // namespace

Frame Packet::get_frame() const {
  const Bytes bytes = to_bytes(content);
  return {frame_type, bytes.first(body_bytes), bytes.subspan(body_bytes)};
}

Network::Network(Scheduler& scheduler, Random random, NetworkOptions options)
    : scheduler_(scheduler), random_(random), options_(options) {}

void Network::block_link(const Host& source, const Host& destination) {
  scheduler_.trace_event(source.get_name(), "block link to {}", destination.get_name());
  blocked_links_.emplace(&source, &destination);
}

void Network::unblock_link(const Host& source, const Host& destination) {
  scheduler_.trace_event(source.get_name(), "unblock link to {}", destination.get_name());
  blocked_links_.erase({&source, &destination});
}

void Network::block_large_packets(const Host& source, const Host& destination) {
  small_packet_links_.emplace(&source, &destination);
}

void Network::partition_hosts(const Host& first, const Host& second) {
  block_link(first, second);
  block_link(second, first);
}

void Network::isolate_host(const Host& host) {
  scheduler_.trace_event(host.get_name(), "isolate");
  isolated_hosts_.insert(&host);
}

void Network::reconnect_host(const Host& host) {
  scheduler_.trace_event(host.get_name(), "end isolation");
  isolated_hosts_.erase(&host);
}

void Network::heal_partitions() {
  scheduler_.trace_event("network", "heal partitions");
  blocked_links_.clear();
  small_packet_links_.clear();
  isolated_hosts_.clear();
}

void Network::set_link_rate(const Host& source, const Host& destination, double bytes_per_second) {
  link_rates_[{&source, &destination}] = bytes_per_second;
}

void Network::reset_connections(Host& host, double probability) {
  if (host.process_ == nullptr) {
    return;
  }
  for (const std::shared_ptr<Socket>& socket : host.process_->list_sockets()) {
    if (socket->is_established && random_.draw_boolean(probability)) {
      scheduler_.trace_event(host.get_name(), "reset connection to {}",
                             socket->peer->host->get_name());
      for (const std::shared_ptr<Socket>& end : {socket, get_peer(socket)}) {
        // The first packet stays, because an event is scheduled for it.
        while (end->sent_packets.size() > 1 && !end->has_sent_close && random_.draw_boolean(0.8)) {
          end->sent_packets.pop_back();
        }
        send_close(end, CloseReason::kBroken);
      }
    }
  }
}

void Network::release_held_frames() {
  for (auto& [socket, packet] : std::exchange(held_frames_, {})) {
    Socket& receiver = *socket->peer;
    if (!receiver.is_closed) {
      socket->unread_bytes += packet.content.size();
      const auto close_packet =
          std::ranges::find(receiver.received_packets, Packet::Kind::kClosed, &Packet::kind);
      receiver.received_packets.insert(close_packet, std::move(packet));
      receiver.host->process_->notify_readable(get_peer(socket));
    }
  }
}

std::vector<const Host*> Network::list_connected_hosts(const Host& host) {
  std::vector<const Host*> hosts;
  if (host.process_ != nullptr) {
    for (const std::shared_ptr<Socket>& socket : host.process_->list_sockets()) {
      hosts.push_back(socket->peer->host);
    }
  }
  return hosts;
}

bool Network::is_on_same_machine(const Host& host, const Address& address) const {
  return host.machine_link != nullptr && hosts_.at(address)->machine_link == host.machine_link;
}

IpAddress Network::get_machine_ip(const Host& host) const {
  IpAddress ip = host.get_address().ip;
  if (host.machine_link != nullptr) {
    for (const auto& [address, other] : hosts_) {
      ip = other->machine_link == host.machine_link ? std::min(ip, address.ip) : ip;
    }
  }
  return ip;
}

Address Network::register_host(Host& host) {
  const std::size_t host_number = hosts_.size() + 1;
  const Address address{
      .ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, 0,
             static_cast<std::uint8_t>(host_number >> 8), static_cast<std::uint8_t>(host_number)},
      .port = 7000};
  hosts_.emplace(address, &host);
  return address;
}

std::shared_ptr<Socket> Network::connect_socket(Host& source, const Address& address,
                                                const Principal& principal) {
  const auto destination = hosts_.find(address);
  if (destination == hosts_.end()) {
    scheduler_.report_violation("{} connects to address={}, which no host has", source.get_name(),
                                address);
  }
  if (connect_observer_) {
    connect_observer_(source, *destination->second);
  }
  const auto ends = std::make_shared<std::array<Socket, 2>>();
  auto& [initiator, acceptor] = *ends;
  initiator.host = &source;
  initiator.boot_count = source.boot_count_;
  initiator.peer = &acceptor;
  acceptor.host = destination->second;
  acceptor.peer = &initiator;
  acceptor.principal = principal;
  std::shared_ptr<Socket> socket(ends, &initiator);
  scheduler_.schedule_after(draw_latency(),
                            [this, socket] { deliver_connect(socket, kRetransmissionTimeout); });
  return socket;
}

void Network::accept_socket(const std::shared_ptr<Socket>& socket) {
  socket->is_established = true;
  if (!socket->has_sent_close) {
    send_packet(socket, {.kind = Packet::Kind::kAccepted});
  }
}

void Network::transmit_packets(const std::shared_ptr<Socket>& socket) {
  while (socket->is_established && !socket->queued_packets.empty() &&
         socket->unread_bytes < options_.socket_buffer_bytes) {
    Packet packet = std::move(socket->queued_packets.front());
    socket->queued_packets.pop_front();
    socket->queued_bytes -= packet.content.size();
    send_frame(socket, std::move(packet));
  }
}

bool Network::is_transferring(const Socket& socket) const {
  const Socket& peer = *socket.peer;
  const auto is_moving = [&](const Socket& sender) {
    return sender.link_idle_time > scheduler_.get_time() ||
           (!sender.unsent_packets.empty() &&
            sender.congestion.arrival_time > scheduler_.get_time() - kRetransmissionTimeout);
  };
  return (is_moving(socket) || is_moving(peer)) && is_reachable(*socket.host, *peer.host) &&
         is_reachable(*peer.host, *socket.host);
}

bool Network::is_retransmitting(const Socket& socket) const {
  const Host& peer_host = *socket.peer->host;
  const bool has_lost_keepalive =
      scheduler_.get_time() >= socket.keepalive_time &&
      (!is_reachable(*socket.host, peer_host) || !is_reachable(peer_host, *socket.host));
  return has_lost_keepalive || socket.congestion.is_retransmission_pending ||
         (!socket.sent_packets.empty() && !can_deliver_packet(socket)) ||
         (socket.has_lost_acknowledgement && !is_reachable(*socket.peer->host, *socket.host));
}

Packet Network::read_packet(Socket& socket) {
  Packet packet = std::move(socket.received_packets.front());
  socket.received_packets.pop_front();
  if (packet.kind == Packet::Kind::kFrame) {
    socket.keepalive_time = SimulatedTime::max();
  }
  Socket& sender = *socket.peer;
  sender.unread_bytes -= packet.content.size();
  if (!sender.queued_packets.empty()) {
    sender.host->process_->notify_writable(sender.connection_id);
  }
  return packet;
}

void Network::close_socket(const std::shared_ptr<Socket>& socket) {
  socket->is_closed = true;
  socket->queued_packets.clear();
  socket->received_packets.clear();
  if (socket->peer->boot_count != 0 &&
      !is_shut_down_) {  // Otherwise the peer has not seen the connection.
    send_close(socket, CloseReason::kBroken);
  }
}

bool Network::is_reachable(const Host& source, const Host& destination) const {
  if (!source.is_powered_ || !destination.is_powered_) {
    return false;
  }
  return &source == &destination ||
         !(blocked_links_.contains({&source, &destination}) || isolated_hosts_.contains(&source) ||
           isolated_hosts_.contains(&destination));
}

bool Network::can_deliver_packet(const Socket& sender) const {
  return is_reachable(*sender.host, *sender.peer->host) &&
         (sender.sent_packets.front().get_wire_bytes() < kShortFrameBytes ||
          !small_packet_links_.contains({sender.host, sender.peer->host}));
}

Duration Network::get_next_timeout(Duration timeout) const {
  return options_.has_retransmission_backoff ? std::min(2 * timeout, kMaxRetransmissionTimeout)
                                             : timeout;
}

Duration Network::draw_latency() {
  return random_.draw_duration(options_.min_latency, options_.max_latency);
}

SimulatedTime Network::occupy_link(SimulatedTime& idle_time, const Packet& packet,
                                   double bytes_per_second) const {
  const std::chrono::duration<double> transfer_time(static_cast<double>(packet.get_wire_bytes()) /
                                                    bytes_per_second);
  return idle_time = std::max(idle_time, scheduler_.get_time()) +
                     std::chrono::duration_cast<Duration>(transfer_time);
}

void Network::deliver_connect(const std::shared_ptr<Socket>& socket,
                              Duration retransmission_timeout) {
  if (socket->is_closed) {
    return;
  }
  Host& destination = *socket->peer->host;
  if (!is_reachable(*socket->host, destination) || !is_reachable(destination, *socket->host)) {
    scheduler_.schedule_after(retransmission_timeout, [=, this] {
      deliver_connect(socket, get_next_timeout(retransmission_timeout));
    });
    return;
  }
  const std::shared_ptr<Socket> acceptor = get_peer(socket);
  acceptor->boot_count = destination.boot_count_;
  if (!destination.is_listening_ || destination.refuses_connections) {
    acceptor->is_closed = true;
    send_close(acceptor, CloseReason::kRefused);
    return;
  }
  socket->has_reached_listener = acceptor->has_reached_listener = true;
  socket->keepalive_time = scheduler_.get_time() + kInitialKeepaliveTime;
  destination.backlog_.push_back(acceptor);
  if (destination.process_ != nullptr) {
    destination.process_->request_poll();
  }
}

void Network::send_frame(const std::shared_ptr<Socket>& socket, Packet packet) {
  ++frame_count_;
  if (packet_editor_) {
    packet_editor_(*socket->host, *socket->peer->host, packet);
  }
  const Frame frame = packet.get_frame();
  scheduler_.update_fingerprint(compute_crc32c(frame.body) + frame.payload.size());
  if (frame_observer_) {
    frame_observer_(*socket->host, frame);
  }
  const FrameAction action = frame_filter_
                                 ? frame_filter_(*socket->host, *socket->peer->host, frame)
                                 : FrameAction::kDeliver;
  if (action == FrameAction::kHold) {
    held_frames_.emplace_back(socket, std::move(packet));
    return;
  }
  if (action == FrameAction::kDrop || socket->has_sent_close) {
    return;
  }
  if (!frame.payload.empty() && random_.draw_boolean(frame_faults_.payload_flip_probability)) {
    scheduler_.trace_event(socket->host->get_name(), "flip a payload bit in a frame to {}",
                           socket->peer->host->get_name());
    char& byte = packet.content[frame.body.size() + random_.draw_index(frame.payload.size())];
    byte = static_cast<char>(byte ^ (1 << random_.draw_index(8)));
  }
  if (is_replica_frame(frame.type)) {
    const bool is_delayed = random_.draw_boolean(frame_faults_.delay_probability);
    if (is_delayed || random_.draw_boolean(frame_faults_.repeat_probability)) {
      delayed_frames_.try_emplace(frame_count_, socket, packet);
      scheduler_.schedule_after(
          random_.draw_duration(100us, frame_faults_.max_delay),
          [this, frame_index = frame_count_] { send_delayed_frame(frame_index); });
    }
    if (is_delayed || random_.draw_boolean(frame_faults_.drop_probability)) {
      return;
    }
  }
  send_packet(socket, std::move(packet));
}

void Network::release_delayed_frames() {
  while (!delayed_frames_.empty()) {
    send_delayed_frame(delayed_frames_.begin()->first);
  }
}

void Network::send_delayed_frame(std::uint64_t frame_index) {
  if (auto entry = delayed_frames_.extract(frame_index)) {
    auto& [socket, packet] = entry.mapped();
    if (!socket->has_sent_close) {
      send_packet(socket, std::move(packet));
    }
  }
}

void Network::send_close(const std::shared_ptr<Socket>& socket, CloseReason reason) {
  if (!std::exchange(socket->has_sent_close, true)) {
    send_packet(socket, {.kind = Packet::Kind::kClosed, .close_reason = reason});
  }
}

void Network::send_packet(const std::shared_ptr<Socket>& socket, Packet packet) {
  socket->unread_bytes += packet.content.size();
  const MachineLink* source_link = socket->host->machine_link;
  const MachineLink* destination_link = socket->peer->host->machine_link;
  if (source_link != nullptr && destination_link != nullptr && source_link != destination_link) {
    socket->unsent_packets.push_back(std::move(packet));
    // The packets of one flush share their segments.
    if (socket->unsent_packets.size() == 1) {
      scheduler_.schedule_after(1ns, [this, socket] { send_segments(socket); });
    }
    return;
  }
  const auto link_rate = link_rates_.find({socket->host, socket->peer->host});
  const double bytes_per_second =
      link_rate == link_rates_.end() ? options_.bytes_per_second : link_rate->second;
  SimulatedTime end_time = occupy_link(socket->link_idle_time, packet, bytes_per_second);
  if (const double host_rate = options_.host_bytes_per_second;
      host_rate > 0 &&
      !(options_.has_fair_host_queues && packet.content.size() < kShortFrameBytes)) {
    end_time = std::max({end_time, occupy_link(socket->host->egress_idle_time_, packet, host_rate),
                         occupy_link(socket->peer->host->ingress_idle_time_, packet, host_rate)});
    if (options_.has_fair_host_queues) {
      socket->link_idle_time = end_time;
    }
  }
  schedule_delivery(socket, std::move(packet), end_time + draw_latency());
}

void Network::schedule_delivery(const std::shared_ptr<Socket>& socket, Packet packet,
                                SimulatedTime time) {
  packet.arrival_time = time;
  if (socket->sent_packets.empty()) {
    scheduler_.schedule_at(packet.arrival_time,
                           [this, socket] { deliver_packets(socket, kRetransmissionTimeout); });
  }
  socket->sent_packets.push_back(std::move(packet));
}

// Invariant: exactly one call is scheduled while socket->sent_packets is not empty.
void Network::deliver_packets(const std::shared_ptr<Socket>& socket,
                              Duration retransmission_timeout) {
  const Host& source = *socket->host;
  Socket& receiver = *socket->peer;
  std::deque<Packet>& packets = socket->sent_packets;
  if (!source.is_powered_ || socket->boot_count != source.boot_count_ ||
      (socket->is_closed && receiver.is_closed)) {
    packets.clear();
    return;
  }
  if (!can_deliver_packet(*socket)) {
    scheduler_.schedule_after(retransmission_timeout, [=, this] {
      deliver_packets(socket, get_next_timeout(retransmission_timeout));
    });
    return;
  }
  if (receiver.is_closed) {
    packets.clear();
    if (receiver.boot_count != receiver.host->boot_count_) {  // The new kernel sends a reset.
      receiver.boot_count = receiver.host->boot_count_;
      receiver.has_sent_close = false;
      send_close(get_peer(socket), CloseReason::kBroken);
    }
    return;
  }
  socket->has_lost_acknowledgement = !is_reachable(*receiver.host, source);
  const SimulatedTime due_time = scheduler_.get_time() + options_.coalescing_time;
  while (!packets.empty() && packets.front().arrival_time <= due_time &&
         can_deliver_packet(*socket)) {
    receiver.received_packets.push_back(std::move(packets.front()));
    packets.pop_front();
  }
  if (receiver.connection_id != kNoConnection) {
    receiver.host->process_->notify_readable(get_peer(socket));
  }
  if (!packets.empty()) {
    scheduler_.schedule_at(packets.front().arrival_time,
                           [this, socket] { deliver_packets(socket, kRetransmissionTimeout); });
  }
}

}  // namespace ramvol::sim
