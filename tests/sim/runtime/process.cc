#include "sim/runtime/process.h"

#include <utility>

#include "auth/credential_frames.h"
#include "auth/ticket.h"
#include "base/check.h"
#include "sim/runtime/frame_description.h"

namespace ramvol::sim {
namespace {

// The time from an event to the step that handles it. Events within it share one step.
constexpr Duration kMinWakeupDelay = 2us;
constexpr Duration kMaxWakeupDelay = 60us;

// Of leaving the rest of a socket's frames for the next step.
constexpr double kShortReadProbability = 0.02;

// Far below the threshold of EventLoop, so that ordinary workloads reach the observer.
constexpr std::size_t kMinObservedPayloadBytes = 6 * kKiB;
// Of leaving the rest of an observed payload for the next step.
constexpr double kPartialPayloadProbability = 0.3;

// A connection with more queued bytes is broken, as in EventLoop.
constexpr std::size_t kMaxQueuedBytes = 64 * kMiB;

// In one step, as in EventLoop: of accepting connections, and again of reading control frames.
constexpr Duration kMaxBackgroundTime = 10ms;

// A process that runs this many steps without input within one second never sleeps.
constexpr std::uint64_t kMaxIdleStepsPerSecond = 10'000;

bool has_control_input(const Socket& socket) {
  return !socket.received_packets.empty() &&
         socket.received_packets.front().frame_type == FrameType::kControl;
}

}  // namespace

Process::Process(Host& host, ProcessOptions options)
    : host_(host),
      scheduler_(host.get_scheduler()),
      network_(host.get_network()),
      options_(std::move(options)),
      random_(host.random_.create_child()) {
  RAMVOL_CHECK(host.process_ == nullptr, "host={} already has a process", host.get_name());
  host.process_ = this;
}

Process::~Process() { terminate_process(); }

void Process::post_task(std::function<void()> task) {
  tasks_.push_back(std::move(task));
  request_poll();
}

bool Process::execute_task(const std::function<void()>& task) {
  return run_guarded([&] {
    task();
    flush();
    request_poll();
  });
}

void Process::terminate_process() {
  if (std::exchange(is_terminated_, true)) {
    return;
  }
  for (const std::shared_ptr<Socket>& socket : list_sockets()) {
    network_.close_socket(socket);
  }
  sockets_.clear();
  borrowed_payloads_.clear();
  host_.process_ = nullptr;
}

void Process::add_poller(Poller& poller) {
  pollers_.push_back(&poller);
  request_poll();
}

void Process::remove_poller(Poller& poller) { std::ranges::replace(pollers_, &poller, nullptr); }

void Process::request_poll() {
  if (next_step_time_ > std::max(scheduler_.get_time(), busy_end_time_) + kMaxWakeupDelay) {
    schedule_step(scheduler_.get_time());
  }
}

void Process::set_accept_handler(ConnectionHandler& handler) {
  accept_handler_ = &handler;
  request_poll();
}

ConnectionId Process::connect(const Address& address, ConnectionHandler& handler) {
  if (is_terminated_) {
    return kNoConnection;
  }
  const Credential& credential = credential_.get_credential();
  const auto socket = network_.connect_socket(host_, address, credential.principal);
  socket->is_outbound = true;
  socket->peer->is_from_node = accept_handler_ != nullptr;
  socket->initiator_key = socket->peer->initiator_key = credential.key;
  return register_socket(socket, handler);
}

void Process::set_key_ring(const KeyRing& key_ring) {
  key_ring_ = key_ring;
  const Key secret = (key_ring.uses_next_secret ? key_ring.next_secret : key_ring.secret)
                         .value_or(options_.secret);
  if (secret == credential_.get_credential().key) {
    return;
  }
  credential_ = ClientCredential({.key = secret});
  post_task([this, secret] {
    for (const std::shared_ptr<Socket>& socket : list_sockets()) {
      if (socket->is_outbound && socket->initiator_key != secret &&
          sockets_.contains(socket->connection_id)) {
        close(socket->connection_id);
        socket->handler->handle_close(socket->connection_id, CloseReason::kBroken);
      }
    }
  });
}

std::vector<ConnectionId> Process::find_accepted_connections(
    const std::function<bool(ConnectionId, const Principal&)>& predicate) {
  std::vector<ConnectionId> connection_ids;
  for (const std::shared_ptr<Socket>& socket : list_sockets()) {
    if (!socket->is_outbound && predicate(socket->connection_id, socket->principal)) {
      connection_ids.push_back(socket->connection_id);
    }
  }
  return connection_ids;
}

void Process::replace_principal(ConnectionId connection_id, const Principal& principal) {
  if (const auto entry = sockets_.find(connection_id); entry != sockets_.end()) {
    entry->second->principal = principal;
  }
}

void Process::send(ConnectionId connection_id, FrameType type, std::initializer_list<Bytes> body,
                   std::span<const Bytes> payload) {
  const auto entry = sockets_.find(connection_id);
  if (entry == sockets_.end()) {
    return;
  }
  Socket& socket = *entry->second;
  Packet packet{.frame_type = type};
  std::size_t payload_bytes = 0;
  for (const Bytes part : body) {
    packet.body_bytes += part.size();
  }
  for (const Bytes part : payload) {
    payload_bytes += part.size();
  }
  if (packet.body_bytes > kMaxFrameBodyBytes || payload_bytes > kMaxFramePayloadBytes ||
      socket.queued_bytes > kMaxQueuedBytes) {
    scheduler_.report_violation(
        "{} exceeds a limit of the transport: frame_type={} body_bytes={} payload_bytes={} "
        "queued_bytes={}",
        host_.get_name(), get_value(type), packet.body_bytes, payload_bytes, socket.queued_bytes);
  }
  packet.content.reserve(packet.body_bytes + payload_bytes);
  for (const Bytes part : body) {
    packet.content.append(to_string_view(part));
  }
  for (const Bytes part : payload) {
    packet.content.append(to_string_view(part));
    borrowed_payloads_.push_back({part, compute_crc32c(part)});
    if (host_.send_barrier_delay > 0s && part.data() >= lent_memory_.data() &&
        part.data() < std::to_address(lent_memory_.end())) {
      lent_payloads_.push_back(borrowed_payloads_.back());
    }
  }
  socket.queued_bytes += packet.content.size();
  socket.queued_packets.push_back(std::move(packet));
  if (flushable_connection_ids_.empty() || flushable_connection_ids_.back() != connection_id) {
    flushable_connection_ids_.push_back(connection_id);
  }
}

void Process::verify_payloads(std::span<const BorrowedPayload> payloads,
                              std::string_view end_name) {
  for (const BorrowedPayload& payload : payloads) {
    if (compute_crc32c(payload.bytes) != payload.checksum) {
      scheduler_.report_violation("{} changed a payload of length={} between send() and {}",
                                  host_.get_name(), payload.bytes.size(), end_name);
    }
  }
}

std::uint64_t Process::pass_send_barrier(std::uint64_t position) {
  if (scheduler_.get_time() >= pending_barrier_.pass_time) {
    verify_payloads(pending_barrier_.payloads, "its barrier");
    const Duration delay = lent_payloads_.empty() ? 0s : host_.send_barrier_delay;
    passed_position_ = delay > 0s ? pending_barrier_.position : position;
    pending_barrier_ = {position, scheduler_.get_time() + delay, std::exchange(lent_payloads_, {})};
  }
  return passed_position_;
}

void Process::flush() {
  verify_payloads(borrowed_payloads_, "flush()");
  borrowed_payloads_.clear();
  for (const ConnectionId connection_id : flushable_connection_ids_) {
    if (const auto entry = sockets_.find(connection_id); entry != sockets_.end()) {
      Socket& socket = *entry->second;
      const std::size_t queued_bytes = socket.queued_bytes;
      charge_cpu_time(queued_bytes > 0 ? host_.cpu_costs.written_connection : 0s);
      network_.transmit_packets(entry->second);
      if (socket.queued_bytes < queued_bytes && std::exchange(socket.is_queue_observed, false)) {
        request_poll();
      }
    }
  }
  flushable_connection_ids_.clear();
}

std::size_t Process::get_queued_bytes(ConnectionId connection_id) {
  const auto entry = sockets_.find(connection_id);
  if (entry == sockets_.end()) {
    return 0;
  }
  Socket& socket = *entry->second;
  socket.is_queue_observed = socket.queued_bytes > 0;
  return socket.queued_bytes;
}

bool Process::check_transfer_progress(ConnectionId connection_id) {
  const auto entry = sockets_.find(connection_id);
  return entry != sockets_.end() && (std::exchange(entry->second->has_unchecked_handshake, false) ||
                                     network_.is_transferring(*entry->second));
}

IpAddress Process::get_peer_ip(ConnectionId connection_id) {
  const auto entry = sockets_.find(connection_id);
  return entry != sockets_.end() ? network_.get_machine_ip(*entry->second->peer->host)
                                 : IpAddress{};
}

bool Process::is_retransmitting(ConnectionId connection_id) {
  const auto entry = sockets_.find(connection_id);
  return entry != sockets_.end() && network_.is_retransmitting(*entry->second);
}

void Process::close(ConnectionId connection_id) {
  if (const auto entry = sockets_.extract(connection_id)) {
    // The transport resets such a connection. The kernel keeps the backlog of a killed process.
    if (Socket& socket = *entry.mapped();
        socket.congestion.is_retransmission_pending && !socket.has_sent_close) {
      socket.unsent_packets.clear();
      socket.congestion.front_offset = 0;
    }
    network_.close_socket(entry.mapped());
  }
}

bool Process::is_local_address(const Address& address) {
  return address == host_.get_address() || network_.is_on_same_machine(host_, address) ||
         (options_.colocated_host != nullptr && address == options_.colocated_host->get_address());
}

void Process::notify_readable(std::shared_ptr<Socket> socket) {
  readable_sockets_.push_back(std::move(socket));
  request_poll();
}

void Process::notify_writable(ConnectionId connection_id) {
  flushable_connection_ids_.push_back(connection_id);
  request_poll();
}

std::vector<std::shared_ptr<Socket>> Process::list_sockets() const {
  std::vector<std::shared_ptr<Socket>> sockets;
  sockets.reserve(sockets_.size());
  for (const auto& [connection_id, socket] : sockets_) {
    sockets.push_back(socket);
  }
  std::ranges::sort(sockets, {}, &Socket::connection_id);
  return sockets;
}

void Process::schedule_step(SimulatedTime time) {
  time = std::max({time, scheduler_.get_time(), busy_end_time_}) +
         random_.draw_duration(kMinWakeupDelay, kMaxWakeupDelay);
  if (time < next_step_time_) {
    next_step_time_ = time;
    // The event refers to the host, because this process may not exist when it runs.
    scheduler_.schedule_at(time, [host = &host_, time] {
      if (host->process_ != nullptr && host->process_->next_step_time_ == time) {
        host->process_->run_step();
      }
    });
  }
}

void Process::charge_cpu_time(Duration duration) {
  if (duration > 0s) {
    busy_end_time_ = std::max(busy_end_time_, scheduler_.get_time()) + duration;
    host_.cpu_time += duration;
    host_.get_clock().add_cpu_time(duration);
  }
}

void Process::charge_handshake(const Socket& socket) {
  const Host& peer = *socket.peer->host;
  const bool is_peer_local =
      is_local_address(peer.get_address()) ||
      (peer.process_ != nullptr && peer.process_->is_local_address(host_.get_address()));
  charge_cpu_time(is_peer_local ? 0s : host_.cpu_costs.handshake);
}

void Process::run_step() {
  next_step_time_ = SimulatedTime::max();
  if (host_.is_paused()) {
    return;
  }
  if (scheduler_.get_time() < busy_end_time_) {
    return schedule_step(busy_end_time_);
  }
  run_guarded([this] {
    charge_cpu_time(host_.cpu_costs.step);
    check_busy_loop(!readable_sockets_.empty() || !control_sockets_.empty() || !tasks_.empty());
    accept_connections();
    // epoll reports ready sockets in no specified order.
    std::vector<std::shared_ptr<Socket>> sockets = std::exchange(readable_sockets_, {});
    while (!sockets.empty()) {
      std::swap(random_.draw_element(sockets), sockets.back());
      if (host_.cpu_costs.received_frame > 0s && has_control_input(*sockets.back())) {
        if (std::ranges::count(control_sockets_, sockets.back()) == 0) {
          control_sockets_.push_back(sockets.back());
        }
      } else {
        read_socket(sockets.back());
      }
      sockets.pop_back();
    }
    read_control_sockets();
    for (const std::function<void()>& task : std::exchange(tasks_, {})) {
      task();
    }
    const Time deadline = run_pollers();
    flush();
    if (deadline != kNever) {
      schedule_step(host_.get_clock().predict_time(deadline));
    }
    if (options_.after_step) {
      options_.after_step();
    }
  });
}

bool Process::run_guarded(const std::function<void()>& action) {
  scheduler_.set_running_host(host_.get_name());
  try {
    action();
    return true;
  } catch (const ProcessKilled&) {
    terminate_process();
  }
  std::exchange(options_.after_kill, {})();
  return false;
}

// Stands in for the handshake. The key of a token without a ticket is the secret it derives from.
std::optional<Principal> Process::authenticate_initiator(const Socket& socket) const {
  if (!socket.principal.ticket.empty()) {
    const auto credential = key_ring_.token_key
                                ? open_ticket(*key_ring_.token_key, socket.principal.ticket)
                                : std::nullopt;
    return credential ? std::optional(credential->principal) : std::nullopt;
  }
  if (socket.initiator_key != key_ring_.secret.value_or(options_.secret) &&
      socket.initiator_key != key_ring_.next_secret) {
    return std::nullopt;
  }
  Principal principal = socket.principal;
  principal.claims.key_id = compute_key_id(socket.initiator_key);
  return principal;
}

void Process::accept_connections() {
  while (accept_handler_ != nullptr && !host_.backlog_.empty()) {
    if (busy_end_time_ >= scheduler_.get_time() + kMaxBackgroundTime) {
      return request_poll();
    }
    // The transport gives the handshakes of nodes a time slice of their own.
    auto position = std::ranges::find_if(host_.backlog_, &Socket::is_from_node);
    position = position != host_.backlog_.end() ? position : host_.backlog_.begin();
    const std::shared_ptr<Socket> socket = std::move(*position);
    host_.backlog_.erase(position);
    if (!socket->received_packets.empty()) {  // The initiator has closed the connection.
      network_.close_socket(socket);
      continue;
    }
    const ConnectionId connection_id = register_socket(socket, *accept_handler_);
    charge_handshake(*socket);
    network_.accept_socket(socket);
    if (const std::optional<Principal> principal = authenticate_initiator(*socket)) {
      socket->principal = *principal;
      accept_handler_->handle_accept(connection_id, socket->principal);
    } else {
      send_denial(*this, connection_id, {DenialCause::kUnknownKey}, "authentication failed");
      flush();
      close(connection_id);
    }
  }
}

bool Process::is_payload_observed(const Packet& packet) const {
  return payload_observer_ != nullptr &&
         packet.content.size() - packet.body_bytes >= kMinObservedPayloadBytes;
}

void Process::report_payload_prefix(const Socket& socket, const Frame& frame,
                                    std::size_t prefix_bytes) {
  payload_observer_->handle_payload_prefix(
      socket.connection_id, {socket.principal, frame.type, frame.body,
                             frame.payload.first(prefix_bytes), frame.payload.size()});
}

// Sometimes reports only half of the next frame's payload, and then returns true.
bool Process::pause_inside_payload(const Socket& socket) {
  const Packet& packet = socket.received_packets.front();
  if (!is_payload_observed(packet) || !random_.draw_boolean(kPartialPayloadProbability)) {
    return false;
  }
  report_payload_prefix(socket, packet.get_frame(), packet.get_frame().payload.size() / 2);
  return true;
}

void Process::deliver_frame(const Socket& socket, const Packet& packet) {
  const Frame frame = packet.get_frame();
  const bool is_client = accept_handler_ == nullptr;
  if (frame.type == FrameType::kInterimCredential) {
    return is_client ? credential_.store_interim_credential(socket.initiator_key, frame.body)
                     : void();
  }
  if (frame.type == FrameType::kCredentialDenial && is_client) {
    close(socket.connection_id);
    return socket.handler->handle_close(
        socket.connection_id,
        credential_.handle_denial(socket.initiator_key, frame.body, get_wall_time()));
  }
  const bool is_observed = is_payload_observed(packet);
  if (is_observed) {
    report_payload_prefix(socket, frame, frame.payload.size());
  }
  socket.handler->handle_frame(socket.connection_id, frame);
  if (is_observed) {
    payload_observer_->handle_frame_end(socket.connection_id);
  }
}

void Process::read_socket(const std::shared_ptr<Socket>& socket) {
  while (!socket->received_packets.empty()) {
    if (pause_inside_payload(*socket)) {
      return notify_readable(socket);
    }
    Packet packet = network_.read_packet(*socket);
    switch (packet.kind) {
      case Packet::Kind::kAccepted:
        charge_handshake(*socket);
        socket->is_established = socket->has_unchecked_handshake = true;
        flushable_connection_ids_.push_back(socket->connection_id);
        break;
      case Packet::Kind::kFrame:
        if (scheduler_.is_tracing(TraceLevel::kFrames)) {
          scheduler_.trace_event(host_.get_name(), "from {}: {}", socket->peer->host->get_name(),
                                 describe_frame(packet.get_frame()));
        }
        charge_cpu_time(host_.cpu_costs.received_frame);
        deliver_frame(*socket, packet);
        if (random_.draw_boolean(kShortReadProbability) && !socket->received_packets.empty()) {
          return notify_readable(socket);
        }
        break;
      case Packet::Kind::kClosed:
        if (scheduler_.is_tracing(TraceLevel::kFrames)) {
          scheduler_.trace_event(host_.get_name(), "from {}: close_reason={}",
                                 socket->peer->host->get_name(), get_value(packet.close_reason));
        }
        close(socket->connection_id);
        socket->handler->handle_close(socket->connection_id, packet.close_reason);
        break;
    }
  }
}

void Process::read_control_sockets() {
  const Duration max_cpu_time = host_.cpu_time + kMaxBackgroundTime;
  for (; !control_sockets_.empty(); control_sockets_.pop_front()) {
    if (host_.cpu_time >= max_cpu_time) {
      return request_poll();
    }
    read_socket(control_sockets_.front());
  }
}

Time Process::run_pollers() {
  Time deadline = kNever;
  // NOLINTNEXTLINE(modernize-loop-convert): a poller may add another.
  for (std::size_t index = 0; index < pollers_.size(); ++index) {
    if (pollers_[index] != nullptr) {
      deadline = std::min(deadline, pollers_[index]->poll());
    }
  }
  std::erase(pollers_, nullptr);
  return deadline;
}

void Process::check_busy_loop(bool has_input) {
  if (scheduler_.get_time() - idle_period_start_time_ > 1s) {
    idle_period_start_time_ = scheduler_.get_time();
    idle_step_count_ = 0;
  }
  if (!has_input && ++idle_step_count_ > kMaxIdleStepsPerSecond) {
    scheduler_.report_violation("{} is in a busy loop: idle_step_count={} within one second",
                                host_.get_name(), idle_step_count_);
  }
}

ConnectionId Process::register_socket(const std::shared_ptr<Socket>& socket,
                                      ConnectionHandler& handler) {
  last_connection_id_ = get_next(last_connection_id_);
  socket->connection_id = last_connection_id_;
  socket->handler = &handler;
  sockets_.emplace(last_connection_id_, socket);
  return last_connection_id_;
}

}  // namespace ramvol::sim
