// One data connection to each node that the owner sends to, shared by all groups or attachments.
// A link names the node by incarnation, so it never reaches a successor at the same address. It
// reconnects by itself while it is in use. If the node is silent, the link probes paths through
// other nodes, and uses the first that works until the direct path works again.
//
// A node whose kernel acknowledges every byte, and whose daemon answers on no connection, is busy
// or paused. More connections would only add to its backlog, so its link waits some seconds longer.
//
// From its first scan on, a link also has a control connection, which carries no payload. A
// client's link has one only on request.
//
// A node can have thousands of clients. So a client's link that closes while it awaits no frame
// stays closed until acquire_connection(), which an owner with open requests calls after kClosed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "base/backoff.h"
#include "base/runtime.h"
#include "link/flow_controller.h"
#include "link/loss_prober.h"
#include "link/path_prober.h"
#include "wire/configuration.h"
#include "wire/peer_messages.h"

namespace ramvol {

enum class LinkEvent : std::uint8_t {
  kOpened,   // Frames that were sent before this may have been lost.
  kClosed,   // Frames in flight may have been lost.
  kRefused,  // A hint that the anchor is dead. Reported once until the link opens again.
  kDenied,   // The node rejected the credential.
};

class LinkListener {
 public:
  virtual ~LinkListener() = default;

  virtual void handle_link_frame(Incarnation node, const Frame& frame) = 0;
  virtual void handle_link_event(Incarnation node, LinkEvent event) = 0;
};

class LinkTable final : public ConnectionHandler {
 public:
  // `own_hello` gives the role and the sender of the outbound connections.
  // Without `control_role`, the links have no control connections.
  LinkTable(Runtime& runtime, FlowController& flow, LinkListener& listener, const Hello& own_hello,
            std::optional<Hello::Role> control_role)
      : runtime_(runtime),
        flow_(flow),
        listener_(listener),
        own_hello_(own_hello),
        control_role_(control_role) {}
  ~LinkTable() override;

  // Closes each link to another machine that has been unused for `timeout`. A link's timeout
  // doubles each time, which limits the handshakes of an owner that sends at longer intervals.
  void set_idle_timeout(Duration timeout) { idle_timeout_ = timeout; }

  // Returns the connection to send on, and from then on expects the node to send something. While
  // the link is not open, connects and returns kNoConnection; kOpened follows on success. A member
  // without an address is only reached over an existing connection.
  ConnectionId acquire_connection(const Member& member);

  // Returns the control connection while the data connection is late or this machine's link is
  // congested, and otherwise kNoConnection. Send a copy of each control message on it: either may
  // be waiting for a retransmission.
  ConnectionId find_bypass_connection(Incarnation node);
  // A client calls it with each request that may cause or have to pass a payload.
  void request_control_connection(Incarnation node);
  // Returns the control connection to send on, or kNoConnection. The first call for an open link
  // starts it, without kControlDelay.
  ConnectionId acquire_control_connection(Incarnation node);
  // Returns whether a control message would arrive promptly, and after all earlier frames.
  [[nodiscard]] bool is_ordered(Incarnation node) const;
  // Returns the link's connection if it is open. Neither connects nor expects an answer.
  [[nodiscard]] ConnectionId find_connection(Incarnation node) const;
  // The same, but the link does not count as idle.
  ConnectionId keep_connection(Incarnation node);

  // Closes the link until its next use, so that the node sends no more answers on it.
  void release_connection(Incarnation node);

  // Returns whether the link awaits a frame, and was seen to move bytes within the last 2 s.
  [[nodiscard]] bool is_transferring(Incarnation node) const;

  // Returns whether parts of a frame have been arriving for over half a second, the last within 2
  // s.
  [[nodiscard]] bool is_receiving_large_frame(Incarnation node) const;

  // Returns whether payloads wait in either direction, for credit or on the way, and are moving.
  [[nodiscard]] bool is_backlog_moving(Incarnation node, Duration max_age = Duration::max()) const;
  // Returns whether another incarnation has answered at the node's address.
  [[nodiscard]] bool is_gone(Incarnation node) const;
  // Returns whether the link has reported kRefused since it was last open.
  [[nodiscard]] bool is_refused(Incarnation node) const;

  // Returns whether the last connection or attempt has failed, and none has opened since.
  [[nodiscard]] bool has_failed(Incarnation node) const;

  // See FlowController. It covers the data connections of all links.
  [[nodiscard]] Duration measure_queueing_delay() const;

  // Returns whether a padded probe of the link's path has taken as long as a retransmission. Each
  // probe costs a connection, and the calls start about two in a second.
  bool probe_packet_loss(Incarnation node);

  // A leader on `node` has reported that its link drops packets. That link may drop all its
  // warnings to some nodes, so this passes them on to every other link, at most once in half of
  // loss_memory.
  void forward_loss_warning(Incarnation node);
  // Returns whether such a warning has arrived within loss_memory, directly or forwarded.
  [[nodiscard]] bool has_loss_warning() const;

  // Returns the proxy of the connections that this side opens, if they have one.
  [[nodiscard]] std::optional<Address> find_proxy_address(Incarnation node) const;
  // Names a node that is likely to forward to `node`. Does nothing if there is no link to `node`.
  void suggest_proxy(Incarnation node, const Address& address);

