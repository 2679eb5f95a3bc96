// One stream socket: moves bytes between it, its ConnectionProtocol and its handler.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "auth/client_credential.h"
#include "base/file_descriptor.h"
#include "base/listener.h"
#include "net/connection_protocol.h"
#include "net/epoll.h"
#include "net/frame_codec.h"
#include "net/offloader.h"
#include "net/tcp_counters.h"
#include "net/transport_options.h"
#include "net/untrusted_socket.h"

namespace ramvol::net {

class Connection;

// The state that the connections of one loop share.
struct ConnectionContext {
  Epoll& epoll;
  const TransportOptions& options;
  // Called when an accepted connection is authenticated. Sets its handler or fails it.
  std::function<void(Connection&)> admit_connection;
  std::function<void(const std::string&)> report_warning;
  ClientCredential credential;  // Of the outbound connections.
  PayloadObserver* payload_observer = nullptr;
  // The first has each accepted TCP connection until its first input. It keeps those of nodes for
  // their key exchange, and passes the others on to the second.
  Epoll* arrival_epoll = nullptr;
  Epoll* client_handshake_epoll = nullptr;
  Epoll* control_epoll = nullptr;  // If set, it watches the connections that carry kControl frames.
  // Has the connections between node caches, of which each iteration serves one. So a write waits
  // for one slice of their input, however many nodes send chunks. Null without a listener.
  Epoll* cache_epoll = nullptr;

  SocketCloser socket_closer;
  Offloader offloader{options.offload, epoll};
  BufferPool pool;
  std::vector<ConnectionId> unflushed_ids;
  std::vector<ConnectionId> recent_input_ids;        // See Connection::restore_delayed_acks().
  std::vector<ConnectionId> closed_ids;              // Closed, and not yet destroyed.
  std::vector<std::vector<iovec>> spare_part_lists;  // Keep their capacity between flushes.
  bool has_observed_queue_shrunk = false;
};

class Connection {
 public:
  // `peer_name` appears in warnings. The other arguments construct the ConnectionProtocol.
  template <typename... ProtocolArguments>
  Connection(ConnectionContext& context, ConnectionId id, std::string peer_name,
             const ProtocolArguments&... protocol_arguments)
      : context_(context),
        id_(id),
        peer_name_(std::move(peer_name)),
        protocol_(context.pool, protocol_arguments...),
        decoder_(context.pool) {}

  // Takes a socket that is connected or connecting. `epoll` watches it until the first frame of a
  // type other than kControl arrives, and context.epoll from then on.
  void start_io(FileDescriptor socket, Epoll& epoll);
  // Call it with an outbound connection. Returns false, and closes the connection, if it could not
  // start its handshake with the current credential.
  bool start_outbound();
  [[nodiscard]] bool is_outbound() const { return outbound_key_.has_value(); }
  [[nodiscard]] bool has_started_handshake() const { return protocol_.has_started_handshake(); }
  // Returns whether the Hello of an accepted connection has kNodeMark.
  [[nodiscard]] bool is_marked_as_node() const { return is_marked_as_node_; }
  // Call it before start_io() with an accepted Unix socket.
  void refuse_descriptors() { refuses_descriptors_ = true; }

  // Returns whether the peer's kernel has yet to answer the SYN. Nothing has been sent until then,
  // so start_io() may be called again with another socket.
  [[nodiscard]] bool is_connecting() const {
    return read_tcp_counters(socket_.get()).is_connecting;
  }

  [[nodiscard]] IpAddress get_peer_ip() const {
    return get_peer_address(socket_.get()).value_or(Address{}).ip;
  }

  [[nodiscard]] bool is_retransmitting() const {
    return read_tcp_counters(socket_.get()).is_retransmitting;
  }

