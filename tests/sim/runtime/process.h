// The Runtime of one simulated process. A step is one iteration of its event loop: accept, read,
// poll and flush. Other processes run only between steps.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "auth/client_credential.h"
#include "base/runtime.h"
#include "sim/runtime/network.h"

namespace ramvol::sim {

// Thrown through production code to end its process at that instruction.
struct ProcessKilled {};

struct ProcessOptions {
  Principal principal = Principal::make_node();
  Key secret{};  // That this process starts with, unless `principal` has a ticket.
  CredentialSources credential_sources;
  // The host whose address counts as local, besides the process's own.
  const Host* colocated_host = nullptr;
  // Runs after each step that completed.
  std::function<void()> after_step;
  // Runs after ProcessKilled has unwound a step. May destroy the Process.
  std::function<void()> after_kill;
};

class Process : public Runtime {
 public:
  Process(Host& host, ProcessOptions options);
  ~Process() override;
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  // Runs `task` in the next step, so not while the host is paused.
  void post_task(std::function<void()> task);

  // Runs `task` now, even while the host is paused, and schedules a step. Returns false if the task
  // killed the process, which may then be destroyed.
  bool execute_task(const std::function<void()>& task);

  // Closes every connection and drops the queued frames. From then on the Runtime methods have no
  // effect, so destructors of production objects cannot send anything.
  void terminate_process();

  // Runtime.
  Time get_time() override { return host_.get_clock().read_time(); }
  WallTime get_wall_time() override {
    return WallTime(std::chrono::floor<std::chrono::seconds>(scheduler_.get_time() +
                                                             scheduler_.wall_time_offset));
  }
  std::uint64_t generate_random() override { return random_.generate(); }
  void add_poller(Poller& poller) override;
  void remove_poller(Poller& poller) override;
  void request_poll() override;
  void set_accept_handler(ConnectionHandler& handler) override;
  Time get_backlog_deadline() override { return {}; }  // A handshake takes no step.
  bool has_handshake_backlog() override {
    return host_.has_handshake_backlog || !host_.backlog_.empty();
  }
  bool has_unread_control_input() override { return !control_sockets_.empty(); }
  void set_key_ring(const KeyRing& key_ring) override;
  std::vector<ConnectionId> find_accepted_connections(
      const std::function<bool(ConnectionId, const Principal&)>& predicate) override;
  void replace_principal(ConnectionId connection_id, const Principal& principal) override;
  const Error* find_credential_error() override { return credential_.find_error(); }
  void set_payload_observer(PayloadObserver* observer) override { payload_observer_ = observer; }
  ConnectionId connect(const Address& address, ConnectionHandler& handler) override;
  void send(ConnectionId connection_id, FrameType type, std::initializer_list<Bytes> body,
            std::span<const Bytes> payload) override;
  void flush() override;
  void lend_memory(Bytes memory) override { lent_memory_ = memory; }
  std::uint64_t pass_send_barrier(std::uint64_t position) override;
  std::size_t get_queued_bytes(ConnectionId connection_id) override;
  bool check_transfer_progress(ConnectionId connection_id) override;
  IpAddress get_peer_ip(ConnectionId connection_id) override;
  bool is_retransmitting(ConnectionId connection_id) override;
  bool is_connecting(ConnectionId connection_id) override {
    const auto entry = sockets_.find(connection_id);
    return entry != sockets_.end() && !entry->second->has_reached_listener;
  }
  void close(ConnectionId connection_id) override;
  bool is_local_address(const Address& address) override;

  // For Network.
  void notify_readable(std::shared_ptr<Socket> socket);
  void notify_writable(ConnectionId connection_id);
  // Ordered by connection id.
  [[nodiscard]] std::vector<std::shared_ptr<Socket>> list_sockets() const;

 private:
  // A payload part that the sender must not change before flush().
  struct BorrowedPayload {
    Bytes bytes;
    std::uint32_t checksum;
  };

  struct SendBarrier {
    std::uint64_t position = 0;
    SimulatedTime pass_time{};
    std::vector<BorrowedPayload> payloads;
  };

  void verify_payloads(std::span<const BorrowedPayload> payloads, std::string_view end_name);
  void schedule_step(SimulatedTime time);
  void run_step();
  void charge_cpu_time(Duration duration);
  void charge_handshake(const Socket& socket);
  bool run_guarded(const std::function<void()>& action);
  void accept_connections();
  [[nodiscard]] std::optional<Principal> authenticate_initiator(const Socket& socket) const;
  void read_socket(const std::shared_ptr<Socket>& socket);
  void read_control_sockets();
  [[nodiscard]] bool is_payload_observed(const Packet& packet) const;
  void report_payload_prefix(const Socket& socket, const Frame& frame, std::size_t prefix_bytes);
  bool pause_inside_payload(const Socket& socket);
  void deliver_frame(const Socket& socket, const Packet& packet);
  Time run_pollers();
  void check_busy_loop(bool has_input);
  ConnectionId register_socket(const std::shared_ptr<Socket>& socket, ConnectionHandler& handler);

  Host& host_;
  Scheduler& scheduler_;
  Network& network_;
  ProcessOptions options_;
  Random random_;
  KeyRing key_ring_;
  ClientCredential credential_{{options_.principal, options_.secret}, options_.credential_sources};
  bool is_terminated_ = false;

  SimulatedTime next_step_time_ = SimulatedTime::max();
  SimulatedTime busy_end_time_{};  // See CpuCosts.
  SimulatedTime idle_period_start_time_{};
  std::uint64_t idle_step_count_ = 0;  // Steps without input since idle_period_start_time_.

  std::vector<Poller*> pollers_;  // A removed poller is null until the end of the step.
  std::vector<std::function<void()>> tasks_;
  ConnectionHandler* accept_handler_ = nullptr;
  PayloadObserver* payload_observer_ = nullptr;
  ConnectionId last_connection_id_{};
  absl::flat_hash_map<ConnectionId, std::shared_ptr<Socket>> sockets_;
  std::vector<std::shared_ptr<Socket>> readable_sockets_;
  std::deque<std::shared_ptr<Socket>> control_sockets_;  // Readable ones that wait for CPU time.
  std::vector<ConnectionId> flushable_connection_ids_;
  std::vector<BorrowedPayload> borrowed_payloads_;
  Bytes lent_memory_;
  std::vector<BorrowedPayload> lent_payloads_;  // Those that follow pending_barrier_.
  SendBarrier pending_barrier_;
  std::uint64_t passed_position_ = 0;
};

}  // namespace ramvol::sim
