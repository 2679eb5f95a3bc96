// Schedules the payloads of all connections of one process (journal/design/flow-control.md).
//
// A payload needs credit from its receiver, a grant of this process's own budget, and space in the
// window of its connection. Until then it waits with its owner, who asks again in every poll. A
// frame that is larger than its credit is copied, and sent in chunks. Frames without a payload
// need no credit. No promise about safety depends on any of this.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/runtime.h"
#include "link/budget.h"
#include "link/congestion_limit.h"
#include "link/loss_attribution.h"

namespace ramvol {

// Every method ignores a connection that was not added, or treats it as unlimited.
class FlowController {
 public:
  FlowController(Runtime& runtime, const FlowTuning& tuning) : runtime_(runtime), tuning_(tuning) {}

  [[nodiscard]] const FlowTuning& get_tuning() const { return tuning_; }
  void skip_fast_start() { limit_.skip_fast_start(); }

  // `tenant_id` is that of a client. A connection between nodes has the default one.
  void add_connection(ConnectionId connection_id, FlowOptions options,
                      TenantId tenant_id = kDefaultTenantId);
  void remove_connection(ConnectionId connection_id);
  [[nodiscard]] bool has_connection(ConnectionId id) const { return peers_.contains(id); }

  // Returns whether `flow` may now send a frame with `payload_bytes`.
  [[nodiscard]] bool acquire_turn(ConnectionId connection_id, Flow& flow,
                                  std::size_t payload_bytes);
  // Like Runtime::send(), and after the earlier frames of this method. Runtime::send() itself may
  // overtake those, and must not be given a payload.
  void send_frame(ConnectionId connection_id, FrameType type, std::initializer_list<Bytes> body,
                  std::span<const Bytes> payload = {});
  // Gives the class kOverdue to the frames that have had their turn, but are not yet sent whole.
  void mark_frames_overdue(ConnectionId connection_id);
  // Call it for every received frame. Returns nothing for one of flow control, and joins the chunks
  // of a payload. The result is valid until the next call.
  std::optional<Frame> receive_frame(ConnectionId connection_id, const Frame& frame);
  // While paused, the other end gets no further credit.
  void set_paused(ConnectionId connection_id, bool is_paused);
  void send_ping(ConnectionId connection_id) { send_flags(connection_id, FlowStatus::kIsPing); }
  // Sends a status with these flags in the next poll.
  void send_flags(ConnectionId connection_id, std::uint16_t flags);
  // TCP is repeating a payload of the connection, although its path passes other packets.
  void record_dropped_payload(ConnectionId connection_id);
  // Call it after the owners of payloads have run. Returns the time of the next call.
  Time poll(Time now);

  // These describe this machine's own link, as of the latest poll. See CongestionLimit.
  [[nodiscard]] bool is_congested() const { return is_congested_; }
  [[nodiscard]] bool is_saturated() const { return is_saturated_; }
  [[nodiscard]] bool is_lossy() const { return is_lossy_; }
  // Within loss_memory. is_lossy() needs recent answers, which the worst losses leave out.
  [[nodiscard]] bool was_lossy() const { return was_lossy_; }
  // Returns by how much the newest answered ping to another machine has taken longer than a typical
  // buffer explains. A late ping causes others, so that lasts only while the own link delays all.
  [[nodiscard]] Duration get_excess_delay() const;
  [[nodiscard]] std::uint64_t get_limit_bytes() const { return limit_.get_bytes(); }

  // Of the traffic that has arrived between this process and other machines.
  struct Totals {
    std::uint64_t output_bytes = 0;
    std::uint64_t input_bytes = 0;
    // The round trips that show no queue, and those that show one but no retransmission timeout.
    std::uint64_t prompt_pong_count = 0;
    std::uint64_t queued_pong_count = 0;
  };
  [[nodiscard]] const Totals& get_totals() const { return totals_; }