  [[nodiscard]] ConnectionId get_id() const { return id_; }
  [[nodiscard]] const std::optional<Principal>& get_principal() const {
    return protocol_.get_principal();
  }
  void replace_principal(const Principal& principal) { protocol_.replace_principal(principal); }
  [[nodiscard]] ConnectionHandler* get_handler() const { return handler_; }
  void set_handler(ConnectionHandler* handler) { handler_ = handler; }
  [[nodiscard]] const std::optional<CloseReason>& get_close_reason() const { return close_reason_; }

  void populate_output_ring() const {
    if (rings_) {
      rings_->populate_output();
    }
  }

  // Of an accepted connection, right after its handshake.
  void offer_rings();
  [[nodiscard]] bool has_requested_rings() const { return protocol_.uses_shared_memory(); }
  [[nodiscard]] bool holds_input_buffer() const {
    return !close_reason_ && decoder_.holds_buffer();
  }

  void handle_events(std::uint32_t events);

  // Borrows `bytes` until the next flush_output().
  void stage_bytes(Bytes bytes);
  void flush_output();
  [[nodiscard]] std::size_t get_queued_bytes() const {
    return staged_bytes_ + protocol_.get_queued_bytes() +
           (offloaded_output_ ? offloaded_output_->queued_bytes.load() : 0);
  }
  // Makes the loop run its pollers the next time that the socket takes bytes.
  void observe_queue();

  // Call it in intervals above TCP's delay of 40 ms while the connection is in recent_input_ids.
  // Returns whether to remove it from there.
  bool restore_delayed_acks();

  // See Runtime.
  bool check_transfer_progress();

  // Each closes the socket and adds the connection to closed_ids. None calls the handler.
  void close_socket(CloseReason reason);
  void fail_with_error(const Error& error);
  void fail_with_errno(int errno_value);

 private:
  enum class InputAge : std::uint8_t { kThisInterval, kPreviousInterval, kOlder };

  [[nodiscard]] EventKey get_event_key() const {
    return {EventSource::kConnection, get_value(id_)};
  }

  bool watch_socket(Epoll& epoll);
  [[nodiscard]] bool peek_node_mark() const;
  void handle_ring_events(std::uint32_t events);
  void receive_input();
  std::size_t receive_bytes(MutableBytes space);
  ssize_t read_socket(MutableBytes space);
  std::size_t take_ring_result(const Result<std::size_t>& byte_count);

  void accept_rings(const FileDescriptor& memory);
  void consume_input(Bytes input);
  void advance_handshake(Bytes& input);
  [[nodiscard]] Epoll& select_epoll(FrameType type) const;
  void dispatch_frames();
  void handle_denial(Bytes body);
  bool report_payload_prefix(const Frame& frame, std::size_t payload_bytes);

  void schedule_flush();
  bool offload_staged_parts();
  void send_staged_parts();
  void send_queued_output();
  std::size_t send_parts(std::span<iovec> parts);
  void set_blocked(bool is_blocked);

  ConnectionContext& context_;
  ConnectionId id_;
  std::string peer_name_;
  std::optional<Key> outbound_key_;  // Of the credential with which this process has connected.
  FileDescriptor socket_;
  Epoll* epoll_ = nullptr;              // Watches socket_.
  std::shared_ptr<SharedRings> rings_;  // If set, the socket carries only signals.
  ConnectionHandler* handler_ = nullptr;
  ConnectionProtocol protocol_;
  FrameDecoder decoder_;
  std::vector<iovec> staged_parts_;
  std::size_t staged_bytes_ = 0;
  std::shared_ptr<OffloadedOutput> offloaded_output_;  // Null unless the last flush was offloaded.
  TcpCounters checked_counters_;
  bool has_unchecked_input_ = false;  // Of the handshake, since check_transfer_progress().
  std::optional<CloseReason> close_reason_;
  InputAge input_age_ = InputAge::kOlder;
  bool has_received_frame_ = false;
  bool refuses_descriptors_ = false;
  bool is_marked_as_node_ = false;
  bool is_flush_scheduled_ = false;
  bool is_blocked_ = false;  // The output is full, and EPOLLOUT or a signal is requested.
  bool is_queue_observed_ = false;
};

}  // namespace ramvol::net