  // Takes over a connection that the peer `node` opened. The owner must forward its later events.
  void adopt_connection(ConnectionId connection_id, Incarnation node);
  void adopt_control_connection(ConnectionId connection_id, Incarnation node);

  // Reconnects and detects silence. Returns the time of the next call.
  Time poll(Time now);

  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;

 private:
  struct Link {
    Incarnation node;
    Path path;                               // Of the connections that this side opens.
    std::vector<Address> suggested_proxies;  // The latest.
    ConnectionId connection_id{};
    ConnectionId control_id{};
    bool needs_control = false;
    bool has_control_answer = false;  // While the data connection has left a ping unanswered.
    bool is_daemon_stalled = false;   // At the last scan.
    bool has_used_control = false;    // Since the last scan.
    Time control_time{};              // When the side that opened the link opens that too.
    bool is_open = false;
    bool is_inbound = false;
    bool is_refused = false;
    bool is_gone = false;
    bool is_awaiting_frame = false;
    bool was_used = false;  // Since the last scan, it was acquired or has delivered a frame.
    Time use_time{};        // Of the last scan that has found was_used.
    int idle_close_count = 0;
    bool is_output_moving = false;  // At the last scan, TCP was sending a payload that is late.
    // Timeouts count scans, not time, so that a stall of this process closes nothing.
    int silent_scan_count = 0;
    int awaiting_scan_count = 0;
    int idle_scan_count = 0;
    int outage_scan_count = 0;    // Like silent_scan_count, over all attempts to connect.
    int stalled_scan_count = 0;   // Of this outage, which outage_scan_count omits.
    int transfer_scan_count = 0;  // Left until is_transferring() ends.
    Backoff backoff{1ms, 250ms};
    Time connect_time{};                          // The earliest next attempt.
    Time direct_probe_time{};                     // Of the next probe, while the path has a proxy.
    std::optional<Duration> min_round_trip_time;  // That probe_packet_loss() has seen.
    Time path_time = Time::min();                 // Of the last change of the path.
  };

  [[nodiscard]] Link* find_link(Incarnation node) const;
  Link& find_or_add_link(Incarnation node);
  void erase_unused_link(Link& link);

  [[nodiscard]] bool is_client() const { return own_hello_.role == Hello::Role::kClient; }
  static bool should_connect(const Link& link);
  [[nodiscard]] bool is_late(const Link& link) const;
  [[nodiscard]] FlowOptions get_flow_options(const Link& link, bool is_control) const;
  ConnectionId start_connection(Link& link, bool is_control);
  void close_connection(ConnectionId& connection_id);
  void connect_link(Link& link);
  void open_link(Link& link);
  void close_link(Link& link);
  void close_idle_link(Link& link);
  void check_idle_timeout(Link& link, Time now);
  void report_refusal(Link& link);
  void handle_hello(Link& link, const Frame& frame);
  [[nodiscard]] bool is_awaiting_accept(const Link& link) const;
  [[nodiscard]] bool is_acknowledged(ConnectionId connection_id) const;
  [[nodiscard]] bool may_carry_payload(const Link& link) const;
  [[nodiscard]] bool detect_stalled_daemon(const Link& link) const;
  [[nodiscard]] bool has_partial_frame(const Link& link) const;
  bool check_silence(Link& link);
  void start_control_connection(Link& link);
  void scan_control_connection(Link& link);
  // Timeouts count scans, so an idle timeout adds no scan between the periodic ones.
  [[nodiscard]] Time get_scan_time() const {
    return scan_time_ != kNever ? scan_time_ : idle_scan_time_;
  }
  void scan_links();
  [[nodiscard]] bool has_other_path(const Link& link, const Address& proxy_address) const;
  [[nodiscard]] bool is_silent_address(const Address& address) const;
  [[nodiscard]] std::vector<Address> select_proxies(const Link& link) const;
  [[nodiscard]] bool should_probe_proxies(const Link& link) const;
  void probe_paths(Link& link);
  void change_path(Incarnation node, const Path& path);

  Runtime& runtime_;
  FlowController& flow_;
  LinkListener& listener_;
  Hello own_hello_;
  std::optional<Hello::Role> control_role_;
  std::map<Incarnation, Link> links_;  // Ordered, so that a simulation is deterministic.
  // An index of `links_`, in which a lookup costs a cache miss for each level of the tree.
  absl::flat_hash_map<Incarnation, Link*> node_links_;
  // Includes inbound connections that a link receives on but does not send on.
  absl::flat_hash_map<ConnectionId, Link*> connection_links_;
  PathProber prober_{runtime_, std::bind_front(&LinkTable::change_path, this)};
  LossProber loss_prober_{runtime_};
  std::size_t scan_count_ = 0;
  Time loss_warning_time_ = Time::min();
  Time loss_forward_time_ = Time::min();
  Time scan_time_ = kNever;
  Time connect_time_ = kNever;
  std::optional<Duration> idle_timeout_;
  Time idle_scan_time_ = kNever;  // When the next idle timeout ends.
};

}  // namespace ramvol