  struct State {
    Duration ping_age{};  // Of an unanswered ping.
    Duration round_trip_time{};
    std::size_t queued_bytes = 0;
    std::uint64_t in_flight_bytes = 0;  // Of the payloads that are sent, and not acknowledged.
    bool is_local = false;              // Within this machine.
  };
  [[nodiscard]] State get_state(ConnectionId connection_id) const;
  // Returns the lower median of the queueing delays to the other machines that have answered a ping
  // on one of these connections in the last second, or zero for fewer than two. Only this machine
  // can delay most of them.
  [[nodiscard]] Duration measure_queueing_delay(std::span<const ConnectionId> connection_ids) const;
  // Returns whether payloads wait in either direction, and their queue has moved within
  // max_turn_interval and within `max_age`.
  [[nodiscard]] bool is_backlog_moving(ConnectionId connection_id,
                                       Duration max_age = Duration::max()) const;
  // Returns whether the other end has last reported is_saturated().
  [[nodiscard]] bool is_peer_saturated(ConnectionId connection_id) const;
  // Returns whether the latest round trip was longer than the budgets aim for.
  [[nodiscard]] bool has_queue(ConnectionId connection_id) const;
  // Returns whether a ping has waited longer than the queue of a full link explains.
  [[nodiscard]] bool is_stalled(ConnectionId connection_id) const;
  [[nodiscard]] bool has_queued_frames(ConnectionId connection_id) const;

 private:
  struct QueuedFrame {
    FrameType type;
    std::size_t body_bytes;
    std::vector<std::byte> content;  // The body, then the payload.
    std::size_t sent_bytes = 0;      // Of the payload.
  };

  struct Peer {
    ConnectionId connection_id;
    bool is_local;  // It is outside the budgets.
    std::uint64_t window_bytes;
    IpAddress machine_ip{};
    bool is_remote_control = false;
    bool is_active = false;  // In active_peers_.

    FairQueue flows{FlowTuning::kTurnSlackBytes};
    std::deque<QueuedFrame> frames;
    std::size_t queued_bytes = 0;
    TrafficClass frames_class = TrafficClass::kForeground;  // Of the flow that had the last turn.
    TrafficClass backlog_class{};
    Budget::Share output;
    Budget::Share input;
    std::vector<std::byte> chunks;  // The start of the next payload.
    bool is_paused = false;
    Time transfer_time{};  // When a backlog began, or payload bytes last arrived at either end.
    std::uint64_t recent_bytes = 0;  // Of payloads, since any connection last lost a ping.

    FlowStatus sent_status;
    FlowStatus received_status;
    std::uint16_t due_flags = 0;
    Time ping_time = kNever;
    std::uint64_t ping_in_flight_bytes = 0;
    Duration round_trip_time{};
    Duration min_round_trip_time = Duration::max();
    Time pong_time{};
  };

  [[nodiscard]] Peer* find_peer(ConnectionId connection_id) const;
  void activate_peer(Peer& peer);
  void activate_remote_peers();
  [[nodiscard]] std::uint64_t get_send_window(const Peer& peer) const;
  [[nodiscard]] std::uint64_t get_sendable_bytes(const Peer& peer) const;
  [[nodiscard]] std::uint64_t get_turn_window(const Peer& peer) const;
  [[nodiscard]] bool can_start_frame(const Peer& peer) const;
  void send_queued_frames(Peer& peer);
  void send_status(Peer& peer, Time now);
  void handle_status(Peer& peer, const FlowStatus& status);
  void handle_pong(Peer& peer);
  [[nodiscard]] bool has_busier_peer(const Peer& peer) const;
  [[nodiscard]] bool has_loss_evidence(const Peer& peer) const;
  // Records a loss on the path to `peer`. Returns whether it may be that of this machine's link.
  bool attribute_loss(const Peer& peer, Time now);
  void record_lost_ping(const Peer& peer, Time now);
  void check_ping(Peer& peer, Time now);
  void ping_idle_grant_holders(Time now);
  void start_survey(Time now);

  Runtime& runtime_;
  const FlowTuning& tuning_;
  absl::flat_hash_map<ConnectionId, std::unique_ptr<Peer>> peers_;
  std::vector<Peer*> remote_peers_;  // Those that share the budgets.
  std::vector<Peer*> active_peers_;
  CongestionLimit limit_{tuning_};
  LossAttribution loss_attribution_{tuning_};
  Budget output_budget_{tuning_};
  Budget input_budget_{tuning_};
  std::vector<std::byte> joined_payload_;
  Totals totals_;
  bool is_congested_ = false;
  bool is_saturated_ = false;
  bool is_lossy_ = false;
  bool was_lossy_ = false;
  Time lossy_time_ = Time::min();
  Time remote_transfer_time_{};  // When payload bytes last arrived from or at another machine.
  Time grant_check_time_{};      // Of the latest ping_idle_grant_holders().
  Time survey_time_ = Time::min();
  // When the newest answered ping to another machine was sent, and its round trip.
  Time answered_ping_time_ = Time::min();
  Duration link_round_trip_time_{};
};

}  // namespace ramvol
