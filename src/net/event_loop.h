// The production Runtime: epoll, sockets and CLOCK_BOOTTIME. Only wake() and stop() are
// thread-safe. Destroy the users of a loop before the loop.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "base/runtime.h"
#include "net/transport_options.h"

namespace ramvol {

namespace net {
class Epoll;
class Transport;
enum class PollingMode : std::uint8_t;
}  // namespace net

class EventLoop final : public Runtime {
 public:
  static Result<std::unique_ptr<EventLoop>> create(TransportOptions options);
  ~EventLoop() override;

  // Adopts a listening TCP or Unix socket (base/listener.h). `node_address` is the address by
  // which the cluster knows this node; a handshake that names another node is refused.
  void add_listener(FileDescriptor listener, const Address& node_address);

  // Faults in the shared memory through which the open connections send.
  void populate_output_rings() const;

  // Calls `callback` once per iteration while `descriptor` has one of epoll's `events` or an error.
  // The caller keeps the ownership, and calls unwatch_descriptor() before it closes the descriptor.
  //
  // With `sole_poller`, the callback gives no other poller any work without request_poll(). An
  // iteration that has no other event and no expired deadline then runs only that poller.
  Result<void> watch_descriptor(int descriptor, std::function<void()> callback,
                                std::uint32_t events = EPOLLIN, Poller* sole_poller = nullptr);
  // May be called from any callback, including that of `descriptor`.
  void unwatch_descriptor(int descriptor);

  // One iteration: waits for events, for the pollers' deadline or for `max_wait`, handles the
  // events, runs the pollers and flushes. Does not wait after request_poll() or send(). Must not
  // be called from a callback.
  void run_once(Duration max_wait = Duration::max());
  // Repeats run_once() until stop(). May be called again afterwards.
  void run();

  // Both are only for the thread that waits. The second returns the total duration of its polls.
  void set_polling_mode(net::PollingMode mode);
  [[nodiscard]] Duration get_polling_time() const;

  // Both are thread-safe and async-signal-safe. wake() ends the current or the next wait.
  void stop();
  void wake();
  // Returns the descriptor that both write to.
  [[nodiscard]] int get_wake_descriptor() const { return wake_event_.get(); }

  // The next five methods serve threads that share a loop under one mutex.

  // Like run_once(), and unlocks `lock` while it waits. Only one thread may be inside.
  void run_once(Duration max_wait, std::unique_lock<std::mutex>& lock);
  // Runs the pollers and flushes, without reading a socket. Must not be called from a callback.
  void run_pollers();
  // Returns the time by which run_once() must run even if no event arrives.
  [[nodiscard]] Time get_deadline() const;
  // Returns a descriptor that is readable while run_once() has events to handle, provided that
  // suspend_polling() was called after the last run_once().
  [[nodiscard]] int get_descriptor() const;
  void suspend_polling();

  Time get_time() override;
  WallTime get_wall_time() override;
  std::uint64_t generate_random() override;
  void add_poller(Poller& poller) override;
  void remove_poller(Poller& poller) override;
  void request_poll() override;
  void set_accept_handler(ConnectionHandler& handler) override;
  Time get_backlog_deadline() override;
  bool has_handshake_backlog() override;
  bool has_unread_control_input() override;
  void set_control_input_interval(Duration interval) override;
  void set_key_ring(const KeyRing& key_ring) override;
  std::vector<ConnectionId> find_accepted_connections(
      const std::function<bool(ConnectionId, const Principal&)>& predicate) override;
  void replace_principal(ConnectionId connection_id, const Principal& principal) override;
  const Error* find_credential_error() override;
  void set_payload_observer(PayloadObserver* observer) override;
  ConnectionId connect(const Address& address, ConnectionHandler& handler) override;
  void send(ConnectionId connection_id, FrameType type, std::initializer_list<Bytes> body,
            std::span<const Bytes> payload) override;
  void flush() override;
  void lend_memory(Bytes memory) override;
  std::uint64_t pass_send_barrier(std::uint64_t position) override;
  std::size_t get_queued_bytes(ConnectionId connection_id) override;
  bool check_transfer_progress(ConnectionId connection_id) override;
  bool is_connecting(ConnectionId connection_id) override;
  IpAddress get_peer_ip(ConnectionId connection_id) override;
  bool is_retransmitting(ConnectionId connection_id) override;
  void close(ConnectionId connection_id) override;
  bool is_local_address(const Address& address) override;

 private:
  struct DescriptorWatch {
    std::function<void()> callback;
    Poller* sole_poller = nullptr;
  };

  EventLoop(TransportOptions options, std::unique_ptr<net::Epoll> epoll, FileDescriptor wake_event);

  [[nodiscard]] Time get_wait_deadline(Duration max_wait) const;
  void handle_events(std::span<const epoll_event> events);
  // Returns false without running `poller` if all pollers must run.
  bool run_sole_poller(Poller& poller);

  std::unique_ptr<net::Epoll> epoll_;
  std::unique_ptr<net::Transport> transport_;
  FileDescriptor wake_event_;
  std::atomic<bool> is_stop_requested_ = false;

  absl::flat_hash_map<int, std::shared_ptr<DescriptorWatch>> descriptor_watches_;
  std::vector<Poller*> pollers_;  // A removed poller is null until the end of run_pollers().
  Time poller_deadline_ = kNever;
  bool is_poll_requested_ = true;
  bool is_dispatching_ = false;

  std::array<std::uint64_t, 32> random_values_{};
  std::size_t random_value_count_ = 0;
};

}  // namespace ramvol
