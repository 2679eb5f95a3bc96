// Simulated TCP connections between hosts, and their faults.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/runtime.h"
#include "sim/runtime/host.h"
#include "sim/runtime/machine_link.h"

namespace ramvol::sim {

struct NetworkOptions {
  Duration min_latency = 50us;  // One way.
  Duration max_latency = 200us;
  double bytes_per_second = 1e9;  // Of each direction of each connection.
  // Of each direction of each host. Its connections share it, first in, first out. 0: unlimited.
  double host_bytes_per_second = 0;
  // A short frame waits only for its own connection, as where a host's queue is short and TCP holds
  // the backlog of each connection.
  bool has_fair_host_queues = false;
  // A delivery includes the frames of its connection that are due within this time. That saves
  // events, as one packet carries many small frames.
  Duration coalescing_time{};
  std::size_t socket_buffer_bytes = 1 * kMiB;  // Sent and not yet read by the receiving process.
  // A blocked packet is retransmitted after 200 ms. If this is set the interval doubles each time,
  // as in Linux, so an old connection stays silent long after a partition has healed.
  bool has_retransmission_backoff = false;
};

// Faults that TCP itself never has. Each probability applies to one frame.
struct FrameFaults {
  // These three affect only the frames of the protocols between replicas.
  double drop_probability = 0;
  double repeat_probability = 0;
  double delay_probability = 0;  // Later frames overtake a delayed one.
  Duration max_delay = 3s;

  double payload_flip_probability = 0;  // Affects every frame that has a payload.
};

enum class FrameAction : std::uint8_t { kDeliver, kDrop, kHold };
using FrameFilter =
    std::function<FrameAction(const Host& source, const Host& destination, const Frame& frame)>;

using FrameObserver = std::function<void(const Host& source, const Frame& frame)>;
using ConnectObserver = std::function<void(const Host& source, const Host& destination)>;

struct Packet {
  enum class Kind : std::uint8_t { kFrame, kAccepted, kClosed };

  Kind kind = Kind::kFrame;
  FrameType frame_type{};
  CloseReason close_reason = CloseReason::kBroken;
  std::size_t body_bytes = 0;
  std::string content;             // The body, then the payload.
  std::size_t unstored_bytes = 0;  // Take time on the links, in addition to `content`.
  SimulatedTime arrival_time{};

  [[nodiscard]] Frame get_frame() const;
  [[nodiscard]] std::size_t get_wire_bytes() const { return content.size() + unstored_bytes; }
};

using PacketEditor =
    std::function<void(const Host& source, const Host& destination, Packet& packet)>;

// One end of a connection. Both ends share one allocation and one reference count.
struct Socket {
  Host* host = nullptr;
  std::uint64_t boot_count = 0;  // Of the host. A reboot silently closes the socket.
  Socket* peer = nullptr;
  Principal principal;  // On the accepting end.
  Key initiator_key{};  // On both ends.
  bool is_outbound = false;
  bool is_from_node = false;             // On the accepting end.
  bool has_unchecked_handshake = false;  // For Runtime::check_transfer_progress().

  ConnectionId connection_id{};  // In the host's process. None while in the backlog.
  ConnectionHandler* handler = nullptr;
  bool has_reached_listener = false;
  bool is_established = false;
  bool is_closed = false;
  bool has_sent_close = false;
  bool has_lost_acknowledgement = false;  // Of the packet that was delivered last.
  // From when its kernel probes the path. Only an outbound socket that awaits its first frame does.
  SimulatedTime keepalive_time = SimulatedTime::max();

  std::deque<Packet> queued_packets;  // In the sending process, so lost if that crashes.
  std::size_t queued_bytes = 0;
  bool is_queue_observed = false;     // The process may be waiting for queued_bytes to shrink.
  std::deque<Packet> unsent_packets;  // In the kernel, between two machines with links.
  CongestionState congestion;
  std::deque<Packet> sent_packets;  // In the kernel or on the wire.
  std::size_t unread_bytes = 0;     // Sent and not yet read by the peer's process.
  SimulatedTime link_idle_time{};
  std::deque<Packet> received_packets;
};

// Hosts must outlive every event of the scheduler.
class Network {
 public:
  Network(Scheduler& scheduler, Random random, NetworkOptions options);

  [[nodiscard]] Scheduler& get_scheduler() const { return scheduler_; }

  // Blocks one direction. Packets wait, and arrive by retransmission after the link is unblocked.
  // A new connection needs both directions.
  void block_link(const Host& source, const Host& destination);
  void unblock_link(const Host& source, const Host& destination);
  // Like block_link(), from the first packet of each connection that exceeds a typical MTU.
  void block_large_packets(const Host& source, const Host& destination);
  // Blocks both directions between the two hosts.
  void partition_hosts(const Host& first, const Host& second);
  // Blocks everything to and from `host`, also for hosts that are added later.
  void isolate_host(const Host& host);
  void reconnect_host(const Host& host);
  void heal_partitions();

