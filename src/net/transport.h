// The listeners and connections of one EventLoop. Runtime documents the methods that it shares.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "net/admission.h"
#include "net/connection.h"
#include "net/output_budget.h"
#include "net/socket.h"
#include "net/transport_options.h"

namespace ramvol::net {

class Transport {
 public:
  Transport(TransportOptions options, Epoll& epoll);
  ~Transport() { context_.offloader.stop_threads(); }

  void add_listener(FileDescriptor listener, const Address& node_address);
  void set_accept_handler(ConnectionHandler& handler);
  [[nodiscard]] Time get_backlog_deadline() const {
    return admission_.has_pending_handshake() ? backlog_deadline_ : Time{};
  }
  [[nodiscard]] bool has_handshake_backlog() const { return has_handshake_backlog_; }
  [[nodiscard]] bool has_unread_control_input() const { return has_unread_control_input_; }
  void set_control_input_interval(Duration interval) { control_input_interval_ = interval; }
  void set_payload_observer(PayloadObserver* observer) { context_.payload_observer = observer; }

  void set_key_ring(const KeyRing& key_ring);
  std::vector<ConnectionId> find_accepted_connections(
      const std::function<bool(ConnectionId, const Principal&)>& predicate);
  void replace_principal(ConnectionId connection_id, const Principal& principal);
  [[nodiscard]] const Error* find_credential_error() const {
    return context_.credential.find_error();
  }

  ConnectionId connect(const Address& address, ConnectionHandler& handler);
  void send(ConnectionId connection_id, FrameType type, std::initializer_list<Bytes> body,
            std::span<const Bytes> payload);
  void flush();
  Offloader& get_offloader() { return context_.offloader; }
  std::size_t get_queued_bytes(ConnectionId connection_id);
  bool check_transfer_progress(ConnectionId connection_id);
  bool is_connecting(ConnectionId connection_id);
  IpAddress get_peer_ip(ConnectionId connection_id);
  bool is_retransmitting(ConnectionId connection_id);
  void close(ConnectionId connection_id);
  bool is_local_address(const Address& address) {
    return local_addresses_.contains_address(address);
  }

  void populate_output_rings() const {
    for (const auto& [connection_id, connection] : connections_) {
      connection->populate_output_ring();
    }
  }

  // Only these two call connection handlers.
  void handle_event(EventKey key, std::uint32_t events);
  // Applies the timeouts and reports the closed connections. Follows each batch of events.
  void finish_events();

  // Called before the pollers run, which then see the current length of every queue.
  void start_polling() { context_.has_observed_queue_shrunk = false; }

  // Returns when the loop must run again even if no event arrives.
  [[nodiscard]] Time get_deadline() const;

 private:
  struct Listener {
    FileDescriptor socket;
    Address node_address;
  };

  struct PendingConnect {
    ConnectionId connection_id;
    Address address;
    Time retry_time;
    int retry_count = 0;
  };

  Connection* find_open_connection(ConnectionId connection_id);
  template <typename... Arguments>
  Connection& add_connection(const Arguments&... arguments);
  [[nodiscard]] bool requires_tls(bool is_peer_local) const;

  void create_background_epolls();
  enum class InputResult : std::uint8_t { kNone, kAllRead, kTimeSliceEnded };
  InputResult handle_background_events(Epoll& epoll);
  void handle_control_events();
  void handle_connection_event(EventKey key, std::uint32_t events);
  void set_accepting(bool is_accepting);
  void accept_connections(const Listener& listener);
  void start_accepted_connection(FileDescriptor socket, const SocketAddress& peer,
                                 const Address& node_address);
  bool evict_oldest_handshake();
  void admit_connection(Connection& connection);
  void limit_token_output(const Connection& connection);
  void limit_token_input(const Connection& connection);

  void retry_pending_connects(Time now);
  void run_maintenance(Time now);
  void restore_delayed_acks(Time now);
  void destroy_closed_connections();
  void report_warning(const std::string& message);

  TransportOptions options_;
  KeyRing key_ring_;
  ConnectionContext context_;
  FrameHeaderEncoder encoder_;
  absl::flat_hash_map<ConnectionId, std::unique_ptr<Connection>> connections_;
  ConnectionId last_connection_id_ = kNoConnection;
  LocalAddresses local_addresses_;
  std::deque<PendingConnect> pending_connects_;  // In the order of retry_time.

  std::vector<Listener> listeners_;
  // See ConnectionContext. The control plane's also has the handshakes after their key exchange.
  // Each gets a time slice, so a backlog of clients' key exchanges delays no node's handshake and
  // no heartbeat or request, and none of those delays the replicas.
  std::array<std::optional<Epoll>, 4> background_epolls_;
  Duration control_input_interval_{};
  Time control_input_time_ = kNever;  // Until then, the control plane's epoll wakes nobody.
  ConnectionHandler* accept_handler_ = nullptr;
  Time backlog_deadline_{};
  bool has_background_input_ = false;  // Since finish_events().
  bool has_control_event_ = false;     // The same. That input is read after all other events.
  bool has_handshake_event_ = false;   // The same, for the key exchanges of clients.
  bool has_handshake_backlog_ = false;
  bool has_unread_control_input_ = false;
  bool is_accept_paused_ = false;
  Admission admission_;
  OutputBudget output_budget_;
  OutputBudget input_budget_;  // Its queues are the buffers of incomplete frames.

  Time maintenance_time_ = kNever;
  Time delayed_ack_time_{};
  Time next_trim_time_{};
  Time next_warning_time_{};
};

}  // namespace ramvol::net
