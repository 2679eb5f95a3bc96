#include "net/transport.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cerrno>

#include "auth/resource_account.h"
#include "base/check.h"
#include "base/error.h"
#include "net/boot_clock.h"
#include "wire/frame_type.h"

namespace ramvol::net {
namespace {

constexpr std::size_t kBackgroundBatchSize = 16;
// Of each listener and each background epoll in one iteration. Checked after each batch.
constexpr Duration kMaxBackgroundDuration = 10ms;
constexpr std::size_t kHandshakeEpollIndex = 0;
constexpr std::size_t kControlEpollIndex = 1;
constexpr std::size_t kCacheEpollIndex = 2;
constexpr std::size_t kArrivalEpollIndex = 3;
constexpr std::size_t kMinBulkOutputBytes = 256 * kKiB;
constexpr Duration kBacklogTimeout = 50ms;
constexpr Duration kConnectRetryInterval = 250ms;
constexpr int kMaxConnectRetryCount = 2;
constexpr Duration kDelayedAckInterval = 45ms;  // Below a daemon's tick, so each tick ends one.
constexpr Duration kTrimInterval = 2s;
constexpr Duration kWarningInterval = 1s;

}  // namespace

Transport::Transport(TransportOptions options, Epoll& epoll)
    : options_(std::move(options)),
      context_{.epoll = epoll,
               .options = options_,
               .admit_connection = [this](Connection& connection) { admit_connection(connection); },
               .report_warning = [this](const std::string& message) { report_warning(message); },
               .credential = ClientCredential(options_.credential, options_.credential_sources)},
      encoder_(context_.pool),
      admission_(options_),
      output_budget_(options_.max_token_queued_bytes,
                     [this](ConnectionId connection_id) {
                       const Connection* connection = find_open_connection(connection_id);
                       return connection != nullptr ? connection->get_queued_bytes() : 0;
                     }),
      input_budget_(options_.max_token_input_bytes, [this](ConnectionId connection_id) {
        const Connection* connection = find_open_connection(connection_id);
        return connection != nullptr && connection->holds_input_buffer() ? BufferPool::kBufferBytes
                                                                         : 0;
      }) {}

Connection* Transport::find_open_connection(ConnectionId connection_id) {
  const auto position = connections_.find(connection_id);
  if (position == connections_.end() || position->second->get_close_reason()) {
    return nullptr;
  }
  return position->second.get();
}

template <typename... Arguments>
Connection& Transport::add_connection(const Arguments&... arguments) {
  last_connection_id_ = get_next(last_connection_id_);
  auto& connection = connections_[last_connection_id_];
  connection = std::make_unique<Connection>(context_, last_connection_id_, arguments...);
  return *connection;
}

bool Transport::requires_tls(bool is_peer_local) const {
  return options_.tls_policy == TlsPolicy::kAlways ||
         (options_.tls_policy == TlsPolicy::kBetweenHosts && !is_peer_local);
}

void Transport::set_key_ring(const KeyRing& key_ring) {
  key_ring_ = key_ring;
  const Key secret = (key_ring.uses_next_secret ? key_ring.next_secret : key_ring.secret)
                         .value_or(options_.credential.key);
  if (secret == context_.credential.get_credential().key) {
    return;
  }
  context_.credential = ClientCredential({.key = secret});
  for (const auto& [connection_id, connection] : connections_) {
    if (connection->is_outbound()) {
      connection->close_socket(CloseReason::kBroken);
    }
  }
}

std::vector<ConnectionId> Transport::find_accepted_connections(
    const std::function<bool(ConnectionId, const Principal&)>& predicate) {
  std::vector<ConnectionId> connection_ids;
  for (const auto& [connection_id, connection] : connections_) {
    const std::optional<Principal>& principal = connection->get_principal();
    if (!connection->is_outbound() && !connection->get_close_reason() && principal &&
        predicate(connection_id, *principal)) {
      connection_ids.push_back(connection_id);
    }
  }
  return connection_ids;
}

void Transport::replace_principal(ConnectionId connection_id, const Principal& principal) {
  if (Connection* connection = find_open_connection(connection_id)) {
    connection->replace_principal(principal);
  }
}

ConnectionId Transport::connect(const Address& address, ConnectionHandler& handler) {
  tl::expected<FileDescriptor, int> socket = tl::unexpected(0);
  TransportKind kind =
      options_.uses_shared_memory ? TransportKind::kSharedMemory : TransportKind::kUnix;
  const bool is_peer_local = is_local_address(address);
  const auto add_outbound_connection = [&]() -> Connection& {
    const Credential& credential = context_.credential.get_credential();
    Hello hello = make_hello(credential.principal, kind, address);
    if (!listeners_.empty()) {
      hello.mark = kNodeMark;
    }
    Connection& connection = add_connection(format_address(address), hello, credential);
    connection.set_handler(&handler);
    return connection;
  };
  if (find_credential_error() != nullptr) {  // It is permanent, so a node would only repeat it.
    Connection& connection = add_outbound_connection();
    connection.close_socket(CloseReason::kUnauthenticated);
    return connection.get_id();
  }
  if (options_.prefers_unix_socket && is_peer_local) {
    socket = connect_socket(to_unix_socket_address(address), is_peer_local);
  }
  if (!socket) {  // Also if the node advertises another of its addresses, or its backlog is full.
    kind = requires_tls(is_peer_local) ? TransportKind::kTls : TransportKind::kTcp;
    socket = connect_socket(to_tcp_socket_address(address), is_peer_local);
  }
  Connection& connection = add_outbound_connection();
  if (!connection.start_outbound()) {
    return connection.get_id();
  }
  if (socket) {
    connection.start_io(std::move(*socket), context_.epoll);
  } else {
    connection.fail_with_errno(socket.error());
  }
  if (kind == TransportKind::kTcp || kind == TransportKind::kTls) {
    const Time retry_time = read_boot_clock() + kConnectRetryInterval;
    pending_connects_.push_back({connection.get_id(), address, retry_time});
    maintenance_time_ = std::min(maintenance_time_, retry_time);
  }
  return connection.get_id();
}

void Transport::send(ConnectionId connection_id, FrameType type, std::initializer_list<Bytes> body,
                     std::span<const Bytes> payload) {
  Connection* connection = find_open_connection(connection_id);
  if (connection == nullptr) {
    return;
  }
  std::size_t payload_bytes = 0;
  for (const Bytes part : payload) {
    payload_bytes += part.size();
  }
  connection->stage_bytes(encoder_.encode_frame(type, body, payload_bytes));
  for (const Bytes part : payload) {
    connection->stage_bytes(part);
  }
  if (connection->get_queued_bytes() > options_.max_queued_bytes) [[unlikely]] {
    connection->fail_with_error(
        {ErrorCode::kBusy, fmt::format("the peer does not read: queued_bytes={} exceeds {}",
                                       connection->get_queued_bytes(), options_.max_queued_bytes)});
  }
}

// Precedes the flush, which would copy what the socket does not take.
void Transport::limit_token_output(const Connection& connection) {
  const std::optional<Principal>& principal = connection.get_principal();
  if (connection.get_queued_bytes() < OutputBudget::kMinRecordedBytes || listeners_.empty() ||
      !principal || !has_resource_limits(principal->claims)) {
    return;
  }
  output_budget_.record_queue(connection.get_id(), get_account_id(principal->claims),
                              connection.get_queued_bytes());
  while (const std::optional<ConnectionId> excess_id = output_budget_.find_excess_connection()) {
    find_open_connection(*excess_id)
        ->fail_with_error(
            {ErrorCode::kBusy,
             fmt::format("the peer does not read: max_token_queued_bytes={} is reached",
                         options_.max_token_queued_bytes)});
  }
}

// A buffer's pages stay resident from its earlier uses, so one byte of a frame can hold all of
// them.
void Transport::limit_token_input(const Connection& connection) {
  const std::optional<Principal>& principal = connection.get_principal();
  if (!connection.holds_input_buffer() || listeners_.empty() || !principal ||
      !has_resource_limits(principal->claims)) {
    return;
  }
  input_budget_.record_queue(connection.get_id(), get_account_id(principal->claims),
                             BufferPool::kBufferBytes);
  while (const std::optional<ConnectionId> excess_id = input_budget_.find_excess_connection()) {
    find_open_connection(*excess_id)
        ->fail_with_error(
            {ErrorCode::kBusy,
             fmt::format(
                 "the peer does not complete its frame: max_token_input_bytes={} is reached",
                 options_.max_token_input_bytes)});
  }
}

// Short output goes first, so that no response or acknowledgement waits for another's payload.
void Transport::flush() {
  absl::InlinedVector<Connection*, 8> bulk_connections;
  for (const ConnectionId connection_id : context_.unflushed_ids) {
    if (const auto position = connections_.find(connection_id); position != connections_.end()) {
      Connection& connection = *position->second;
      limit_token_output(connection);
      if (connection.get_queued_bytes() < kMinBulkOutputBytes) {
        connection.flush_output();
      } else {
        bulk_connections.push_back(&connection);
      }
    }
  }
  std::ranges::for_each(bulk_connections, &Connection::flush_output);
  context_.unflushed_ids.clear();
  encoder_.release_frames();
  if (maintenance_time_ == kNever && context_.pool.has_excess_buffers()) {
    maintenance_time_ = read_boot_clock() + Admission::kClockInterval;
  }
}

std::size_t Transport::get_queued_bytes(ConnectionId connection_id) {
  Connection* connection = find_open_connection(connection_id);
  if (connection == nullptr || connection->get_queued_bytes() == 0) {
    return 0;
  }
  connection->observe_queue();
  return connection->get_queued_bytes();
}

bool Transport::check_transfer_progress(ConnectionId connection_id) {
  Connection* connection = find_open_connection(connection_id);
  return connection != nullptr && connection->check_transfer_progress();
}

bool Transport::is_connecting(ConnectionId connection_id) {
  Connection* connection = find_open_connection(connection_id);
  return connection != nullptr && connection->is_connecting();
}

IpAddress Transport::get_peer_ip(ConnectionId connection_id) {
  const Connection* connection = find_open_connection(connection_id);
  return connection != nullptr ? connection->get_peer_ip() : IpAddress{};
}

bool Transport::is_retransmitting(ConnectionId connection_id) {
  Connection* connection = find_open_connection(connection_id);
  return connection != nullptr && connection->is_retransmitting();
}

void Transport::close(ConnectionId connection_id) {
  if (const auto position = connections_.find(connection_id); position != connections_.end()) {
    position->second->set_handler(nullptr);
    position->second->close_socket(CloseReason::kBroken);
  }
}

void Transport::add_listener(FileDescriptor listener, const Address& node_address) {
  RAMVOL_CHECK(options_.credential.principal.has_cluster_secret());
  if (listeners_.empty()) {
    create_background_epolls();
  }
  const Result<void> result =
      context_.epoll.add_descriptor(listener.get(), {EventSource::kListener, listeners_.size()}, 0);
  RAMVOL_CHECK(result, "{}", result.error().message);
  listeners_.push_back({std::move(listener), node_address});
  set_accepting(accept_handler_ != nullptr);
}

void Transport::create_background_epolls() {
  for (std::size_t index = 0; index < background_epolls_.size(); ++index) {
    const Epoll& epoll = background_epolls_[index].emplace(
        FileDescriptor(epoll_create1(EPOLL_CLOEXEC)), Duration::zero(),
        index == kCacheEpollIndex ? 1 : kBackgroundBatchSize);
    const Result<void> result = context_.epoll.add_descriptor(
        epoll.get_descriptor(), {EventSource::kBackground, index}, EPOLLIN);
    RAMVOL_CHECK(result, "{}", result.error().message);
  }
  context_.arrival_epoll = &*background_epolls_[kArrivalEpollIndex];
  context_.client_handshake_epoll = &*background_epolls_[kHandshakeEpollIndex];
  context_.control_epoll = &*background_epolls_[kControlEpollIndex];
  context_.cache_epoll = &*background_epolls_[kCacheEpollIndex];
}

// Level-triggered epoll returns the ready descriptors in turn, so no connection starves.
Transport::InputResult Transport::handle_background_events(Epoll& epoll) {
  bool has_events = false;
  const Time deadline = read_boot_clock() + kMaxBackgroundDuration;
  std::span<const epoll_event> events;
  do {
    events = epoll.wait_for_events(Time());
    has_events |= !events.empty();
    for (const epoll_event& event : events) {
      handle_connection_event(Epoll::get_key(event), event.events);
    }
  } while (events.size() == kBackgroundBatchSize && read_boot_clock() < deadline);
  return events.size() == kBackgroundBatchSize ? InputResult::kTimeSliceEnded
         : has_events                          ? InputResult::kAllRead
                                               : InputResult::kNone;
}

// The first input after an idle interval is read at once. After a full time slice, the next
// iteration reads again even without an event, and so clears has_unread_control_input_.
void Transport::handle_control_events() {
  const Time start_time = read_boot_clock();
  const InputResult result = handle_background_events(*context_.control_epoll);
  const bool has_events = result != InputResult::kNone;
  has_unread_control_input_ = result == InputResult::kTimeSliceEnded;
  has_background_input_ |= has_events;
  const bool was_suspended = control_input_time_ != kNever;
  const bool is_suspended =
      has_unread_control_input_ || (has_events && control_input_interval_ > 0s);
  control_input_time_ = is_suspended ? start_time + control_input_interval_ : kNever;
  if (is_suspended != was_suspended) {
    context_.epoll.modify_descriptor(context_.control_epoll->get_descriptor(),
                                     {EventSource::kBackground, kControlEpollIndex},
                                     is_suspended ? 0 : +EPOLLIN);
  }
}

void Transport::set_accept_handler(ConnectionHandler& handler) {
  accept_handler_ = &handler;
  backlog_deadline_ = read_boot_clock() + kBacklogTimeout;
  set_accepting(true);
}

void Transport::set_accepting(bool is_accepting) {
  for (std::size_t index = 0; index < listeners_.size(); ++index) {
    context_.epoll.modify_descriptor(listeners_[index].socket.get(),
                                     {EventSource::kListener, index}, is_accepting ? +EPOLLIN : 0);
  }
}

// An accept costs a tenth of a key exchange, so the kernel's queue drains long before the clients'
// handshakes end, and a node's connection does not wait for them there.
void Transport::accept_connections(const Listener& listener) {
  const Time deadline = read_boot_clock() + kMaxBackgroundDuration;
  for (std::size_t attempt = 0; attempt < kBackgroundBatchSize || read_boot_clock() < deadline;
       ++attempt) {
    SocketAddress peer;
    FileDescriptor socket(
        accept4(listener.socket.get(), peer.get(), &peer.length, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_valid()) {
      if (!admission_.is_full() || evict_oldest_handshake()) {
        start_accepted_connection(std::move(socket), peer, listener.node_address);
      } else {
        report_warning(fmt::format("refused a connection: max_accepted_connections={} is reached",
                                   options_.max_accepted_connections));
        if (peer.storage.ss_family == AF_UNIX) {
          context_.socket_closer.close_socket(std::move(socket));
        }
      }
    } else if (errno == EAGAIN) {
      break;
    } else if (errno != ECONNABORTED) {
      // After EMFILE or ENOMEM the listener stays readable, so the loop would spin.
      report_warning(make_system_error("cannot accept a connection").value().message);
      set_accepting(false);
      is_accept_paused_ = true;
      break;
    }
  }
  maintenance_time_ = std::min(maintenance_time_, read_boot_clock() + Admission::kClockInterval);
}

void Transport::start_accepted_connection(FileDescriptor socket, const SocketAddress& peer,
                                          const Address& node_address) {
  AcceptPolicy policy{.secret = key_ring_.secret.value_or(options_.credential.key),
                      .next_secret = key_ring_.next_secret,
                      .token_key = key_ring_.token_key,
                      .is_unix_socket = peer.storage.ss_family == AF_UNIX,
                      .node_address = node_address,
                      .bound_address = node_address};
  std::string peer_name = "unix";
  bool is_peer_local = true;
  if (!policy.is_unix_socket) {
    const Address peer_address = to_address(*peer.get());
    peer_name = format_address(peer_address);
    is_peer_local = is_local_address(peer_address);
    policy.requires_tls = requires_tls(is_peer_local);
    policy.bound_address = get_bound_address(socket.get()).value_or(node_address);
  }
  configure_socket(socket.get(), peer.storage.ss_family, is_peer_local);
  Connection& connection = add_connection(peer_name, policy);
  if (policy.is_unix_socket) {
    connection.refuse_descriptors();
  }
  admission_.start_handshake(connection.get_id(), read_boot_clock());
  connection.start_io(std::move(socket), policy.is_unix_socket ? *context_.client_handshake_epoll
                                                               : *context_.arrival_epoll);
}

// Peers without a credential must not be able to lock out those that have one.
bool Transport::evict_oldest_handshake() {
  const std::optional<ConnectionId> connection_id = admission_.take_oldest_handshake();
  if (connection_id) {
    close(*connection_id);
  }
  return connection_id.has_value();
}

void Transport::admit_connection(Connection& connection) {
  const Principal& principal = *connection.get_principal();
  if (const auto result = admission_.finish_handshake(connection.get_id(), principal,
                                                      connection.is_marked_as_node());
      !result) {
    send(connection.get_id(), FrameType::kRefusal, {to_bytes(result.error().message)}, {});
    connection.flush_output();
    connection.fail_with_error(result.error());
    return;
  }
  if (connection.has_requested_rings() && admission_.admit_rings(connection.get_id())) {
    connection.offer_rings();
  }
  connection.set_handler(accept_handler_);
  accept_handler_->handle_accept(connection.get_id(), principal);
}

void Transport::handle_event(EventKey key, std::uint32_t events) {
  if (key.source == EventSource::kListener) {
    has_background_input_ = true;
    accept_connections(listeners_[key.id]);
  } else if (key.source == EventSource::kBackground && key.id == kControlEpollIndex) {
    has_control_event_ = true;
  } else if (key.source == EventSource::kBackground && key.id == kCacheEpollIndex) {
    handle_background_events(*context_.cache_epoll);  // One connection, since its batch is 1.
  } else if (key.source == EventSource::kBackground) {
    has_background_input_ = has_handshake_event_ = true;
    if (key.id == kArrivalEpollIndex) {
      handle_background_events(*context_.arrival_epoll);
    }
  } else if (key.source == EventSource::kIoThreads) {
    context_.offloader.handle_signal();
  } else {
    handle_connection_event(key, events);
  }
}

void Transport::handle_connection_event(EventKey key, std::uint32_t events) {
  Connection* connection = find_open_connection(ConnectionId{key.id});
  if (connection == nullptr) {
    return;
  }
  if (!connection->has_started_handshake() && admission_.is_handshake_late(connection->get_id())) {
    connection->fail_with_error(
        {ErrorCode::kBusy, fmt::format("the handshake cannot end within handshake_timeout={}s",
                                       to_seconds(options_.handshake_timeout))});
    return;
  }
  connection->handle_events(events);
  limit_token_input(*connection);
}

void Transport::finish_events() {
  if (std::exchange(has_handshake_event_, false)) {
    handle_background_events(*context_.client_handshake_epoll);
  }
  if (std::exchange(has_control_event_, false) ||
      (control_input_time_ != kNever && read_boot_clock() >= control_input_time_)) {
    handle_control_events();
  }
  has_handshake_backlog_ =
      std::exchange(has_background_input_, false) && admission_.has_pending_handshake();
  if (maintenance_time_ != kNever) {
    if (const Time now = read_boot_clock(); now >= maintenance_time_) {
      run_maintenance(now);
    }
  }
  if (!context_.recent_input_ids.empty()) {
    restore_delayed_acks(read_boot_clock());
  }
  destroy_closed_connections();
  context_.socket_closer.close_deferred_sockets();
}

// The kernel repeats a lost SYN only after 1 s and 3 s, which outlasts the election timeout.
void Transport::retry_pending_connects(Time now) {
  for (; !pending_connects_.empty() && pending_connects_.front().retry_time <= now;
       pending_connects_.pop_front()) {
    const auto [connection_id, address, retry_time, retry_count] = pending_connects_.front();
    Connection* connection = find_open_connection(connection_id);
    if (connection == nullptr || !connection->is_connecting()) {
      continue;
    }
    if (auto socket = connect_socket(to_tcp_socket_address(address), is_local_address(address))) {
      connection->start_io(std::move(*socket), context_.epoll);
    }
    if (retry_count + 1 < kMaxConnectRetryCount) {
      pending_connects_.push_back(
          {connection_id, address, now + kConnectRetryInterval, retry_count + 1});
    }
  }
  if (!pending_connects_.empty()) {
    maintenance_time_ = std::min(maintenance_time_, pending_connects_.front().retry_time);
  }
}

void Transport::run_maintenance(Time now) {
  admission_.advance_clock(now);
  while (const std::optional<ConnectionId> connection_id = admission_.take_expired_handshake()) {
    if (Connection* connection = find_open_connection(*connection_id)) {
      connection->fail_with_error(
          {ErrorCode::kBusy, fmt::format("no handshake within handshake_timeout={}s",
                                         to_seconds(options_.handshake_timeout))});
    }
  }
  if (std::exchange(is_accept_paused_, false)) {
    set_accepting(true);
  }
  if (now >= next_trim_time_) {
    context_.pool.trim_buffers();
    next_trim_time_ = now + kTrimInterval;
  }
  maintenance_time_ = admission_.has_pending_handshake() ? now + Admission::kClockInterval : kNever;
  retry_pending_connects(now);
}

// It only saves packets, so the loop does not wake for it.
void Transport::restore_delayed_acks(Time now) {
  if (now < delayed_ack_time_) {
    return;
  }
  delayed_ack_time_ = now + kDelayedAckInterval;
  std::erase_if(context_.recent_input_ids, [this](ConnectionId connection_id) {
    Connection* connection = find_open_connection(connection_id);
    return connection == nullptr || connection->restore_delayed_acks();
  });
}

void Transport::destroy_closed_connections() {
  // A handler that reconnects may add a failed connection, which waits for the next iteration.
  for (const ConnectionId connection_id : std::exchange(context_.closed_ids, {})) {
    const auto node = connections_.extract(connection_id);
    admission_.remove_connection(connection_id);
    if (ConnectionHandler* handler = node.mapped()->get_handler()) {
      handler->handle_close(connection_id, *node.mapped()->get_close_reason());
    }
  }
}

Time Transport::get_deadline() const {
  const bool has_pending_work = !context_.unflushed_ids.empty() || !context_.closed_ids.empty() ||
                                context_.has_observed_queue_shrunk;
  return has_pending_work ? Time{} : std::min(maintenance_time_, control_input_time_);
}

void Transport::report_warning(const std::string& message) {
  if (const Time now = read_boot_clock(); options_.warning_handler && now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    options_.warning_handler(message);
  }
}

}  // namespace ramvol::net