  void set_latency(Duration latency) { options_.min_latency = options_.max_latency = latency; }

  // Overrides NetworkOptions::bytes_per_second for one direction.
  void set_link_rate(const Host& source, const Host& destination, double bytes_per_second);

  // Resets each connection of the host's process with the given probability.
  void reset_connections(Host& host, double probability = 1);

  void set_frame_faults(const FrameFaults& faults) { frame_faults_ = faults; }
  // Sends the frames that FrameFaults have delayed, or will repeat, now.
  void release_delayed_frames();

  // The filter sees each frame as it leaves its process. An empty filter delivers every frame.
  void set_frame_filter(FrameFilter filter) { frame_filter_ = std::move(filter); }
  // Like a filter that delivers everything. It belongs to the cluster's checks.
  void set_frame_observer(FrameObserver observer) { frame_observer_ = std::move(observer); }
  // The observer sees each attempt to connect, also one that never arrives.
  void set_connect_observer(ConnectObserver observer) { connect_observer_ = std::move(observer); }
  // The editor may change each frame before the observer and the filter see it.
  void set_packet_editor(PacketEditor editor) { packet_editor_ = std::move(editor); }
  // Sends the held frames. They arrive even if their sender has closed the connection or crashed
  // since, unless the receiver has closed it.
  void release_held_frames();

  [[nodiscard]] std::uint64_t get_frame_count() const { return frame_count_; }

  // Returns the other end of each connection of the host's process.
  [[nodiscard]] static std::vector<const Host*> list_connected_hosts(const Host& host);

  // Returns whether the host at `address` has the same MachineLink as `host`.
  [[nodiscard]] bool is_on_same_machine(const Host& host, const Address& address) const;

  // The rest is for Host and Process.

  Address register_host(Host& host);
  Random create_random() { return random_.create_child(); }

  std::shared_ptr<Socket> connect_socket(Host& source, const Address& address,
                                         const Principal& principal);
  void accept_socket(const std::shared_ptr<Socket>& socket);
  // Moves queued packets into the socket buffer while it has space.
  void transmit_packets(const std::shared_ptr<Socket>& socket);
  // Returns whether either end is in the middle of sending a packet that can arrive.
  [[nodiscard]] bool is_transferring(const Socket& socket) const;
  // The hosts that share a MachineLink have the address of the first of them.
  [[nodiscard]] IpAddress get_machine_ip(const Host& host) const;
  [[nodiscard]] bool is_retransmitting(const Socket& socket) const;
  // Removes the first received packet.
  Packet read_packet(Socket& socket);
  void close_socket(const std::shared_ptr<Socket>& socket);
  // Call it before any host is destroyed. From then on a close does not use the other end's host.
  void shut_down() { is_shut_down_ = true; }

 private:
  [[nodiscard]] bool is_reachable(const Host& source, const Host& destination) const;
  [[nodiscard]] bool can_deliver_packet(const Socket& sender) const;  // The first sent one.
  [[nodiscard]] Duration get_next_timeout(Duration timeout) const;
  Duration draw_latency();
  // Occupies a link, and returns when it has carried `packet`.
  SimulatedTime occupy_link(SimulatedTime& idle_time, const Packet& packet,
                            double bytes_per_second) const;

  void deliver_connect(const std::shared_ptr<Socket>& socket, Duration retransmission_timeout);
  void send_frame(const std::shared_ptr<Socket>& socket, Packet packet);
  // Does nothing if the frame has been released.
  void send_delayed_frame(std::uint64_t frame_index);
  void send_close(const std::shared_ptr<Socket>& socket, CloseReason reason);
  void send_packet(const std::shared_ptr<Socket>& socket, Packet packet);
  void send_segments(const std::shared_ptr<Socket>& socket);
  void schedule_delivery(const std::shared_ptr<Socket>& socket, Packet packet, SimulatedTime time);
  void deliver_packets(const std::shared_ptr<Socket>& socket, Duration retransmission_timeout);

  Scheduler& scheduler_;
  Random random_;
  NetworkOptions options_;
  FrameFaults frame_faults_;
  FrameFilter frame_filter_;
  FrameObserver frame_observer_;
  ConnectObserver connect_observer_;
  PacketEditor packet_editor_;
  std::map<Address, Host*> hosts_;
  std::set<std::pair<const Host*, const Host*>> blocked_links_;       // Never iterated.
  std::set<std::pair<const Host*, const Host*>> small_packet_links_;  // Never iterated.
  std::set<const Host*> isolated_hosts_;                              // Never iterated.
  std::map<std::pair<const Host*, const Host*>, double> link_rates_;  // Never iterated.
  std::vector<std::pair<std::shared_ptr<Socket>, Packet>> held_frames_;
  std::map<std::uint64_t, std::pair<std::shared_ptr<Socket>, Packet>> delayed_frames_;
  std::uint64_t frame_count_ = 0;
  bool is_shut_down_ = false;
};

}  // namespace ramvol::sim
